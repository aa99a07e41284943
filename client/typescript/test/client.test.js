// These script the answers that a real cluster seldom gives. internal/lab/clients runs the client against one.
import assert from "node:assert/strict";
import test from "node:test";
import { Client, Failure } from "../dist/index.js";

const cancel = { cancel: { booking: "a:1" } };

function scripted(answer, config) {
  const seen = [];
  const fetch = async (url, { headers, body, signal }) => {
    seen.push({ url: new URL(url), headers: Object.fromEntries(headers), body: body?.startsWith("{") ? JSON.parse(body) : body, signal });
    const response = await answer(seen.at(-1), seen.length);
    response.headers.set("Emberline-Release", "test");
    return response;
  };
  return { seen, client: new Client({ urls: ["http://a", "http://b/"], token: "t", fetch, ...config }) };
}

const json = (body, session, status = 200) => Response.json(body, { status, headers: session && { "Emberline-Session": session } });

test("a retry keeps its id and moves on, past a silent replica and an answer that is cut short", async () => {
  const { client, seen } = scripted(({ signal, body }, n) => {
    if (n === 1) return new Promise((_, reject) => (signal.onabort = () => reject(signal.reason)));
    return n === 2 ? new Response('{"id":') : json(body);
  }, { patienceMs: 20 });
  const { id } = await client.submit(cancel);
  assert.deepEqual(seen.map((r) => [r.url.host, r.body.id]), [["a", id], ["b", id], ["a", id]]);
  assert.notEqual((await client.submit(cancel)).id, id);
  assert.notEqual(scripted().client.idPrefix, client.idPrefix);
});

test("a retry says so if another replica may have the write", async () => {
  for (const [syscall, want] of [["read", "true"], ["connect", null]]) {
    const { client, seen } = scripted((_, n) => (n === 1 ? Promise.reject(new TypeError("fetch failed", { cause: { syscall } })) : json({})));
    await client.submit(cancel);
    await client.submit(cancel);
    assert.deepEqual(seen.map((r) => r.url.searchParams.get("retry")), [null, want, null]);
  }
});

test("a connection that was never made is no reason to declare a retry", async () => {
  for (const cause of [{ code: "UND_ERR_CONNECT_TIMEOUT" }, { syscall: "getaddrinfo" }, { errors: [{ syscall: "connect" }] }]) {
    const { client, seen } = scripted((_, n) => (n === 1 ? Promise.reject(new TypeError("fetch failed", { cause })) : json({})));
    await client.submit(cancel);
    assert.equal(seen[1].url.searchParams.get("retry"), null);
  }
});

test("a write that was answered booked is not declared when it is sent again", async () => {
  for (const [outcome, want] of [["booked", null], ["pending", "true"]]) {
    const result = { id: "a:2", state: "tentative", outcome };
    const { client, seen } = scripted((_, n) => (n === 2 ? Promise.reject(new TypeError("fetch failed")) : json(n === 1 ? { results: [result] } : result)));
    await client.submitBatch([{ ...cancel, id: "a:2" }]);
    await client.submit({ ...cancel, id: "a:2" });
    assert.equal(seen[2].url.searchParams.get("retry"), want);
  }
});

test("ids end with the token's name if there is room", () => {
  const token = "e30.eyJzdWIiOiJlNDFAcmlkZ2UifQ.x~y";
  assert.match(scripted(null, { token }).client.newId(), /^client\.\w{10}\.by=e41@ridge:1$/);
  assert.match(scripted(null, { token, name: "x".repeat(93) }).client.newId(), /^x+\.\w{10}:1$/);
});

test("a refusal is not retried, and a failure has the writes to send again", async () => {
  for (const [status, attempts] of [[409, 1], [503, 6]]) {
    const { client, seen } = scripted(() => json({ detail: "no" }, "s", status));
    const failure = await client.submitBatch([cancel]).catch((error) => error);
    assert.ok(failure instanceof Failure);
    assert.deepEqual([failure.problem.status, seen.length, failure.writes], [status, attempts, seen[0].body.writes]);
  }
});

test("overlapping writes all stay in the session, and the header stays bounded", async () => {
  const { client, seen } = scripted((_, n) => json({}, `s${n}`), { session: "s0" });
  await Promise.all([client.submit(cancel), client.submit(cancel)]);
  await client.booking("a:1");
  assert.deepEqual([seen[2].headers["Emberline-Session"], client.session], ["s1,s2", "s3"]);
  await Promise.all(Array.from({ length: 2000 }, () => client.submit(cancel)));
  assert.ok(client.session.split(",").length <= 256);
});

