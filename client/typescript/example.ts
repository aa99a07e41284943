// Books a tender for each four-hour shift whose start is given on standard input, and waits to
// hear that each booking is final. Stop any one replica meanwhile, and it carries on.
//
//   EMBERLINE_URLS=http://a:7400,http://b:7400 EMBERLINE_TOKEN=… node example.js <<< 2027-08-03T14:00:00Z
import { createInterface } from "node:readline";
import { Client } from "emberline";

const client = new Client({ urls: process.env.EMBERLINE_URLS!.split(","), token: process.env.EMBERLINE_TOKEN!, name: "example" });
const events = client.events({ prefix: client.idPrefix, after: String((await client.status()).commit) });

for await (const start of createInterface({ input: process.stdin })) {
  const end = new Date(Date.parse(start) + 4 * 3600_000).toISOString();
  const { id } = await client.submit({
    book: { crew: "Engine 41", needs: [{ resource: "T-14", start, end, else: [{ kind: "tender", within_km: 20 }] }] },
  });

  // One stream serves all the bookings. It resumes by itself at another replica.
  for (;;) {
    const event = (await events.next()).value;
    if (event?.kind !== "committed" || event.result.id !== id) continue;
    console.log(start, event.result.outcome, event.result.slots[0]?.resource ?? event.result.reason);
    break;
  }
}
await events.return();

for await (const booking of client.calendar("T-14", { limit: 2 })) {
  console.log("T-14", booking.start, booking.state);
}
