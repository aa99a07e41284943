#!/usr/bin/env python3
"""The TypeScript client's `resetSession` throws 400 if it has to pass over its first replica.

spec/libraries.md: "A client moves on when one fails", and "if the writes were lost with their laptop, call `resetSession`".

Story: a crew books at its laptop, while that has no link. The laptop's disk is lost with the write, and it starts again empty.
The program's URLs are the laptop and the office. It starts with its saved session, and calls `resetSession`. The empty laptop answers 503, as spec/sessions.md says.

Expected: the office resets the session, as it does for the Python client.
Got: Failure "400 retry: is not a parameter of this route".

The client takes any request with a body for a write, and so declares a retry when it moves on.

--control gives the client only the office's URL. Run it from a checkout's root, or set EMBERLINE_SRC. It needs npm.
"""
import json
import subprocess

from _clients2 import CONTROL, Site, need, require, verdict

PROGRAM = """
const client = new Client(JSON.parse(process.argv[2]));
await client.resetSession().then(() => client.resource("T-1")).then(() => console.log("reset"), (failure) => console.log(failure.message));
"""

with Site(laptops=1) as site:
    command, laptop = site.node(PROGRAM), site.with_role("laptop")[0]
    site.do("kill", site.server["name"])
    site.do("cut", "camp-1")
    status, _, session = site.call(laptop, "/v1/writes", {"book": {"needs": [need("T-1")]}})
    site.do("wipe", laptop["name"])
    site.do("start", laptop["name"])
    require(status == 200 and site.call(laptop, "/v1/session/reset?timeout=0s", {"": ""}, session)[0] == 503, "the laptop is not empty")
    urls = [site.office["url"]] if CONTROL else [laptop["url"], site.office["url"]]
    said = subprocess.run([*command, json.dumps({"urls": urls, "token": site.token, "session": session})], capture_output=True, text=True, timeout=100).stdout.strip()
    verdict([f"resetSession threw: {said}"] * (said != "reset"), "the session is reset")