test("another cluster does not replace the session", async () => {
  const { client } = scripted(() => json({}, "foreign", 401), { session: "ours" });
  await assert.rejects(client.booking("a:1"), Failure);
  assert.equal(client.session, "ours");
});

test("an answer that shows nothing leaves the session", async () => {
  for (const [status, field, after] of [[503, "", "ours"], [400, "tags", "ours"], [404, "path", "ours"], [404, "id", "theirs"], [200, "", "theirs"]]) {
    const { client } = scripted(() => json({ field }, "theirs", status), { session: "ours", attempts: 1 });
    await client.status().catch(() => {});
    assert.equal(client.session, "ours");
    await client.booking("a:1").catch(() => {});
    assert.equal(client.session, after);
  }
});

test("a stale answer is asked for and told of", async () => {
  const { client, seen } = scripted(() => Response.json({}, { headers: { "Emberline-Stale": "true" } }));
  let told = 0;
  await client.resource("T 1/2", { onStale: () => told++, timeoutMs: 0 });
  assert.deepEqual([seen[0].url.href, told], ["http://a/v1/resources/T%201%2F2?timeout=0ms&stale=ok", 1]);
});

test("events resume after the last whole message, and join the session", async () => {
  const { client, seen } = scripted((_, n) => new Response(
    n === 1 ? 'id: 7\n\nid: 8\nevent: committed\ndata: {"id":' : 'id: 8\nevent: committed\ndata: {"id":"a\u2028b"}\n\n',
  ));
  for await (const event of client.events()) {
    assert.deepEqual(event, { kind: "committed", position: "8", result: { id: "a\u2028b" } });
    break;
  }
  assert.deepEqual([seen[1].url.host, seen[1].headers["Last-Event-ID"], client.session, seen[1].signal.aborted], ["b", "7", "8", true]);
});

test("an event's id is opaque, and replaces the one before", async () => {
  const { client } = scripted(() => new Response(["8,a", "8,b"].map((id) => `id: ${id}\nevent: committed\ndata: {}\n\n`).join("")));
  for await (const { position } of client.events()) if (position === "8,b") break;
  assert.equal(client.session, "8,b");
});

test("a flag is sent only if it is true", async () => {
  const { client, seen } = scripted(() => json({}));
  for (const urgent of [true, false]) await client.submit(cancel, { urgent });
  assert.deepEqual(seen.map((r) => r.url.search), ["?urgent=true", ""]);
});

test("an abort ends a call and a stream", async () => {
  const { client, seen } = scripted(() => json({}));
  const signal = AbortSignal.abort();
  await assert.rejects(client.submit(cancel, { signal }), { name: "AbortError" });
  assert.deepEqual([(await client.events({ signal }).next()).done, seen.length], [true, 0]);
});

test("keep is set unless the write or the client says otherwise", async () => {
  const writes = [{ book: {} }, { amend: {} }, { book: { keep: false } }];
  const kept = (request) => request.body.writes.map((write) => (write.book ?? write.amend).keep);
  const { client, seen } = scripted(() => json({}));
  await client.submitBatch(writes);
  assert.deepEqual(seen.map(kept), [[true, true, false]]);
  const told = scripted(() => json({}), { keep: false });
  await told.client.submitBatch(writes);
  assert.deepEqual(told.seen.map(kept), [[undefined, undefined, false]]);
});

test("a refusal does not speak for an attempt that went unanswered", async () => {
  for (const [answers, stored] of [[[507], false], [[504], true], [["silence", 507], true]]) {
    const { client } = scripted((_, n) => {
      const status = answers[Math.min(n, answers.length) - 1];
      if (status === "silence") throw new Error("silent");
      return json(status === 507 ? { detail: "nothing was stored" } : {}, "s", status);
    }, { attempts: 2 });
    const failure = await client.submit({ book: {} }).catch((error) => error);
    assert.deepEqual([!failure.message.includes("nothing was stored"), failure.mayBeStored], [stored, stored]);
  }
});

test("a rejected acknowledgement is a failure", async () => {
  await assert.rejects(scripted(() => json({ results: [{ outcome: "rejected" }] })).client.acknowledge([{ mark: "m" }]), Failure);
});

