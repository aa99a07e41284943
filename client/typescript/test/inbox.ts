// A crew books, hears that a dispatcher has cancelled most of it, and acknowledges that.
import { type Change, Client } from "emberline";

const client = new Client({ urls: process.env.EMBERLINE_URLS!.split(","), token: process.env.EMBERLINE_TOKEN! });
const hour = (n: number) => new Date(Date.UTC(2028, 0, 1, n)).toISOString();

const shifts = Array.from({ length: 1001 }, (_, n) => ({ id: `e41:${n}`, book: { crew: "Engine 41", needs: [{ resource: "T-14", start: hour(n), end: hour(n + 1) }] } }));
await client.submitBatch(shifts, { wait: "committed", timeoutMs: 60_000 });
for await (const entry of client.log({ after: (await client.result("e41:1000")).commit! - 1 })) console.log("keep", entry.write?.book?.keep);

for await (const event of client.events({ changes: { crew: "Engine 41" } })) {
  if (event.kind === "changes" && event.tally.counts.cancelled === 1000) break;
}
const changes: Change[] = [];
for await (const change of client.changes({ mine: true, limit: 300 })) changes.push(change);
console.log(changes.length, changes[0].booking, changes[0].kind);
await client.acknowledge(changes);
console.log("unseen", (await client.countChanges()).counts.cancelled ?? 0);
for await (const booking of client.bookings({ crew: "Engine 41", from: hour(0) })) console.log("left", booking.id);
