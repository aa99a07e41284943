"""A dark camp's server and laptop restart. The laptop's clock is a day fast, the server's is right. Crews write at the SERVER. --control: no wrong clock."""
import calendar, sys, time
from rig import Lab, say, verdict
Lab.site = lambda lab, site: [n for n, r in lab.replicas.items() if r["site"] == site]
CONTROL, T0 = "--control" in sys.argv, time.time() // 60 * 60
clock = lambda h: time.strftime("%Y-%m-%dT%H:%M:00Z", time.gmtime(T0 + h * 3600))
rel = lambda t: round((calendar.timegm(time.strptime(t[:19], "%Y-%m-%dT%H:%M:%S")) - T0) / 900) / 4
need = lambda r, a, b, *others: {"resource": r, "start": clock(a), "end": clock(b), "else": [{"resource": o} for o in others]}
slots = lambda r: sorted((s["resource"], rel(s["start"]), rel(s["end"])) for s in r.get("slots", []))
brief = lambda r: (r.get("state"), r.get("outcome") or r.get("status"), r.get("cause"), slots(r))


def set_clocks(lab, hours, names=None):
    for n in names or lab.replicas:
        assert lab.call(n, "/lab/clock", {"offset_ms": int(hours * 3600000)}, method="PUT")[0] == 200


def write(lab, at, w, final=False, token=None):
    code, r, _ = lab.call(at, "/v1/writes" + "?wait=committed&timeout=25s" * final, w, token=token)
    assert code == 200 and (not final or r["state"] == "committed"), r
    return r


def tenders(lab, *ids):
    for id in ids:
        write(lab, lab.voters[0], {"put_resource": {"id": id, "kind": "tender", "lat": 44, "lon": -121}}, True)


with Lab("--camps", 1, "--laptops", 1, "--link", "lan") as lab:
    hq, (server, laptop), (e41, h7) = lab.voters[0], lab.site("camp-1"), lab.tokens(2)
    tenders(lab, "T-1", "T-2")
    write(lab, server, {"id": "a:1", "book": {"needs": [need("T-1", 4, 8)]}}, True, e41)
    write(lab, server, {"id": "a:2", "book": {"needs": [need("T-2", 4, 8)]}}, True, e41)
    lab.settle(), time.sleep(5)
    lab.do("cut", "camp-1")
    lab.do("kill", server), lab.do("kill", laptop), lab.idle.clear()
    lab.do("start", laptop), set_clocks(lab, 0 if CONTROL else 24, [laptop]), lab.do("start", server)
    time.sleep(10)
    say("cancel", brief(write(lab, server, {"id": "a:3", "cancel": {"booking": "a:1"}}, token=e41)))
    say("book the freed unit", brief(write(lab, server, {"id": "b:1", "book": {"needs": [need("T-1", 4, 8)], "keep": True}}, token=h7)))
    say("extend", brief(write(lab, server, {"id": "a:4", "amend": {"booking": "a:2", "needs": [need("T-2", 4, 10)], "keep": True}}, token=e41)))
    say("alarms", [lab.status(n).get("alarm") for n in (server, laptop)])
    lab.do("heal", "camp-1"), lab.settle()
    for e in lab.call(hq, "/v1/log?after=4")[1]["entries"]:
        say(e["result"]["id"], "accepted", rel(e["accepted_at"]), "committed", rel(e["committed_at"]), brief(e["result"]))
    r = lab.call(hq, "/v1/writes/b:1")[1]
    verdict(r["outcome"] == "booked", f"the book of a unit that had been cancelled: {brief(r)}")
