"""Each late amend has the primary read its booking's history from the log, so a return costs the square of a booking's edits.

The promise: a camp with up to 200,000 waiting writes settles within 60 s of its return.

Story: 100 bookings run for two days. A camp is cut off, and amends each of them 50 times. Two hours later the office amends
each 50 times too, and after two more the link returns. (All clocks are moved on with /lab/clock.) That is 5,000 waiting writes.

Expected: they commit within a second or so, as they do if no time has passed (--control).

What happens: they take many seconds, a few milliseconds each. With 200 bookings and 100 edits, 20,000 writes commit at
about 100 a second.
"""
import time

from _limits import *
from rig import SEASON

BOOKINGS, EDITS, RATIO_MAX = 100, 50, 8

with small_lab() as lab:
    lab.fleet()
    start, count = int(time.time()) // 60 - SEASON + 10, BOOKINGS * EDITS
    send(lab, VOTER, [{"id": f"first:{n + 1}", "book": {"needs": [need(n, start, 3000)]}} for n in range(BOOKINGS)], wait=True)
    lab.settle()
    lab.do("cut", "camp-1")

    def amends(client, unit, minutes):
        return [{"id": f"{client}:{n + 1}", "amend": {"booking": f"first:{n % BOOKINGS + 1}", "keep": True, "needs": [need(unit(n), start, minutes + n // BOOKINGS)]}} for n in range(count)]

    def two_hours_pass():
        for name in () if CONTROL else lab.replicas:
            lab.call(name, "/lab/clock", {"offset_ms": 2 * 3600_000}, method="PUT")
        time.sleep(2)

    began = now()
    send(lab, SERVER, amends("camp", lambda n: n % BOOKINGS + BOOKINGS * (1 + n // BOOKINGS % 2), 3000))
    usual = now() - began
    two_hours_pass()
    send(lab, VOTER, amends("office", lambda n: n % BOOKINGS, 4000), wait=True)
    two_hours_pass()
    head = lab.status(VOTER)["commit"]
    lab.do("heal", "camp-1")
    lab.until(lambda: lab.status(VOTER, 30)["commit"] > head, 60)
    took = lab.until(lambda: lab.status(VOTER, 30)["commit"] >= head + count, 600)
    say(f"the camp's {count} amends took {usual:.1f} s to accept, and {took:.1f} s to commit")

slow = took * 200_000 / count > 60 and took > RATIO_MAX * usual
finish([f"{count} late amends took {took:.0f} s to commit, or {count / max(took, 0.001):.0f} a second ({usual:.1f} s to accept them)"] * slow, f"{took:.1f} s")
