"""Runs the scenarios that the libraries in other languages run too."""

import json
import pathlib
import unittest

import httpx

from emberline import Client, Failure

PLACES = [pathlib.Path(__file__).parent / folder / "scenarios.json" for folder in (".", "../../testdata")]  # beside a copy of this file, or in place


class ScenarioTest(unittest.TestCase):
    def answer(self, request):
        body = json.loads(request.content or '{"writes": []}')
        writes = ["+".join(filter(None, [write["id"], write.get("ticket")])) for write in body.get("writes", [body])]
        retry = ["retry"] if "retry" in request.url.params else []
        self.sent.append(" ".join([request.url.host, f"[{request.headers.get('Emberline-Session', '')}]", *retry, *writes]))
        exchange = self.exchanges[len(self.sent) - 1]
        if "status" not in exchange:
            raise httpx.ReadTimeout("the answer is lost")
        return httpx.Response(exchange["status"], json=exchange.get("body", {}), headers={"Emberline-Session": exchange.get("token", ""), "Emberline-Release": "test"})

    def test_scenarios(self):
        for scenario in json.loads(next(path for path in PLACES if path.exists()).read_text())["scenarios"]:
            http = httpx.Client(transport=httpx.MockTransport(self.answer))
            client = Client(["http://a", "http://b"], "t", session=scenario.get("session", ""), http=http)
            for call in scenario["calls"]:
                self.exchanges, self.sent, ends = call["exchanges"], [], ""
                try:
                    if "read" in call:
                        client.booking(call["read"])
                    elif "batch" in call:
                        client.submit_batch(call["batch"])
                    else:
                        client.submit(call["submit"])
                except Failure as failure:
                    ends = f"{failure.problem['status']}{' stored' * failure.may_be_stored}"
                self.assertEqual((self.sent, ends), ([x["sent"] for x in self.exchanges], call.get("ends", "")), scenario["name"])
            self.assertEqual(client.session, scenario.get("ends", ""), scenario["name"])
