#!/usr/bin/env python3
"""An urgent book of a slot that its camp shows as free costs a third crew a booking of another unit.

Promise: an urgent write costs the waiting writes that it passes nothing but a slot for which both ask.

All happens in one dark camp, with no other writer. There are two stories:
moved     e41 has a final booking of T-14, and moves it to T-22. h7 books T-14. e41 cancels. e52 urgently books T-22.
fallback  e41 books T-31, else T-32. h7 books T-32. e41 cancels. e52 urgently books T-31.
Expected: h7 and e52 both get what they were shown, since their units differ.
Got: e52's express copy goes first. e41's write then stays on, or falls to, h7's unit. h7 is rejected, and e41's cancel leaves that unit idle.

--control leaves Urgent out."""
import sys
from _camps import CONTROL, Fire, backlog, brief, final, go_dark

with Fire(camps=1, units=("T-14", "T-22", "T-31", "T-32", "T-40")) as lab:
    camp, e41, h7, e52 = lab.camp, lab.crew, lab.relief, lab.rival
    book = lambda need: {"keep": True, "needs": [need]}
    urgent = "" if CONTROL else "?urgent=true"
    first = e41.commit(camp, "booked", book=book(lab.need("T-14", 8, 12)))
    lab.settle()
    go_dark(lab)
    backlog(lab, "T-40", 5000)
    stories = {}
    e41.send(camp, "booked", amend={"booking": first["id"], **book(lab.need("T-22", 8, 12))})
    third = h7.send(camp, "booked", book=book(lab.need("T-14", 8, 12)))
    e41.send(camp, "applied", cancel={"booking": first["id"]})
    stories["moved"] = third, e52.send(camp, "booked", urgent, book=book(lab.need("T-22", 8, 12)))
    first = e41.send(camp, "booked", book=book(lab.need("T-31", 8, 12, "T-32")))
    third = h7.send(camp, "booked", book=book(lab.need("T-32", 8, 12)))
    e41.send(camp, "applied", cancel={"booking": first["id"]})
    stories["fallback"] = third, e52.send(camp, "booked", urgent, book=book(lab.need("T-31", 8, 12)))
    lab.heal()
    lost = []
    for name, (third, hurried) in stories.items():
        print(f"{name}:\n  e52: {brief(hurried)} -> {brief(final(lab, hurried))}\n  h7:  {brief(third)} -> {brief(final(lab, third))}")
        lost += [name] * (final(lab, third)["outcome"] != "booked")
print(f"BUG: h7 lost its unit to an urgent book of another unit ({', '.join(lost)})" if lost else "OK: all stand")
sys.exit(bool(lost))
