"""spec/requests.md, The list: a plan that is rejected for want of a slot is a word "for each book and each amend
in the alternative that was shown".

In a dark camp, a crew books T-1 for day 1 as a step of a plan. Its next plan books T-3, and moves the first booking to day 2.
Both plans are answered `applied`. The office has booked T-1 and T-3 meanwhile, so both are rejected as `held` at the return.

Expected: the first request is listed for day 2, which is the crew's last word.
What happens: it is listed for day 1, so a fill sends a unit on the day that the crew gave up, and none on day 2.

With --control the first booking is a plain book, and not a step."""
import sys, time
from lab import Lab, eventually

control = "--control" in sys.argv
at = lambda day, hour: time.strftime("%Y-%m-%dT", time.gmtime(time.time() + (10 + day) * 86400)) + f"{hour:02}:00:00Z"
needs = lambda unit, day: {"needs": [{"resource": unit, "start": at(day, 8), "end": at(day, 18)}]}

with Lab("--voters", "1", "--offices", "1", "--camps", "1", "--laptops", "0", "--link", "lan") as lab:
    office, camp = lab.with_role("voter")[0], lab.with_role("camp")[0]
    for n in (1, 3):
        lab.commit(office, {"id": f"hq:{n}", "put_resource": {"id": f"T-{n}", "kind": "tender", "lat": 44, "lon": -121.3}})
    lab.settle()
    lab.do("cut", camp["site"])
    lab.commit(office, {"id": "hq:10", "book": needs("T-1", 1)})
    lab.commit(office, {"id": "hq:11", "book": needs("T-3", 3)})

    first = {"id": "e41:1", "book": {**needs("T-1", 1), "incident": "Cedar", "keep": True}}
    second = [{"id": "e41:3", "book": {**needs("T-3", 3), "incident": "Cedar"}}, {"id": "e41:4", "amend": {"booking": "e41:1", **needs("T-1", 2)}}]
    for write in (first if control else {"id": "e41:2", "keep": True, "plan": [{"do": [first]}]}, {"id": "e41:5", "keep": True, "plan": [{"do": second}]}):
        answer = lab.call(camp, "/v1/writes", write)[1]
        assert answer["outcome"] in ("booked", "applied"), answer
    lab.do("heal", camp["site"])
    lab.settle()

    result = lab.call(office, "/v1/writes/e41:5")[1]
    listed = {r["request"]: r["needs"][0]["start"] for r in lab.call(office, "/v1/unfilled")[1]["requests"]}
    print(result, listed, sep="\n")
    assert (result["outcome"], result["cause"]) == ("rejected", "held"), result
    sys.exit(None if listed.get("e41:1") == at(2, 8) else f"the crew last asked for {at(2, 8)}, but its request is listed for {listed.get('e41:1')}")
