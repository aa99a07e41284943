#!/usr/bin/env python3
"""A laptop is shut. Later its server is off for 30 s. The link never fails. --control keeps the laptop on."""
import atexit, json, os, random, shutil, signal, subprocess, sys, tempfile, time, urllib.request
from collections.abc import Callable
from typing import Any

PROGRAM, CONTROL = os.environ["EMBERLINE_BIN"] + "/emberline", "--control" in sys.argv
HOST, DIR = "127.%d.%d.%d" % tuple(random.sample(range(2, 255), 3)), tempfile.mkdtemp()
PORTS = {n: 25000 + 2 * i for i, n in enumerate(["hq", "server", "laptop", "spare", "other", "hq2", "hq3"])}
DAY = time.strftime("%Y-%m-%d", time.gmtime(time.time() + 2 * 86400))
HOURS = {"start": DAY + "T08:00:00Z", "end": DAY + "T12:00:00Z"}
running: dict[str, subprocess.Popen[bytes]] = {}
signal.signal(signal.SIGTERM, lambda *_: sys.exit(143))


@atexit.register
def clean() -> None:
    kill(*running)
    shutil.rmtree(DIR)


def need(holds: object, what: object) -> None:
    if not holds:
        print("set-up failed:", what)
        sys.exit(2)


def until(holds: Callable[[], object], seconds: int = 40) -> bool:
    for _ in range(seconds * 5):
        try:
            if holds():
                return True
        except (OSError, KeyError):
            pass
        time.sleep(0.2)
    return False


def cli(name: str, *args: str, program: str = PROGRAM) -> str:
    if args[0] in ("init", "join"):
        args += ("--api", f"{HOST}:{PORTS[name]}", "--listen", f"{HOST}:{PORTS[name] + 1}")
    done = subprocess.run([program, *args, "--home", f"{DIR}/{name}"], capture_output=True, text=True, timeout=90)
    need(done.returncode == 0, done.stderr)
    return done.stdout


def call(name: str, path: str, body: object = None) -> Any:
    headers = {"Authorization": "Bearer " + open(DIR + "/hq/token").read().strip()}
    request = urllib.request.Request(f"http://{HOST}:{PORTS[name]}/v1/{path}", json.dumps(body).encode() if body else None, headers)
    return json.load(urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=60))


def start(name: str) -> None:
    running[name] = subprocess.Popen([PROGRAM, "serve", "--home", f"{DIR}/{name}"], stderr=subprocess.DEVNULL, stdout=subprocess.DEVNULL)
    need(until(lambda: call(name, "status")), name + " did not start")


def kill(*names: str) -> None:
    for name in names:
        running[name].kill()
        running.pop(name).wait()


def enrol(name: str, role: str) -> None:
    cli(name, "join", cli("hq", "invite", name, "--role", role, "--site", "ridge").split()[0])
    start(name)
    need(until(lambda: call(name, "status")["ready"]), name + " is not ready")


def book(name: str, query: str = "") -> Any:
    return call(name, "writes" + query, {"id": name + ".by=admin:1", "book": {"crew": "E41", "keep": True, "needs": [{"resource": "T-1", **HOURS}]}})


def in_force() -> bool:
    return bool(call("hq", "holds")["holds"][0]["in_force"])


def set_up(founder: str = PROGRAM) -> None:
    cli("hq", "init", "--name", "hq", "--site", "office", program=founder)
    start("hq")
    enrol("server", "camp")
    enrol("laptop", "laptop")
    call("hq", "writes?wait=committed", {"put_resource": {"id": "T-1", "kind": "tender", "lat": 44, "lon": -121}})
    call("hq", "writes?wait=committed", {"put_hold": {"id": "ridge", "site": "ridge", "resources": ["T-1"], "when": "cut_off", **HOURS}})
    time.sleep(5)


def attempt(name: str, *args: str) -> tuple[int, str]:
    done = subprocess.run([PROGRAM, *args, "--home", f"{DIR}/{name}"], capture_output=True, text=True, timeout=100, env={**os.environ, "EMBERLINE_TOKEN": open(DIR + "/hq/token").read().strip()} if args[0]=="backup" else None)
    return done.returncode, (done.stdout + done.stderr).strip()


set_up()
time.sleep(8)
if not CONTROL:
    kill("laptop")
time.sleep(45)
kill("server")
need(until(in_force, 70), "not in force")
start("server")
if not until(lambda: not in_force(), 40):
    print("FAULT: the hold waits for a laptop that was gone before it came into force; the office's booking is", book("hq", "?wait=committed")["outcome"])
    sys.exit(1)
