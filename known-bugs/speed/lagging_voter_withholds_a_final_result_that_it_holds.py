#!/usr/bin/env python3
"""A voter that lags in a flood keeps its own clients waiting for results that committed seconds ago, and that are on its own disk.

The promise: a return stalls no other session.
Story: three voters. One that is not the primary gets a twelfth of the time (SIGSTOP and SIGCONT), as on a crowded host. The primary takes
a flood, as when camps return. A dispatcher at the slow voter books five times a second, with wait=committed. Another client asks the primary
for each of those results.
Expected: the dispatcher hears within a few of the voter's pauses of the commit. The voter has acknowledged that very block.
Got: she hears only when the voter has applied every commit before it, which takes ever longer while the flood lasts.

With --control there is no flood, and the voter is as slow.
"""
from _stalls import *

SECONDS, STOPPED = 25, float(os.environ.get("STOPPED", 0.2))

with Lab("--voters", 3, "--camps", 0, "--laptops", 0) as lab:
    lab.fleet()
    primary = lab.primary()
    slow = next(name for name in lab.voters if name != primary)
    pin(lab.pid(slow), idle_processors())

    def dispatcher(_):
        def act(n):
            id, began = f"desk:{n + 1}", now()
            with concurrent.futures.ThreadPoolExecutor(1) as pool:
                own = pool.submit(timed, lab, slow, "/v1/writes?wait=committed&timeout=60s", wish(id, random.Random(n)), 70)
                known = lab.until(lambda: lab.call(primary, f"/v1/writes/{id}?wait=committed&timeout=30s", timeout=40)[1].get("state") == "committed", 60)
                took, code, answer = own.result()
            return known, took, code == 200 and answer["state"] == "committed"
        return [result for _, result in paced(5, SECONDS, act)]

    def sender(k):
        for lo in range(0 if CONTROL else 400):
            if now() - began < SECONDS:
                first = (lo * 4 + k) * 1000
                lab.call(primary, "/v1/writes/batch?wait=committed&timeout=30s", batch(wish(f"f{k}:{first + n + 1}", dice) for dice in [random.Random(first)] for n in range(1000)), 40)

    began, lag = now(), 0
    results, flooded = apart(dispatcher, 1), apart(sender, 4)
    with lab.stutter(slow, STOPPED, 0.018):
        while now() - began < SECONDS:
            had = lab.status(slow, 10).get("received", 1 << 60)
            lag = max(lag, lab.status(primary)["received"] - had)
            time.sleep(1)
        flooded()
        results = results()[0]
    set_up(all(final for _, _, final in results), "a booking did not become final")
    say(f"{lab.status(primary)['received']} commits; the slow voter lagged by up to {lag}")
    say("p50/p99/max until the primary had the result:", spread([known for known, _, _ in results]))
    say("            until the dispatcher had it:     ", spread([took for _, took, _ in results]))
    set_up(CONTROL or lag > 60_000, "the voter did not lag; set STOPPED higher")
    extra = pct([took - known for known, took, _ in results], 75)
    verdict(extra < 3, f"a quarter of the dispatcher's results came {extra:.1f} s or more after the primary had them")
