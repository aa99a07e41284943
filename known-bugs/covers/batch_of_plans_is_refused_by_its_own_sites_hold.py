#!/usr/bin/env python3
"""A camp that is in touch has part of a batch rejected for good by its own hold, though the units are free.

The camp has an `always` hold on three tenders. Its dispatcher sends one batch of 600 plans, each of which books all three for one hour.
The batch's time for answers runs out, so the later plans are `pending`. They were shown nothing, and the hold keeps them out.
Expected: all are applied, since a hold keeps *other* sites out. --control sends the same plans in batches of 50.
"""
import collections
import sys

from _rules import Camp, book
from lab import expect

with Camp() as lab:
    lab.hold("T-14", "T-22", "T-31")
    at = lambda hour: "2027-08-%02dT%02d:00:00Z" % (1 + hour // 24, hour % 24)
    plans = [{"id": f"hq:{4 * n + 4}", "keep": True,
              "plan": [{"do": [book(f"hq:{4 * n + k + 1}", {"resource": unit, "start": at(n), "end": at(n + 1)}) for k, unit in enumerate(("T-14", "T-22", "T-31"))]}]} for n in range(600)]
    size, results = 50 if "--control" in sys.argv else 600, []
    for first in range(0, 600, size):
        results += lab.dispatcher.get(lab.server, "/v1/writes/batch?wait=committed&timeout=30s", {"writes": plans[first:first + size]})["results"]
    counts = collections.Counter((r["state"], r["outcome"], r.get("cause")) for r in results)
    expect(set(counts) == {("committed", "applied", None)}, f"BUG: {dict(counts)}; {results[-1].get('reason')}")
