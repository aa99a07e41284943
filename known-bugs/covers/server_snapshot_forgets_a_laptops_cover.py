#!/usr/bin/env python3
"""A camp's server is put back to a copy of its home from before the outage, and calls on no laptop. --control keeps its home."""
from _machines import *

set_up()
kill("server")
shutil.copytree(DIR + "/server", DIR + "/copy")
start("server")
time.sleep(8)
kill("hq")
time.sleep(66)
running["server"].send_signal(signal.SIGSTOP)  # it crashes just before the booking reaches it
need(book("laptop").get("covered_by"), "no cover")
kill("laptop", "server")
start("hq")
need(until(in_force), "not in force")
if not CONTROL:
    shutil.rmtree(DIR + "/server")
    shutil.copytree(DIR + "/copy", DIR + "/server")
start("server")
print("stood down without the laptop:", until(lambda: not in_force(), 30))
print("the office's booking:", book("hq", "?wait=committed")["outcome"])
start("laptop")
need(until(lambda: call("hq", "writes/laptop.by=admin:1")["state"] == "committed"), "not committed")
final = call("hq", "writes/laptop.by=admin:1")
if final["outcome"] != "booked":
    print("FAULT: a covered booking is", final["outcome"], "as", final.get("breach"), "though nobody ended or replaced the hold")
    sys.exit(1)
