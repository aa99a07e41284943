#!/usr/bin/env python3
"""The TypeScript client gives many failed calls one and the same Failure, so each gets another call's `writes`. Eleven of twelve
bookings are never made, and their callers are told "committed, booked".

docs/integrating.md: "Send the failure's `writes` again, and nothing is booked twice", and "Calls may overlap".

Story: a dispatch program books a tender for each of 12 engines at once, shift after shift, with one client. After some shifts the
replica crashes, and is started again. The 12 calls that were made meanwhile throw Failure. Each caller does as the manual says: it
sends its failure's `writes` again.

Expected: each failure has its own write, and in the end each engine has its tender.
Got: all 12 failures have the write of Engine 11. Each caller is answered `committed` and `booked`, with that engine's id and unit.
The store has one booking for that shift.

Overlapping calls leave the session with over 6,000 bytes of tokens, so the next calls share one join. If that fails, they all get
its one Failure, and each sets `writes` on it.

--control makes the earlier shifts' calls one after another, so that no join is due. The crash is the same.
Run it from a checkout's root, or set EMBERLINE_SRC. It needs npm.
"""
import json
import subprocess

from _clients2 import BIN, CONTROL, Site, hour, require, verdict

PROGRAM = """
import { execFileSync } from "node:child_process";
const { url, token, lab, dir, name, shifts, control } = JSON.parse(process.argv[2]);
const client = new Client({ urls: [url], token, name: "desk" });
const engines = [...Array(12).keys()];
const book = (n, shift) => ({ book: { crew: `Engine ${n}`, needs: [{ resource: `T-${n}`, start: shifts[shift], end: shifts[shift + 1] }] } });

for (let shift = 0; shift < 6; shift++) {
  if (control) for (const n of engines) await client.submit(book(n, shift));
  else await Promise.all(engines.map((n) => client.submit(book(n, shift))));
}
execFileSync(lab, ["kill", "--dir", dir, name]);
const failures = await Promise.all(engines.map((n) => client.submit(book(n, 6)).then(() => null, (failure) => failure)));
execFileSync(lab, ["start", "--dir", dir, name]);
const told = [];
for (const failure of failures) {
  if (!(failure instanceof Failure)) throw failure ?? new Error("a dead replica has answered");
  const result = await client.submit(failure.writes[0], { wait: "committed", timeoutMs: 30000 });
  told.push([failure.writes[0].book.crew, result.state, result.outcome, result.slots[0]?.resource]);
}
console.log(JSON.stringify(told));
"""

with Site() as site:
    setting = {"url": site.server["url"], "token": site.dispatcher, "lab": BIN + "/emberlab", "dir": site.folder.name, "name": site.server["name"],
               "shifts": [hour(24 + 12 * n) for n in range(8)], "control": CONTROL}
    done = subprocess.run([*site.node(PROGRAM), json.dumps(setting)], capture_output=True, text=True, timeout=200)
    require(done.returncode == 0, done.stderr)
    told = json.loads(done.stdout)
    for n, row in enumerate(told):
        print(f"the call for Engine {n}: its failure has the write of {row[0]}, and the resend is answered", *row[1:])
    site.settle()
    made = site.ask(site.dispatcher, site.office, "/v1/bookings?from=" + setting["shifts"][6])["bookings"]
    wrong = sum(row[0] != f"Engine {n}" for n, row in enumerate(told))
    booked = sum(row[1:3] == ["committed", "booked"] for row in told)
    verdict([f"{wrong} of 12 failures had another call's write; {booked} callers were told 'committed, booked', and the store has {len(made)} of their bookings"] * (wrong > 0 or len(made) != 12),
            "each failure had its own write, and all 12 are booked")
