#!/usr/bin/env python3
"""A laptop that is switched on after the season was closed takes paid hours out of that season.

spec/requests.md, Hours: "a closed season's pay stays as it was".

 0 h  A crew books T-14 until 10 h at its laptop, which is out of the camp's reach. The laptop's battery dies.
 4 h  The crew's client sends the write again, with its ticket, at the camp's server, as the libraries do. It is final.
30 h  The office exports the hours (10 are paid, no warning), backs up, archives the time before 24 h, and backs up again.
      Then the laptop is switched on. Its copy of the write is logged as a duplicate.

Expected: the closed season still pays 10 hours.
Got: it pays 6. The first 4 are now lost_hours. The export exits 0 and warns of nothing.
With --control the laptop is switched on just before the archive, and 10 hours are paid throughout.
"""
import os

from _fire import CONTROL, call, require, verdict
from _pay import FireWithLaptop, quiet_sheet, total


def wake():
    lab.do("start", lab.laptop["name"])
    call(lab.laptop, "/lab/clock", lab.token, {"offset_ms": round(lab.offset * 1000)}, method="PUT")
    lab.replicas.append(lab.laptop)
    lab.settle()


with FireWithLaptop() as lab:
    lab.cut()
    lab.do("kill", lab.camp["name"])  # so the laptop is alone
    write = {"id": lab.crew.next_id(), "book": {"needs": [lab.need("T-14", 0, 10)], "incident": "Cedar", "keep": True}}
    answer = call(lab.laptop, "/v1/writes", lab.crew.token, write)[1]
    require(answer.get("outcome") == "booked", answer)
    lab.do("kill", lab.laptop["name"])
    lab.replicas.remove(lab.laptop)
    lab.do("start", lab.camp["name"])
    lab.heal()
    lab.until(4)
    again = call(lab.camp, "/v1/writes?wait=committed&timeout=30s", lab.crew.token, {**write, "ticket": answer["ticket"]})[1]
    require((again.get("state"), again.get("outcome")) == ("committed", "booked"), again)
    lab.until(30)
    if CONTROL:
        wake()
    before = total(quiet_sheet(lab))
    require(before == 10, f"{before} hours are paid before the archive")
    backup = os.path.join(lab.folder.name, "backup")
    lab.emberline("backup", backup, at=lab.office)
    lab.emberline("archive", "--before", lab.at(24), "--yes", at=lab.office)
    lab.emberline("backup", backup, at=lab.office)
    if not CONTROL:
        wake()
    after = total(quiet_sheet(lab))
    verdict([after != before and f"the closed season paid {before:g} hours, and pays {after:g} since the laptop woke"], "the closed season's pay stays")
