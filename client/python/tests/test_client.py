"""These script the answers that a real cluster seldom gives. internal/lab/clients runs the client against one."""

import contextlib
import http.server
import json
import os
import threading
import unittest
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import httpx

from emberline import Client, Failure, ResultEvent

CANCEL = {"cancel": {"booking": "a:1"}}
SESSION = "Emberline-Session"


def scripted(answer, **config):
    seen = []

    def handle(request):
        seen.append(request)
        response = answer(request, seen.index(request) + 1)
        response.headers["Emberline-Release"] = "test"
        return response

    return Client(["http://a", "http://b/"], "t", http=httpx.Client(transport=httpx.MockTransport(handle)), **config), seen


def behind_gateway(status: int, header: str, attempts: int = 2) -> Client:
    """Returns a client whose first address answers everything itself, with a body that could pass for a replica's."""

    def handle(request: httpx.Request) -> httpx.Response:
        if request.url.host == "gateway":
            return httpx.Response(status, json={"id": "gateway"}, headers={header: "any"})
        body = json.dumps({"id": "replica" + request.url.params.get("retry", "")})
        if request.url.path == "/v1/events":
            return httpx.Response(200, text=f"id: 1\nevent: committed\ndata: {body}\n\n", headers={SESSION: "s", "Content-Type": "text/event-stream"})
        return httpx.Response(200, text=body, headers={SESSION: "s"})

    return Client(["http://gateway", "http://replica"], "t", http=httpx.Client(transport=httpx.MockTransport(handle)), attempts=attempts)


