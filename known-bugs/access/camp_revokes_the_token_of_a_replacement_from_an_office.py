#!/usr/bin/env python3
"""`revoke replica KEY` at a camp's server also revokes the token of the replacement that an office has enrolled.

Promises: `revoke replica` never hits a replacement. "Away from the server that enrolled a machine, a replacement may be unknown. So
there the command leaves, and says that it leaves, the tokens that are newer" (spec/machines.md, Revoking).

Story: hq enrols the laptop e41@ridge, which works at the camp and dies. hq enrols a replacement with `invite --replace`. On the road,
without a link, its crew books. At the camp's server an administrator revokes the dead laptop's key. The replacement arrives.

Expected: the booking commits, and the new laptop's token works.  With --control the same command is run at hq.
"""
from _access import *

hq = Machine("hq")
server = Machine("ridge-server", hq, "camp", "ridge")
hq.commit(unit("T-1"))
old = Machine("e41", hq, "laptop", "ridge")
need(until(lambda: any(k.get("key") == old.key for k in server.get("keys", hq.token)["keys"])), "the camp has met the old laptop")
old.kill()
time.sleep(3)

new = Machine("e41", hq, "laptop", "ridge", folder="e41-new", invite=["--replace"], start=False)
settings = open(new.home + "/emberline.toml").read()
with open(new.home + "/emberline.toml", "w") as file:  # on the road, it reaches nobody
    file.writelines(line for line in settings.splitlines(True) if not line.startswith("join"))
new.start("--join", f"{HOST}:{free_port()}")
status, shown = new.call("writes", book("T-1", 3000, 3060))
need(status == 200, shown)
new.stop()

where = hq if CONTROL else server
code, out, err = where.run("revoke", "replica", old.key, "--wait", "--token", hq.token)
print(out + err)
need(code == 0, "the revocation")
with open(new.home + "/emberline.toml", "w") as file:
    file.write(settings)
new.start()
need(until(lambda: hq.get("writes/" + shown["id"])["state"] == "committed", 60), "the booking commits")
result, status = hq.get("writes/" + shown["id"]), hq.call("bookings", token=new.token)[0]
if result["outcome"] != "booked" or status != 200:
    print(f"BUG: after the dead laptop's key was revoked at {where.name}, its replacement's booking is {result['outcome']} ({result.get('cause')}), and its token gets {status}")
    sys.exit(1)
