#!/usr/bin/env python3
"""A camp's server is retired (not yet revoked), and a new one is enrolled at once. The hold stays in force, and the camp has no covers in its next outage. --control restarts the old one."""
from _machines import *

set_up()
kill("server")
if CONTROL:
    start("server")
else:
    cli("server", "retire")
    enrol("spare", "camp")
    kill("laptop")
    start("laptop")
time.sleep(36)
print("stood down:", until(lambda: not in_force(), 20))
time.sleep(3)
kill("hq")
time.sleep(68)
if not book("laptop").get("covered_by"):
    print("FAULT: a camp with a working server and a final hold gives no cover after 68 s cut off")
    sys.exit(1)
