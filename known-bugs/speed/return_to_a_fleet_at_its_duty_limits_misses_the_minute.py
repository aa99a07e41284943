"""When the aircraft are booked up to their duty limits, the primary decides only about 1,200 of a camp's writes a second.

The promise: a camp with 200,000 waiting writes settles within 60 s of its return.

Story: there are 900 helicopters under the usual limits, 8 hours in 24 and 36 in 6 days. A camp is cut off, and books 40,000
flights of two hours over 30 days, each with the fallback "any helicopter within 300 km". The office books 70,000 meanwhile.
Together that is a third more than the limits allow. The link returns, with no delay and no cap. The same is first played
without limits, on so few days that the fleet is as overbooked by plain clashes.

Expected: both returns take a few seconds. A fifth of the brief's backlog must take no more than a fifth of 60 s.

What happens: with the limits it takes about 30 s, so 200,000 such writes would take 150 s. Each search works out the limits
of every free unit in reach again. With --control the second return has no limits either.
"""
import random

from _limits import *

AIRCRAFT, BACKLOG, OFFICE, RATIO_MAX = 900, 40_000, 70_000, 4


def play(limited):
    dice, days = random.Random(1), 30 if limited else 9

    def flights(client, count):
        return [{"id": f"{client}:{n + 1}", "book": {"keep": True, "needs": [
            need(dice.randrange(AIRCRAFT), TODAY + 2880 + dice.randrange(days * 96) * 15, 120, **{"else": [{"kind": "helicopter", "within_km": 300}]})]}} for n in range(count)]

    with small_lab() as lab:
        writes = [{"put_resource": {"id": f"T-{n}", "kind": "helicopter", "lat": 38 + 4 * dice.random(), "lon": -123 + 4 * dice.random()}} for n in range(AIRCRAFT)]
        writes += [{"put_limit": {"id": f"in-{per}", "kind": "helicopter", "hours": most, "in_hours": per}} for most, per in ((8, 24), (36, 144)) if limited]
        send(lab, VOTER, [{"id": f"fleet:{n + 1}", **w} for n, w in enumerate(writes)], wait=True)
        lab.settle()
        lab.do("cut", "camp-1")
        send(lab, SERVER, flights("camp", BACKLOG))
        send(lab, VOTER, flights("office", OFFICE), wait=True)
        head = lab.status(VOTER)["commit"]
        lab.do("heal", "camp-1")
        lab.until(lambda: lab.status(VOTER, 30)["commit"] > head, 60)
        cpu = lab.cpu(VOTER)
        took = lab.until(lambda: lab.status(VOTER, 30)["commit"] >= head + BACKLOG, 600)
        last = lab.call(VOTER, f"/v1/results?after={head + BACKLOG - 1000}")[1]["entries"]
        say(f"{'with' if limited else 'without'} limits: the backlog commits in {took:.1f} s, for {lab.cpu(VOTER) - cpu:.1f} processor-seconds at the primary;",
            f"{sum(e['result']['outcome'] == 'rejected' for e in last)} of its last 1,000 are rejected")
        return took


usual, took = play(False), play(not CONTROL)
whole = took * 200_000 / BACKLOG
finish([f"under duty limits {BACKLOG} writes took {took:.0f} s to commit ({usual:.1f} s without), so 200,000 would take {whole:.0f} s"] * (whole > 60 and took > RATIO_MAX * usual), f"{took:.1f} s")