test("a retry goes with the session that its write first had", async () => {
  const { client, seen } = scripted(async (_, n) => {
    if (n > 1) return json({}, `s${n}`, n === 3 ? 503 : 200);
    await client.submit(cancel);
    throw new Error("the answer is lost");
  }, { session: "s0" });
  await client.submit(cancel);
  assert.deepEqual([seen.map((r) => r.headers["Emberline-Session"]), client.session], [["s0", "s0", "s0", "s3"], "s2,s4"]);
});

test("a list keeps the commas and backslashes in its items", async () => {
  const { client, seen } = scripted(() => json({ resources: [] }));
  await client.available({ tags: ["1,000 gal", "a\\"] }).next();
  assert.equal(seen[0].url.searchParams.get("tags"), "1\\,000 gal,a\\\\");
});

test("a long query goes as the body", async () => {
  const { client, seen } = scripted(() => new Response("id: 1\nevent: committed\ndata: {}\n\n"));
  const writes = Array.from({ length: 1000 }, (_, i) => `engine-41:${i}`);
  for await (const _ of client.events({ writes })) break;
  assert.deepEqual([seen[0].url.search, seen[0].headers["X-HTTP-Method-Override"], new URLSearchParams(seen[0].body).get("writes")], ["", "GET", writes.join(",")]);
});

test("tokens that would not fit a header are joined first, once for all who wait", async () => {
  const session = ["a", "b", "c"].map((letter) => letter.repeat(3000)).join(",");
  const { client, seen } = scripted((_, n) => json({ session: "joined" }, `s${n}`), { session });
  await Promise.all([client.submit(cancel), client.booking("a:1")]);
  assert.deepEqual([seen[0].url.pathname, new URLSearchParams(seen[0].body).get("tokens")], ["/v1/session", session]);
  assert.deepEqual([seen.map((r) => r.headers["Emberline-Session"]), client.session], [[undefined, "joined", "joined"], "s2,s3"]);
});

test("a write takes the replicas in turn, whatever a read finds meanwhile", async () => {
  const { client, seen } = scripted(async ({ body }, n) => {
    if (n === 1) await client.status().catch(() => {});
    return body && n > 1 ? json({}) : Promise.reject(new TypeError("fetch failed"));
  }, { attempts: 2 });
  await client.submit(cancel);
  assert.deepEqual(seen.filter((r) => r.body).map((r) => r.url.host), ["a", "b"]);
});

test("open waits hold up no write", async () => {
  let commit;
  const committed = new Promise((resume) => (commit = resume));
  const { client } = scripted(({ body }) => (body ? json({}) : committed.then(() => json({}))));
  const waits = Array.from({ length: 300 }, () => client.result("a:1", { wait: "committed" }));
  await client.submit(cancel);
  commit();
  await Promise.all(waits);
});

test("an answer may take long if it keeps coming", async (t) => {
  t.mock.timers.enable({ apis: ["setTimeout"] });
  const { client } = scripted(({ signal }) => {
    const bytes = [...new TextEncoder().encode('{"id":"é"}')];
    const pull = (stream) => {
      t.mock.timers.tick(10_000);
      signal.throwIfAborted();
      return bytes.length > 0 ? stream.enqueue(Uint8Array.of(bytes.shift())) : stream.close();
    };
    return new Response(new ReadableStream({ pull }, { highWaterMark: 0 }));
  }, { attempts: 1 });
  assert.equal((await client.resource("é")).id, "é");
});

test("a history is asked of each replica, since only a voter has it", async () => {
  const { client, seen } = scripted(() => json({}, undefined, 410));
  await assert.rejects(client.history("a:1").next(), Failure);
  assert.deepEqual(seen.map((r) => r.url.host), ["a", "b"]);
});

test("a client returns to its first replica once that is back, and no write is the one to find out", async (t) => {
  let minutes = 0;
  t.mock.method(performance, "now", () => minutes * 60_000);
  const { client, seen } = scripted(({ url }) => (url.host === "a" && minutes < 2 ? Promise.reject(new TypeError("fetch failed")) : json({}, url.host)));
  for (; minutes < 5; minutes++) {
    await client.submit(cancel);
    await new Promise(setImmediate);
  }
  assert.equal(seen.filter((r) => r.body).map((r) => r.url.host).join(""), "abbbaa");
  assert.deepEqual(seen.filter((r) => !r.body).map((r) => r.headers["Emberline-Session"]), ["b", "b"]);
});

