#!/usr/bin/env python3
"""A wiped server calls on a laptop that was retired and revoked before, so the hold is never stood down. --control keeps its data."""
from _machines import *

set_up()
time.sleep(20)
kill("laptop")
cli("laptop", "retire")
cli("server", "revoke", "replica", "laptop", "--wait", "--token", open(DIR + "/hq/token").read().strip())
kill("server")
if not CONTROL:
    shutil.rmtree(DIR + "/server/data")
need(until(in_force, 60), "not in force")
start("server")
if not until(lambda: not in_force(), 50):
    print("FAULT: the hold waits for a revoked laptop:", [line for line in cli("hq", "status").splitlines() if "Hold" in line])
    sys.exit(1)
