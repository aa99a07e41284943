"""Runs the scenarios that the libraries in other languages run too."""

import json
import pathlib
import threading
import unittest
from concurrent.futures import ThreadPoolExecutor
from typing import Any
from unittest import mock

import httpx

from emberline import Client, Failure

PLACES = [pathlib.Path(__file__).parent / folder / "scenarios.json" for folder in (".", "../../testdata")]  # beside a copy of this file, or in place
ROUTE_WORDS = {"/v1/session/reset": "reset", "/v1/positions": "report", "/v1/events": "events", "/v1/resources": "look"}


def describe(request: httpx.Request) -> str:
    is_json = request.headers.get("Content-Type") == "application/json"
    body = json.loads(request.content) if is_json else {}
    query = request.url.params if is_json or not request.content else httpx.QueryParams(request.content.decode())
    words = [request.url.host, f"[{request.headers.get('Emberline-Session', '')}]", ROUTE_WORDS.get(request.url.path), "retry" in query and "retry"]
    words.append("tokens" in query and f"join={query['tokens'].count(',') + 1}")
    words += [f"{word}={round(float(query[name][:-1]), -1):.0f}" for word, name in (("wait", "timeout"), ("waited", "waited")) if name in query]
    words.append("Last-Event-ID" in request.headers and f"after={request.headers['Last-Event-ID']}")
    for write in body.get("writes", [body]):
        words += ["+".join(filter(None, [write.get("id"), write.get("ticket")])), write.get("book", {}).get("keep") and "keep"]
    return " ".join(filter(None, words))


def make(client: Client, call: dict[str, Any]) -> Any:
    """Returns the result that a call gives."""
    options = {"wait": "committed", "timeout": call["wait"]} if "wait" in call else {}
    if "read" in call:
        return client.booking(call["read"])
    if "result" in call:
        return client.result(call["result"], **options)
    if "batch" in call:
        return client.submit_batch(call["batch"])
    if "reset" in call:
        return client.reset_session()
    if "report" in call:
        return next(iter(client.report_positions([{}], **options)["results"]), {})
    if "events" in call:
        return next(client.events()).result
    return client.submit(call["submit"], **options)


class ScenarioTest(unittest.TestCase):
    def answer(self, request: httpx.Request) -> httpx.Response:
        self.sent.append(describe(request))
        self.assertLess(len(self.sent), 100)
        exchange = self.exchanges[len(self.sent) - 1] if len(self.sent) <= len(self.exchanges) else {}
        self.now += exchange.get("takes", 0)
        if "abort" in exchange:
            self.client.close()
        if "during" in exchange:
            self.client.submit(exchange["during"])
        if "status" not in exchange:
            raise httpx.ReadTimeout("the answer is lost")
        headers = {"Emberline-Session": exchange.get("token", ""), "Emberline-Release": "test", "Content-Type": "text/event-stream"}
        return httpx.Response(exchange["status"], text=exchange.get("stream", json.dumps(exchange.get("body", {}))), headers=headers)

    def check(self, call: dict[str, Any]) -> None:
        ends = ""
        try:
            result = make(self.client, call)
            if "gives" in call:
                self.assertEqual(result.get("state"), call["gives"])
        except Failure as failure:
            self.assertEqual(failure.writes, call.get("batch", [call["submit"]] if "submit" in call else []))
            ends = f"{failure.problem['status'] if failure.problem else ''}{' stored' * failure.may_be_stored}".strip()
        self.assertEqual(ends, call.get("ends", ""))

    def play(self, scenario: dict[str, Any]) -> None:
        count, size = scenario.get("tokens", (0, 0))
        session = scenario.get("session", ",".join(str(i + 1).zfill(size) for i in range(count)))
        self.client = Client(["http://a", "http://b"], "t", session=session, http=httpx.Client(transport=httpx.MockTransport(self.answer)))
        ends = scenario.get("ends", "")
        for call in scenario["calls"]:
            self.exchanges, self.sent = call.get("exchanges", []), []
            self.now += call.get("pause", 0)
            if "together" in call:
                with ThreadPoolExecutor() as pool:
                    list(pool.map(self.check, [{"submit": write, "ends": call["ends"]} for write in call["together"]]))
                ends = session
                continue
            with mock.patch("threading.Thread.start", threading.Thread.run):  # so that a look has ended with its call
                self.check(call)
            self.assertEqual(self.sent, [exchange["sent"] for exchange in self.exchanges])
        self.assertEqual(self.client.session, ends)

    def test_scenarios(self) -> None:
        self.now = 0.0
        for scenario in json.loads(next(path for path in PLACES if path.exists()).read_text())["scenarios"]:
            with self.subTest(scenario["name"]), mock.patch("time.monotonic", lambda: self.now), mock.patch("time.sleep"):
                self.play(scenario)
