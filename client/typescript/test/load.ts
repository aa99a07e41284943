// Many workers share one client until standard input ends. Each line printed is one thing that
// the client was told; internal/lab/clients checks them. ../../python/tests/load.py does the same.
import { Client, type Result } from "emberline";

const WORKERS = 16;

const client = new Client({ urls: process.env.EMBERLINE_URLS!.split(","), token: process.env.EMBERLINE_TOKEN!, patienceMs: 2000, attempts: 60 });
const record = (kind: string, result: Result) => console.log(JSON.stringify({ kind, result }));
const hour = (n: number) => new Date(Date.UTC(2028, 0, 1, n)).toISOString();

let running = true;
let made = 0;
process.stdin.on("end", () => (running = false)).resume();

async function work() {
  while (running) {
    const n = made++ >> 1; // two bookings want each hour
    const result = await client.submit({ book: { needs: [{ resource: "T-14", start: hour(n), end: hour(n + 1), else: [{ resource: "T-15" }] }] } });
    record("written", result);
    record("read", await client.result(result.id));
  }
}

async function follow() {
  for await (const event of client.events({ after: "0", view: "committed" })) {
    if (event.kind !== "committed") continue;
    record("event", event.result);
    if (event.result.id === "end") return;
    if (event.result.commit! % 10 === 0) record("reread", await client.result(event.result.id));
  }
}

const following = follow();
await Promise.all(Array.from({ length: WORKERS }, work));
console.log(JSON.stringify({ kind: "stopped" }));
await following;
for await (const entry of client.results({ limit: 100 })) record("paged", entry.result);