class ClientTest(unittest.TestCase):
    def test_calls_to_this_machine_pass_no_proxy(self) -> None:
        targets: list[str] = []

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_GET(self) -> None:
                targets.append(self.path)  # a proxy is sent the whole URL
                self.wfile.write(b"HTTP/1.0 200 OK\r\nContent-Type: application/json\r\nEmberline-Session: s\r\n\r\n{}")

        with http.server.HTTPServer(("127.0.0.1", 0), Handler) as server:
            threading.Thread(target=server.handle_request, daemon=True).start()
            url = f"http://127.0.0.1:{server.server_port}"
            with mock.patch.dict("os.environ", {"HTTP_PROXY": url}, clear=True), Client([url], "t", patience=120) as client:
                client.status()
        self.assertEqual([target.partition("?")[0] for target in targets], ["/v1/status"])

    def test_another_process_gets_its_own_ids_and_keeps_the_session(self) -> None:
        client, _ = scripted(None, session="s\n")
        with mock.patch("os.getpid", return_value=os.getpid() + 1):
            id, session = client.new_id(), client.session
        self.assertFalse(id.startswith(client.id_prefix))
        self.assertEqual(session, "s")

    def test_a_write_takes_the_replicas_in_turn_whatever_a_read_finds(self) -> None:
        def answer(request: httpx.Request, n: int) -> httpx.Response:
            if n == 1:
                self.assertRaises(Failure, client.status)
            if n > 1 and request.method == "POST":
                return httpx.Response(200, json={})
            raise httpx.ReadTimeout("silent")

        client, seen = scripted(answer, attempts=2)
        client.submit(CANCEL)
        self.assertEqual([r.url.host for r in seen if r.method == "POST"], ["a", "b"])

    def test_a_history_is_asked_of_each_replica(self) -> None:
        client, seen = scripted(lambda *_: httpx.Response(410, json={}))
        self.assertRaises(Failure, next, client.history("a:1"))
        self.assertEqual([r.url.host for r in seen], ["a", "b"])

    def test_one_tag_is_not_taken_for_its_letters(self) -> None:
        client, seen = scripted(lambda *_: httpx.Response(200, json={"resources": []}))
        list(client.available("tender", lat=0, lon=0, within_km=1, start="", end="", tags="4x4"))
        self.assertEqual(seen[0].url.params["tags"], "4x4")

    def test_a_retry_keeps_its_id_and_moves_on(self):
        def answer(request, n):
            if n == 1:
                raise httpx.ReadTimeout("silent")
            return httpx.Response(200, content=b'{"id":' if n == 2 else request.content)

        client, seen = scripted(answer)
        id = client.submit(CANCEL)["id"]
        self.assertEqual([(r.url.host, json.loads(r.content)["id"]) for r in seen], [("a", id), ("b", id), ("a", id)])
        self.assertNotEqual(client.submit(CANCEL)["id"], id)
        self.assertNotEqual(scripted(None)[0].id_prefix, client.id_prefix)

    def test_a_retry_says_so_if_another_replica_may_have_the_write(self):
        for error, want in (httpx.ReadTimeout, "true"), (httpx.ConnectError, None):

            def answer(_, n, error=error):
                if n == 1:
                    raise error("no answer")
                return httpx.Response(200, json={})

            client, seen = scripted(answer)
            client.submit(CANCEL)
            client.submit(CANCEL)
            self.assertEqual([r.url.params.get("retry") for r in seen], [None, want, None])

    def test_a_write_that_was_answered_booked_is_not_declared_when_it_is_sent_again(self):
        for outcome, want in ("booked", None), ("pending", "true"):

            def answer(_, n, outcome=outcome):
                if n == 2:
                    raise httpx.ReadTimeout("no answer")
                result = {"id": "a:2", "state": "tentative", "outcome": outcome}
                return httpx.Response(200, json={"results": [result]} if n == 1 else result)

            client, seen = scripted(answer)
            client.submit_batch([{**CANCEL, "id": "a:2"}])
            client.submit({**CANCEL, "id": "a:2"})
            self.assertEqual(seen[2].url.params.get("retry"), want)

    def test_ids_end_with_the_tokens_name_if_there_is_room(self):
        token = "e30.eyJzdWIiOiJlNDFAcmlkZ2UifQ.x~y"
        self.assertRegex(Client(["http://a"], token).new_id(), r"^client\.\w{14}\.by=e41@ridge:1$")
        self.assertRegex(Client(["http://a"], token, name="x" * 93).new_id(), r"^x+\.\w{14}:1$")

    def test_a_retry_goes_with_the_session_that_its_write_first_had(self):
        def answer(_, n):
            if n > 1:
                return httpx.Response(503 if n == 3 else 200, json={}, headers={SESSION: f"s{n}"})
            client.submit(CANCEL)
            raise httpx.ReadTimeout("the answer is lost")

        client, seen = scripted(answer, session="s0")
        client.submit(CANCEL)
        self.assertEqual(([r.headers[SESSION] for r in seen], client.session), (["s0", "s0", "s0", "s3"], "s2,s4"))

    def test_a_refusal_is_not_retried_and_a_failure_has_the_writes(self):
        for status, attempts in (409, 1), (503, 6):
            client, seen = scripted(lambda *_: httpx.Response(status, text="from a proxy"))
            with self.assertRaises(Failure) as caught:
                client.submit_batch([CANCEL])
            failure = caught.exception
            self.assertEqual((failure.problem["status"], len(seen), failure.writes), (status, attempts, json.loads(seen[0].content)["writes"]))

    def test_overlapping_writes_all_stay_in_the_session(self):
        both = threading.Barrier(2)

        def answer(_, n):
            if n <= 2:
                both.wait()
            return httpx.Response(200, json={}, headers={SESSION: f"s{n}"})

        client, seen = scripted(answer, session="s0")
        with ThreadPoolExecutor(2) as pool:
            list(pool.map(client.submit, [CANCEL, CANCEL]))
        client.booking("a:1")
        self.assertEqual((sorted(seen[2].headers[SESSION].split(",")), client.session), (["s1", "s2"], "s3"))

    def test_another_cluster_does_not_replace_the_session(self):
        client, _ = scripted(lambda *_: httpx.Response(401, json={}, headers={SESSION: "foreign"}), session="ours")
        self.assertRaises(Failure, client.booking, "a:1")
        self.assertEqual(client.session, "ours")

    def test_an_answer_that_shows_nothing_leaves_the_session(self):
        for status, field, after in (503, "", "ours"), (400, "tags", "ours"), (404, "path", "ours"), (404, "id", "theirs"), (200, "", "theirs"):
            body = {"field": field, "detail": "no"}
            client, _ = scripted(lambda *_: httpx.Response(status, json=body, headers={SESSION: "theirs"}), session="ours", attempts=1)
            with contextlib.suppress(Failure):
                client.status()
            self.assertEqual(client.session, "ours")
            with contextlib.suppress(Failure):
                client.booking("a:1")
            self.assertEqual(client.session, after)

    def test_a_stale_answer_is_asked_for_and_told_of(self):
        client, seen = scripted(lambda *_: httpx.Response(200, json={}, headers={"Emberline-Stale": "true"}))
        told = []
        client.resource("T 1/2", on_stale=lambda: told.append(True), timeout=0)
        self.assertEqual((str(seen[0].url), told), ("http://a/v1/resources/T%201%2F2?timeout=0.000s&stale=ok", [True]))

    def test_events_resume_after_the_last_whole_message_and_join_the_session(self):
        streams = ['id: 7\n\nid: 8\nevent: committed\ndata: {"id":', 'id: 8\nevent: committed\ndata: {"id":"a\u2028b"}\n\n']
        client, seen = scripted(lambda _, n: httpx.Response(200, text=streams[n - 1], headers={"Content-Type": "text/event-stream"}))
        self.assertEqual(next(client.events()), ResultEvent("committed", "8", {"id": "a\u2028b"}))
        self.assertEqual((seen[1].url.host, seen[1].headers["Last-Event-ID"], client.session), ("b", "7", "8"))

    def test_keep_is_set_unless_the_write_or_the_client_says_otherwise(self):
        writes = [{"book": {"needs": []}}, {"amend": {"needs": []}}, {"book": {"keep": False}}]

        def kept(requests):
            return [[(w.get("book") or w["amend"]).get("keep") for w in json.loads(r.content)["writes"]] for r in requests]

        client, seen = scripted(lambda *_: httpx.Response(200, json={"results": []}))
        client.submit_batch(writes)
        self.assertEqual(kept(seen), [[True, True, False]])
        client, seen = scripted(lambda *_: httpx.Response(200, json={"results": []}), keep=False)
        client.submit_batch(writes)
        self.assertEqual(kept(seen), [[None, None, False]])

    def test_an_events_id_is_opaque_and_replaces_the_one_before(self):
        stream = "".join(f"id: {id}\nevent: committed\ndata: {{}}\n\n" for id in ("8,a", "8,b"))
        client, _ = scripted(lambda *_: httpx.Response(200, text=stream, headers={"Content-Type": "text/event-stream"}))
        next(event for event in client.events() if event.position == "8,b")
        self.assertEqual(client.session, "8,b")

    def test_a_flag_is_sent_only_if_it_is_true(self):
        client, seen = scripted(lambda *_: httpx.Response(200, json={}))
        for urgent in True, False:
            client.submit(CANCEL, urgent=urgent)
        self.assertEqual([r.url.query for r in seen], [b"urgent=true", b""])

    def test_a_refusal_does_not_speak_for_an_attempt_that_went_unanswered(self):
        for answers, stored in ([507], False), ([504], True), (["silence", 507], True):

            def answer(_, n):
                status = answers[min(n, len(answers)) - 1]
                if status == "silence":
                    raise httpx.ReadTimeout("silent")
                return httpx.Response(status, json={"detail": "nothing was stored"} if status == 507 else {})

            with self.assertRaises(Failure) as caught:
                scripted(answer, attempts=2)[0].submit({"book": {"needs": []}})
            self.assertEqual(("nothing was stored" not in str(caught.exception), caught.exception.may_be_stored), (stored, stored))

    def test_a_list_keeps_the_commas_and_backslashes_in_its_items(self):
        client, seen = scripted(lambda *_: httpx.Response(200, json={"resources": []}))
        list(client.available("tender", lat=0, lon=0, within_km=1, start="", end="", tags=["1,000 gal", "a\\"]))
        self.assertEqual(seen[0].url.params["tags"], "1\\,000 gal,a\\\\")

    def test_a_rejected_acknowledgement_is_a_failure(self):
        client, _ = scripted(lambda *_: httpx.Response(200, json={"results": [{"outcome": "rejected"}]}))
        self.assertRaises(Failure, client.acknowledge, [{"mark": "m"}])

    def test_a_long_query_goes_as_the_body(self):
        client, seen = scripted(lambda *_: httpx.Response(200, text="id: 1\nevent: committed\ndata: {}\n\n", headers={"Content-Type": "text/event-stream"}))
        ids = [f"a:{i:0126}" for i in range(1000)]
        next(client.events(writes=ids, bookings=ids))
        self.assertEqual((seen[0].method, seen[0].headers["X-HTTP-Method-Override"], str(seen[0].url)), ("POST", "GET", "http://a/v1/events"))
        self.assertEqual(seen[0].content.decode(), f"writes={','.join(ids)}&bookings={','.join(ids)}&ahead=true")

    def test_tokens_that_would_not_fit_a_header_are_joined_first(self):
        tokens = ",".join(letter * 3000 for letter in "abc")
        client, seen = scripted(lambda _, n: httpx.Response(200, json={"session": "joined"}, headers={SESSION: f"s{n}"}), session=tokens)
        client.submit(CANCEL)
        self.assertEqual((seen[0].url.path, seen[0].content.decode()), ("/v1/session", "tokens=" + tokens))
        self.assertEqual(([r.headers.get(SESSION) for r in seen], client.session), ([None, "joined"], "s2"))

    def test_a_client_returns_to_its_first_replica_and_no_write_is_the_one_to_find_out(self) -> None:
        minutes = 0

        def answer(request: httpx.Request, _: int) -> httpx.Response:
            if request.url.host == "a" and minutes < 2:
                raise httpx.ReadTimeout("silent")
            return httpx.Response(200, json={}, headers={SESSION: request.url.host})

        with mock.patch("time.monotonic", lambda: minutes * 60):
            client, seen = scripted(answer)
            for minutes in range(5):
                with mock.patch("threading.Thread") as thread:
                    client.submit(CANCEL)
                for call in thread.call_args_list:
                    call.kwargs["target"]()
        self.assertEqual("".join(r.url.host for r in seen if r.method == "POST"), "abbbaa")
        self.assertEqual([r.headers[SESSION] for r in seen if r.method == "GET"], ["b", "b"])

    def test_a_stream_returns_to_the_first_replica_and_resumes_there(self) -> None:
        ticks = 0

        def quiet() -> Iterator[bytes]:
            nonlocal ticks
            for ticks in range(100):
                yield b"id: 7\n\n"
            yield b'id: 7\nevent: committed\ndata: {"id": "still at b"}\n\n'

        def answer(request: httpx.Request, _: int) -> httpx.Response:
            if request.url.host == "a" and ticks < 6:
                raise httpx.ReadTimeout("silent")
            event = f'id: 8\nevent: committed\ndata: {{"id": "after {request.headers.get("Last-Event-ID")}"}}\n\n'.encode()
            return httpx.Response(200, content=event if request.url.host == "a" else quiet(), headers={"Content-Type": "text/event-stream"})

        with mock.patch("time.monotonic", lambda: ticks * 10), mock.patch("threading.Thread.start", threading.Thread.run):
            self.assertEqual(next(scripted(answer)[0].events()), ResultEvent("committed", "8", {"id": "after 7"}))

    def test_a_list_says_that_it_lacks_a_closed_season(self) -> None:
        client, seen = scripted(lambda *_: httpx.Response(200, json={"bookings": []}, headers={"Emberline-Forgotten-Before": "2027-01-01T00:00:00Z"}))
        told: list[str] = []
        list(client.bookings(on_forgotten=told.append))
        self.assertEqual((told, seen[0].url.query), (["2027-01-01T00:00:00Z"], b""))

    def test_the_marks_of_a_refilled_change_are_sent_one_by_one(self) -> None:
        client, seen = scripted(lambda *_: httpx.Response(200, json={"results": [{"outcome": "applied"}]}))
        client.acknowledge(json.loads('[{"mark": "lost.gained"}]'))
        self.assertEqual(json.loads(seen[0].content)["writes"][0]["seen"]["marks"], ["lost", "gained"])

    def test_a_client_returns_to_no_replica_that_lacks_its_latest_write(self) -> None:
        minutes = 0

        def answer(request: httpx.Request, n: int) -> httpx.Response:
            if n == 1:
                raise httpx.ReadTimeout("silent")
            if request.method == "GET":
                if request.headers[SESSION] != "s3":
                    return httpx.Response(503, json={})
                client.submit(CANCEL)
            return httpx.Response(200, json={}, headers={SESSION: f"s{n}"})

        with mock.patch("time.monotonic", lambda: minutes * 60), mock.patch("threading.Thread.start", threading.Thread.run):
            client, seen = scripted(answer)
            for minutes in 0, 1, 1:
                client.submit(CANCEL)
        self.assertEqual("".join(r.url.host for r in seen if r.method == "POST"), "abbbb")
        self.assertEqual(next(r for r in seen if r.method == "GET").headers[SESSION], "s3")

    def test_an_answer_that_is_not_a_replicas_is_no_answer(self) -> None:
        for status in 200, 400, 401, 403, 404, 409, 410, 503, 507:
            self.assertEqual(behind_gateway(status, "Server").submit(CANCEL)["id"], "replicatrue")
            self.assertEqual(behind_gateway(status, "Server").booking("a:1")["id"], "replica")
            self.assertEqual(next(behind_gateway(status, "Server").events()), ResultEvent("committed", "1", {"id": "replica"}))
            with self.assertRaisesRegex(Failure, f"no answer: status {status}") as caught:
                behind_gateway(status, "Server", attempts=1).submit(CANCEL)
            self.assertEqual((caught.exception.problem, caught.exception.may_be_stored), (None, True))

    def test_either_header_makes_a_refusal_and_so_does_a_proxys_limit(self) -> None:
        for header, status in ("Emberline-Release", 404), (SESSION, 403), ("Server", 413):
            with self.assertRaises(Failure) as caught:
                behind_gateway(status, header).submit(CANCEL)
            self.assertEqual((caught.exception.refused, caught.exception.may_be_stored), (True, False))
