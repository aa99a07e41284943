#!/usr/bin/env python3
"""A spare that was set up before the outage replaces a dead, revoked server, and calls on no laptop. --control enrols it afterwards."""
from _machines import *

set_up()
if not CONTROL:
    kill("laptop", "server")  # so that the spare meets only the office
    enrol("spare", "camp")
    time.sleep(3)
    kill("spare")
    start("server")
    start("laptop")
    time.sleep(8)
kill("hq")
time.sleep(66)
running["server"].send_signal(signal.SIGSTOP)  # it crashes just before the booking reaches it
need(book("laptop").get("covered_by"), "no cover")
kill("laptop", "server")
start("hq")
need(until(in_force), "not in force")
cli("hq", "revoke", "replica", "server", "--wait")
if CONTROL:
    enrol("spare", "camp")
else:
    start("spare")
print("stood down without the laptop:", until(lambda: not in_force(), 30))
print("the office's booking:", book("hq", "?wait=committed")["outcome"])
start("laptop")
need(until(lambda: call("hq", "writes/laptop.by=admin:1")["state"] == "committed"), "not committed")
final = call("hq", "writes/laptop.by=admin:1")
if final["outcome"] != "booked":
    print("FAULT: a covered booking is", final["outcome"], "as", final.get("breach"), "though nobody ended or replaced the hold")
    sys.exit(1)
