// A dispatcher sets up a day, and reads it back with the calls that the other programs don't use.
import { Client } from "emberline";

const client = new Client({ urls: process.env.EMBERLINE_URLS!.split(","), token: process.env.EMBERLINE_TOKEN! });
const day = { start: "2028-01-01T06:00:00Z", end: "2028-01-01T18:00:00Z" };

await client.submitBatch([
  { put_resource: { id: "T 1/2", kind: "tender", lat: 44, lon: -121, tags: ["foam"] } },
  { put_resource: { id: "T-2", kind: "tender", lat: 44, lon: -121 } },
  { id: "d:1", out_of_service: { resource: "T-14", ...day } },
  { put_hold: { id: "ridge", site: "camp-1", resources: ["T-15"], when: "always", ...day } },
], { wait: "committed", timeoutMs: 60_000 });
await client.resetSession();

for await (const hold of client.holds({ site: "camp-1" })) console.log("hold", hold.id);
for await (const window of client.serviceWindows("T-14", { from: day.start })) console.log("out of service", window.id);
for await (const free of client.available({ kind: "tender", lat: 44, lon: -121, within_km: 0, tags: "foam", ...day })) console.log("free", free.id);
for await (const { id } of client.resources({ limit: 1, view: "committed" })) console.log((await client.resource(id)).id);

await client.submit({ id: "d:2", book: { for: "e41", needs: [{ resource: "T-2", ...day }] } });
await client.submit({ amend: { booking: "d:2", crew: "Engine 41" } });
await client.submit({ release: { booking: "d:2", at: "2028-01-01T09:00:00Z" } });
const { owner, crew, slots } = await client.booking("d:2");
console.log(owner, crew, slots[0].end);

const need = { resource: "T-2", start: "2099-01-01T06:00:00Z", end: "2099-01-01T18:00:00Z" };
const refused = await client.submit({ book: { request: "E-7", needs: [need, need] } }, { wait: "committed", timeoutMs: 60_000 });
const history = [];
for await (const entry of client.history("d:2")) history.push(entry);
for await (const { request } of client.unfilled({ kind: "tender" })) console.log(request, history.length);
const feed = await client.bookingsSince(0);
console.log(feed.bookings.map(({ id }) => id).join(" "), feed.commit - refused.commit!);
for (const [incident, resource] of [["Cedar", "T-14"], ["Pine", "T-15"]] as const) {
  await client.submit({ book: { request: "E-9", incident, needs: [{ ...need, resource }] } }, { wait: "committed", timeoutMs: 60_000 });
}
for (const double of await client.doubles({ incident: "pine" })) console.log(double.request, double.bookings.length);

for (const [request, urgent] of [["E-10", false], ["E-11", true]] as const) {
  const needs = [{ resource: "T-14", start: "2099-01-01T17:00:00Z", end: "2099-01-01T19:00:00Z" }];
  await client.submit({ book: { for: "e41", request, needs } }, { urgent, wait: "committed", timeoutMs: 60_000 });
}
const { offers } = await client.offers({ owner: "e41", within_km: 2000 });
for (let i = 0; i < 2; i++) console.log((await client.fill(offers, { wait: "committed", timeoutMs: 60_000 })).map(({ cause, slots }) => cause ?? slots[0].resource).join(" "));
const kinds = [];
for await (const { kind } of client.changes({ owner: "e41", from: "2099-01-01T00:00:00Z" })) kinds.push(kind);
console.log(kinds.join(" "));
const again = [{ resource: "T-2", start: "2099-01-01T17:00:00Z", end: "2099-01-01T19:00:00Z" }];
await client.submit({ book: { for: "e41", request: "E-10", needs: again } }, { wait: "committed", timeoutMs: 60_000 });
const whats = [];
for await (const { what } of client.historySince("2020-01-01T00:00:00Z", { resource: "t-2", owner: "e41", limit: 1 })) whats.push(what);
console.log(whats.join(" "));

const untold = [];
for await (const change of client.changes({ owner: "e41", untold: true })) untold.push(change);
await client.markTold(untold);
console.log(untold.length > 0, Object.keys((await client.countChanges({ owner: "e41", untold: true })).counts).length);
await client.submitBatch([
  { put_incident: { name: "Cedar", lat: 44, lon: -121, priority: 1 } },
  { put_limit: { id: "flight-day", kind: "helicopter", hours: 8, in_hours: 24 } },
  { put_resource: { id: "H-1", kind: "helicopter", lat: 44, lon: -121, attributes: { litres: "1200" } } },
]);
for await (const { name, priority } of client.incidents()) console.log(name, priority);
for await (const { id, hours } of client.limits()) console.log(id, hours);
const flight = { start: "2099-02-01T06:00:00Z", end: "2099-02-01T09:00:00Z" };
for await (const { id, attributes } of client.available({ kind: "helicopter", lat: 44, lon: -121, within_km: 1, where: "attrs.litres > 1000", ...flight })) console.log(id, attributes!.litres);
const long = { incident: "Ceder", needs: [{ resource: "H-1", ...flight, end: "2099-02-01T18:00:00Z" }] };
console.log((await client.submit({ book: long })).cause, (await client.submit({ book: { ...long, override: "lives at risk" } })).warnings![0]!.nearest![0]);
console.log((await client.warnings()).warnings[0]!.excess_hours);

const { cursor } = await client.fleetMap();
const { results: moves } = await client.reportPositions([{ resource: "H-1", lat: 45, lon: -121 }], { wait: "committed", timeoutMs: 60_000 });
console.log(moves.length, (await client.fleetMap({ since: cursor })).features.map(({ id }) => id).join(" "));
