"""The promise: a restart costs time but never a right answer, and replicas with the same log answer alike.

A dispatcher books a unit "until further notice", with the end 9999-12-31. Somebody lists bookings. The booking is then cancelled.
Later a booking of that unit gets a mistyped year, such as 2227, and the dispatcher looks for it with `from`.

Expected: GET /v1/bookings?from=... lists it, since it overlaps the window.
What happens: it is left out. After a restart the same replica lists it. A sum of two 32-bit minutes has wrapped around.

With --control the first booking lasts a month."""
import sys, time
from rig import Lab, say, verdict

control, year = "--control" in sys.argv, time.gmtime().tm_year + 1

with Lab("--voters", 1, "--offices", 1, "--camps", 0) as lab:
    def commit(write):
        code, answer, _ = lab.call("voter-1", "/v1/writes?wait=committed&timeout=30s", write, 40)
        assert code == 200 and answer["outcome"] in ("booked", "applied"), answer

    def listed():
        code, page, _ = lab.call("voter-1", f"/v1/bookings?from={year + 200}-01-01T00:00:00Z&view=committed&timeout=20s")
        assert code == 200, page
        return [b["id"] for b in page["bookings"]]

    book = lambda id, start, end: {"id": id, "book": {"crew": "Engine 41", "needs": [{"resource": "T-1", "start": start, "end": end}]}}
    lab.fleet()
    commit(book("d:1", f"{year}-08-01T00:00:00Z", f"{year}-09-01T00:00:00Z" if control else "9999-12-31T23:59:00Z"))
    lab.call("voter-1", "/v1/bookings")
    commit({"id": "d:2", "cancel": {"booking": "d:1"}})
    commit(book("d:3", f"{year + 200}-08-03T14:00:00Z", f"{year + 200}-08-03T18:00:00Z"))
    before = listed()
    lab.do("kill", "voter-1")
    lab.do("start", "voter-1")
    after = listed()
    verdict(before == after == ["d:3"], f"the list had {before} before the restart, and {after} after it")
