#!/usr/bin/env python3
"""A server is off for 30 s, so the switch names its laptop, without a key. That is lost and revoked. --control keeps it."""
from _machines import *

set_up()
kill("server")
need(until(in_force, 60), "not in force")
if not CONTROL:
    kill("laptop")
    cli("hq", "revoke", "replica", "laptop@ridge", "--wait")
start("server")
if not until(lambda: not in_force(), 50):
    print("FAULT: the hold waits for a revoked laptop:", [line for line in cli("hq", "status").splitlines() if "Hold" in line])
    sys.exit(1)