test("a stream returns to the first replica, and resumes there", async (t) => {
  let ticks = 0;
  t.mock.method(performance, "now", () => ticks * 10_000);
  const { client } = scripted(({ url, headers }) => {
    if (url.host === "a") return ticks < 6 ? Promise.reject(new TypeError("fetch failed")) : new Response(`id: 8\nevent: committed\ndata: {"id":"after ${headers["Last-Event-ID"]}"}\n\n`);
    const pull = async (stream) => {
      await new Promise(setImmediate);
      stream.enqueue(new TextEncoder().encode(++ticks < 1000 ? "id: 7\n\n" : 'id: 7\nevent: committed\ndata: {"id":"still at b"}\n\n'));
    };
    return new Response(new ReadableStream({ pull }, { highWaterMark: 0 }));
  });
  const events = client.events();
  assert.equal((await events.next()).value.result.id, "after 7");
  await events.return();
});

test("a list says that it lacks a closed season", async () => {
  const { client, seen } = scripted(() => Response.json({ bookings: [] }, { headers: { "Emberline-Forgotten-Before": "2027-01-01T00:00:00Z" } }));
  const told = [];
  await client.bookings({ onForgotten: (before) => told.push(before) }).next();
  assert.deepEqual([told, seen[0].url.search], [["2027-01-01T00:00:00Z"], ""]);
});

test("the marks of a refilled change are sent one by one", async () => {
  const { client, seen } = scripted(() => Response.json({ results: [{ outcome: "applied" }] }));
  await client.acknowledge([{ mark: "lost.gained" }]);
  assert.deepEqual(seen[0].body.writes[0].seen.marks, ["lost", "gained"]);
});

test("a client returns to no replica that lacks its latest write", async (t) => {
  let [minutes, answerLook] = [0];
  t.mock.method(performance, "now", () => minutes * 60_000);
  const { client, seen } = scripted(({ url, body }, n) => {
    if (!body) return new Promise((resume) => (answerLook = () => resume(json({}))));
    return url.host === "a" && minutes === 0 ? Promise.reject(new TypeError("fetch failed")) : json({}, `s${n}`);
  });
  await client.submit(cancel);
  minutes++;
  await client.submit(cancel);
  assert.equal(seen.at(-1).headers["Emberline-Session"], client.session);
  await client.submit(cancel);
  answerLook();
  await new Promise((resume) => setTimeout(resume, 10));
  await client.submit(cancel);
  assert.equal(seen.filter((r) => r.body).map((r) => r.url.host).join(""), "abbbb");
});

/** A client whose first address answers everything itself, with a body that could pass for a replica's. */
function behindGateway(status, header, urls = ["http://gateway", "http://replica"]) {
  const fetch = async (target) => {
    const url = new URL(target);
    if (url.host === "gateway") return Response.json({ id: "gateway" }, { status, headers: { [header]: "any" } });
    const body = JSON.stringify({ id: "replica" + (url.searchParams.get("retry") ?? "") });
    return new Response(url.pathname === "/v1/events" ? `id: 1\nevent: committed\ndata: ${body}\n\n` : body, { headers: { "Emberline-Release": "test" } });
  };
  return new Client({ urls, token: "t", fetch, attempts: urls.length });
}

test("an answer that is not a replica's is no answer", async () => {
  for (const status of [200, 400, 401, 403, 404, 409, 410, 503, 507]) {
    assert.equal((await behindGateway(status, "Server").submit(cancel)).id, "replicatrue");
    assert.equal((await behindGateway(status, "Server").booking("a:1")).id, "replica");
    const events = behindGateway(status, "Server").events();
    assert.equal((await events.next()).value.result.id, "replica");
    await events.return();
    const message = new RegExp(`no answer.*status ${status}`);
    await assert.rejects(behindGateway(status, "Server", ["http://gateway"]).submit(cancel), { problem: undefined, mayBeStored: true, message });
  }
});

test("either header makes a refusal, and so does a proxy's limit", async () => {
  for (const [header, status] of [["Emberline-Release", 404], ["Emberline-Session", 403], ["Server", 413]]) {
    await assert.rejects(behindGateway(status, header).submit(cancel), { refused: true, mayBeStored: false });
  }
});
