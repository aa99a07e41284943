"""The promise: an urgent write takes no covered slot (spec/urgent.md: one that could take the slot of a waiting covered booking is queued).

A dark camp holds T-1. A crew books it, and is told that this is covered. The camp's dispatcher then books T-9, or else T-1, urgently,
and lets that fallback enter the hold with `divert`. She is shown T-9, which an office has taken meanwhile.

Expected: as without `urgent`, the crew keeps T-1, and her booking is rejected. She has named the hold, and not the crew's booking.
What happens: her express copy is not queued, and its fallback takes T-1. The covered booking is rejected for good.

With --control her booking is not urgent."""
import sys

from _disks import CONTROL, Fleet, book, brief, final, need, say, slot, until
from _leads import fleet, shifts


def main() -> int:
    with Fleet() as f:
        hq, = f.voters(hq="office")
        camp = f.enrol(hq, "ridge-server", "camp", "ridge")
        fleet(hq)
        held: dict[str, str] = slot("T-1", day=200)
        hq.commit({"put_hold": {"id": "ridge", "site": "ridge", "resources": ["T-1"], "start": slot("", 199)["start"], "end": slot("", 201)["end"], "when": "always"}})
        f.settle()
        crew = hq.run("token", "e41", "--rights", "crew").stdout.strip()
        f.cut([camp])
        need(until(lambda: not camp.status()["links"]), "the link does not drop")
        hq.commit(book("office:1", slot("T-9", day=200)))
        shifts(camp, 0, 2000)
        covered = camp.write(book("tablet.by=e41:1", held), token=crew)
        say("crew:", brief(covered))
        need(covered.get("covered_by"), "no cover")
        hers = book("desk.by=admin:1", slot("T-9", day=200, **{"else": [{"resource": "T-1"}]}), divert=["ridge"])
        answer = camp.call("/v1/writes" + ("" if CONTROL else "?urgent=true"), hers)[1]
        say("dispatcher:", brief(answer), "queued:", answer.get("queued"))
        f.heal()
        f.settle()
        result = hq.result(covered["id"])
        say("final, crew:", brief(result))
        say("final, dispatcher:", brief(hq.result(hers["id"])))
        if not final(result, "booked"):
            say("BUG: an urgent write took the slot of a covered booking")
            return 1
        say("OK")
        return 0


sys.exit(main())
