// Runs the scenarios that the libraries in other languages run too.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import test from "node:test";
import { Client } from "../dist/index.js";

const { scenarios } = JSON.parse(readFileSync(new URL("../../testdata/scenarios.json", import.meta.url)));

for (const scenario of scenarios) {
  test(scenario.name, async () => {
    let exchanges, sent;
    const fetch = async (target, { headers, body }) => {
      const url = new URL(target);
      const json = JSON.parse(body ?? '{"writes": []}');
      const writes = (json.writes ?? [json]).map(({ id, ticket }) => (ticket ? `${id}+${ticket}` : id));
      const session = new Headers(headers).get("Emberline-Session") ?? "";
      sent.push([url.host, `[${session}]`, ...(url.searchParams.has("retry") ? ["retry"] : []), ...writes].join(" "));
      const { status, token = "", body: answer = {} } = exchanges[sent.length - 1];
      if (!status) throw new Error("the answer is lost");
      return Response.json(answer, { status, headers: { "Emberline-Session": token, "Emberline-Release": "test" } });
    };
    const client = new Client({ urls: ["http://a", "http://b"], token: "t", session: scenario.session, fetch });
    for (const call of scenario.calls) {
      [exchanges, sent] = [call.exchanges, []];
      const made = call.read ? client.booking(call.read) : call.batch ? client.submitBatch(call.batch) : client.submit(call.submit);
      const ends = await made.then(() => undefined, (failure) => `${failure.problem.status}${failure.mayBeStored ? " stored" : ""}`);
      assert.deepEqual([sent, ends], [exchanges.map((x) => x.sent), call.ends]);
    }
    assert.equal(client.session, scenario.ends ?? "");
  });
}
