"""A plan takes its second alternative, since the condition of the first is false."""

import json
import os

from emberline import Client
from emberline.models import Step

client = Client(os.environ["EMBERLINE_URLS"].split(","), os.environ["EMBERLINE_TOKEN"])


def book(id: str, resource: str) -> Step:
    return {"id": id, "book": {"needs": [{"resource": resource, "start": "2099-08-03T14:00:00Z", "end": "2099-08-03T18:00:00Z"}]}}


result = client.submit({"plan": [{"if": "stands('h:1')", "do": [book("a:1", "T-14")]}, {"do": [book("a:2", "T-15")]}]}, wait="committed")
print(result["outcome"], result["alternative"], result["steps"][0]["slots"][0]["resource"])
print(client.result("a:1")["cause"])
print("keep", json.dumps(next(client.log(result["commit"] - 1))["write"]["keep"]))
