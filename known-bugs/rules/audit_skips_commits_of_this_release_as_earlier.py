"""The promise: `audit` runs the rules over the whole log.

A new cluster has only ever run this release. A plan with `keep` is refused, because the last book of its second alternative names a unit
that is taken. The crew then changes the note of each of the refused books.

Expected: the audit executes every commit.
What happens: it rebuilds the plan without the step that failed, so its own state differs from the replica's. It then takes a later commit
for one "of a release whose rules differ", doesn't compare it, counts it as `earlier`, and exits 0.

With --control the plan has no `keep`."""
import json, sys
from rig import Lab, run, say, stamp, verdict

control, day = "--control" in sys.argv, 40 * 1440

with Lab("--voters", 1, "--offices", 1, "--camps", 0) as lab:
    def write(body):
        code, answer, _ = lab.call("voter-1", "/v1/writes", body)
        assert code == 200 and lab.settle(30) < 30, answer
        say(body["id"], answer["outcome"], answer.get("cause"))

    book = lambda unit: {"book": {"crew": "Engine 41", "incident": "Cedar", "needs": [{"resource": unit, "start": stamp(day), "end": stamp(day + 60)}]}}
    for n in 1, 2:
        write({"id": f"fleet:{n}", "put_resource": {"id": f"T-{n}", "kind": "tender", "lat": 38, "lon": -121}})
    write({"id": "c:1", **book("T-2")})
    write({"id": "c:2", "keep": not control, "plan": [{"do": [book("T-1")], "if": 'stands("none")'}, {"do": [book("T-1"), book("T-2")]}]})
    for n in range(3):
        write({"id": f"c:{n + 3}", "amend": {"booking": f"c:2.{n}", "note": "call me"}})
    code, text = run("emberline", "audit", "--json", "--url", lab.replicas["voter-1"]["url"], "--token", lab.token, "--home", lab.dir + "/home", check=False)
    report = json.loads(text.splitlines()[0])
    verdict(code == 0 and report["executed"] == report["commits"], f"the audit exits {code}, and has executed {report['executed']} of {report['commits']} commits; {report['earlier']} count as earlier")
