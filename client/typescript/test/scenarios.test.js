// Runs the scenarios that the libraries in other languages run too.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import test from "node:test";
import { Client, Failure } from "../dist/index.js";

const { scenarios } = JSON.parse(readFileSync(new URL("../../testdata/scenarios.json", import.meta.url)));
const ROUTE_WORDS = { "/v1/session/reset": "reset", "/v1/positions": "report", "/v1/events": "events", "/v1/resources": "look" };

function describe(url, headers, body) {
  const isJSON = headers.get("Content-Type") === "application/json";
  const [json, query] = isJSON ? [JSON.parse(body), url.searchParams] : [{}, new URLSearchParams(body ?? url.search)];
  const time = (word, name) => query.has(name) && `${word}=${10 * Math.round(parseFloat(query.get(name)) / 10_000)}`;
  return [
    url.host, `[${headers.get("Emberline-Session") ?? ""}]`, ROUTE_WORDS[url.pathname], query.has("retry") && "retry",
    query.has("tokens") && `join=${query.get("tokens").split(",").length}`, time("wait", "timeout"), time("waited", "waited"),
    headers.has("Last-Event-ID") && `after=${headers.get("Last-Event-ID")}`,
    ...(json.writes ?? [json]).flatMap(({ id, ticket, book }) => [ticket ? `${id}+${ticket}` : id, book?.keep && "keep"]),
  ].filter(Boolean).join(" ");
}

/** Returns the result that a call gives. */
async function make(client, call, signal) {
  const options = { signal, ...(call.wait && { wait: "committed", timeoutMs: call.wait * 1000 }) };
  if (call.read) return client.booking(call.read);
  if (call.result) return client.result(call.result, options);
  if (call.batch) return client.submitBatch(call.batch);
  if (call.reset) return client.resetSession();
  if (call.report) return (await client.reportPositions([{}], options)).results[0];
  if (call.events) for await (const { result } of client.events(options)) return result;
  return client.submit(call.submit, options);
}

function check(call, { value, reason }) {
  if (reason) {
    assert.ok(reason instanceof Failure, reason);
    assert.deepEqual(reason.writes, call.batch ?? (call.submit ? [call.submit] : []));
  }
  assert.equal(reason && [reason.problem?.status, reason.mayBeStored && "stored"].filter(Boolean).join(" "), call.ends);
  if (call.gives) assert.equal(value?.state, call.gives);
}

for (const scenario of scenarios) {
  test(scenario.name, async (t) => {
    let [now, exchanges, sent, caller] = [0];
    t.mock.method(performance, "now", () => now);
    const fetch = async (target, { headers, body }) => {
      sent.push(describe(new URL(target), new Headers(headers), body));
      const { status, token = "", body: answer = {}, stream, takes = 0, abort, during } = exchanges[sent.length - 1] ?? { abort: true };
      now += takes * 1000;
      if (abort) caller.abort();
      if (during) await client.submit(during);
      if (!status) throw new Error("the answer is lost");
      return new Response(stream ?? JSON.stringify(answer), { status, headers: { "Emberline-Session": token, "Emberline-Release": "test" } });
    };
    const [count, size] = scenario.tokens ?? [];
    const session = scenario.session ?? Array.from({ length: count }, (_, i) => String(i + 1).padStart(size, "0")).join(",");
    const client = new Client({ urls: ["http://a", "http://b"], token: "t", session, fetch });
    let ends = scenario.ends ?? "";
    for (const call of scenario.calls) {
      [now, exchanges, sent, caller] = [now + 1000 * (call.pause ?? 0), call.exchanges ?? [], [], new AbortController()];
      const calls = call.together?.map((submit) => ({ submit, ends: call.ends })) ?? [call];
      const outcomes = await Promise.allSettled(calls.map((one) => make(client, one, call.together ? undefined : caller.signal)));
      for (let turn = 0; turn < 10; turn++) await new Promise(setImmediate); // in which a look ends, since it uses no timer
      if (call.together) ends = session;
      else assert.deepEqual(sent, exchanges.map((x) => x.sent));
      calls.forEach((one, i) => check(one, outcomes[i]));
    }
    assert.equal(client.session, ends);
  });
}
