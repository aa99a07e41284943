"""For each of a dispatcher's edits that commits late, or has a note, the primary unpacks a whole segment of its log from disk.

The promise: a returning camp settles within 60 s, and with 200,000 writes in about 10 s; 14 and 67, it stalls no other site.

Story: the office has 400,000 bookings of crews, which were made in no particular order. A camp is cut off three times. Each
time its dispatcher edits 20,000 of the crews' bookings.
1. She cancels them, and the link is back at once. This is the measure.
2. She gives each a note.
3. She cancels bookings of the next hours, and the link is back 36 hours later. (All clocks are moved on with /lab/clock.)

Expected: the three returns cost the primary about the same.

What happens: the second and the third cost it ten times as much and more, about half a millisecond for each edit. The office's
own bookings wait behind those blocks. With --control she changes the crew in place of the note, and no time passes.
"""
import random
import time

from _limits import *
from rig import SEASON, apart, wish

HISTORY, EDITS, RATIO_MAX = 400_000, 20_000, 4

with small_lab() as lab:
    lab.fleet()
    dice, first = random.Random(1), int(time.time()) // 60 - SEASON + 60
    slots = dice.sample(range(HISTORY), HISTORY)
    name = lambda i: f"h{i // 5000}:{i % 5000 + 1}"

    def fill(k):
        for low in range(k * 5000, HISTORY, 20_000):
            send(lab, VOTER, [{"id": name(i), "book": {"for": f"crew-{n % 2000}", "crew": f"Engine {n % 2000}", "incident": f"Fire {n % 35}",
                                                       "needs": [need(n % FLEET, first + n // FLEET * 180, 120)]}} for i, n in enumerate(slots[low:low + 5000], low)], wait=True)

    apart(fill, 4)()
    by_start = [name(i) for i in sorted(range(HISTORY), key=slots.__getitem__)]

    def outage(client, edit, bookings, hours=0):
        """Returns the primary's processor seconds for the return."""
        lab.settle()
        lab.do("cut", "camp-1")
        send(lab, SERVER, [{"id": f"{client}:{n + 1}", **edit(booking)} for n, booking in enumerate(bookings)])
        for replica in lab.replicas if hours else ():
            lab.call(replica, "/lab/clock", {"offset_ms": hours * 3600_000}, method="PUT")
        time.sleep(3)
        cpu, began, waits = lab.cpu(VOTER), now(), []
        lab.do("heal", "camp-1")
        while lab.status(SERVER, 30).get("tentative") != 0 and now() - began < 300:
            waits.append(fetch(lab, VOTER, "/v1/writes?wait=committed&timeout=60s", wish(f"{client}-office:{len(waits) + 1}", dice, first=200))[2])
            time.sleep(0.1)
        cpu = lab.cpu(VOTER) - cpu
        say(f"{client}: settled in {now() - began:.1f} s, for {cpu:.1f} processor-seconds at the primary; the office's slowest booking took {max(waits, default=0):.2f} s")
        return cpu

    cancel = lambda booking: {"cancel": {"booking": booking}}
    usual = max(outage("cancels", cancel, by_start[-EDITS:]), 0.5)
    costs = {
        "with a note": outage("notes", lambda booking: {"amend": {"booking": booking, "crew" if CONTROL else "note": "North flank"}}, by_start[EDITS:2 * EDITS]),
        "that commit 36 hours later": outage("late-cancels", cancel, by_start[:EDITS], 0 if CONTROL else 36),
    }

finish([f"{EDITS} edits {kind} cost the primary {cpu / usual:.0f} times as much as others" for kind, cpu in costs.items() if cpu > RATIO_MAX * usual], "all returns cost about the same")
