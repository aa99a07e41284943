#!/usr/bin/env python3
"""A laptop that lags its server in a return is not given the final results of its own bookings, though the server has them.

The promise: first results come in 2 s, and an urgent write passes the backlog.
Story: a camp on the thin link misses 900,000 commits, and returns. Its server keeps up with the link. A laptop sleeps through the first
350,000, and then gets a sixtieth of the time (SIGSTOP and SIGCONT), so that it stays behind. A crew makes an urgent booking there every second.
Expected: a receipt passes the laptop's lag. It may wait for the commits that are on their way to the laptop, which are under 100,000.
Got: the server holds each receipt back until the laptop has been sent all the commits that the server had when it came (`passOn`).

With --control the laptop does not sleep, and has all the time.
"""
from _stalls import *

SERVER, LAPTOP, BOOKINGS, SLEPT = "camp-1-server", "camp-1-laptop-1", 8, 350_000

with Lab("--voters", 1, "--camps", 1, "--laptops", 1, "--link", "thin") as lab:
    lab.fleet()
    lab.do("cut", "camp-1")
    flood(lab, lab.voters[0], 900_000, size=2000, make=lambda id, n: wish(id, random.Random(n)), query="?wait=committed&timeout=60s")()
    received = lambda name: lab.status(name, 20)["received"]
    pin(lab.pid(LAPTOP), idle_processors())
    if not CONTROL:
        os.kill(lab.pid(LAPTOP), signal.SIGSTOP)
    try:
        lab.do("heal", "camp-1")
        set_up(lab.until(lambda: received(SERVER) > SLEPT, 90) < 90, "the link did not return")
    except BaseException:
        os.kill(lab.pid(LAPTOP), signal.SIGCONT)
        raise

    def act(n):
        id = f"crew:{n + 1}"
        with concurrent.futures.ThreadPoolExecutor(1) as pool:
            own = pool.submit(timed, lab, LAPTOP, "/v1/writes?urgent=true&wait=committed&timeout=60s", wish(id, random.Random(n), first=200), 70)
            known = lab.until(lambda: lab.call(SERVER, f"/v1/writes/{id}?wait=committed&timeout=30s", timeout=40)[1].get("state") == "committed", 60)
            had, lag = (had := received(LAPTOP)), received(SERVER) - had
            took = own.result()[0]
        return known, took, lag, received(LAPTOP) - had

    with contextlib.nullcontext() if CONTROL else lab.stutter(LAPTOP, float(os.environ.get("STOPPED", 0.3)), 0.005):
        had = received(LAPTOP)
        set_up(lab.until(lambda: received(LAPTOP) > had, 40) < 40, "the laptop did not find its server")
        results = [result for _, result in paced(1, BOOKINGS, act)]
    for row in results:
        say("final at the server after %.0f s, and at the laptop after %.0f s; it lagged by %d commits, and applied %d while it waited" % row)
    lag, applied = pct([row[2] for row in results], 50), pct([row[3] for row in results], 50)
    set_up(CONTROL or lag > 250_000, "the laptop did not lag; set STOPPED higher")
    verdict(applied < 150_000, f"a laptop that was {lag} commits behind had to apply {applied} before it got a result that its server had")
