"""Real replicas whose links can be cut, and whose clocks can be set."""
import collections, contextlib, http.client, json, os, random, select, shutil, signal, socket, subprocess, sys, tempfile, threading, time, traceback

PROGRAM = os.path.join(os.environ["EMBERLINE_BIN"], "emberline")
HOST = "127.%d.%d.%d" % tuple(random.randint(2, 254) for _ in range(3))  # a loopback address of this run's own
CONTROL, BEGAN = "--control" in sys.argv, time.monotonic()
signal.signal(signal.SIGTERM, lambda *_: sys.exit(143))
sys.excepthook = lambda *error: (traceback.print_exception(*error), os._exit(2))  # 1 is for the fault alone


def say(*words):
    print("%6.1f" % (time.monotonic() - BEGAN), *words, flush=True)


def need(holds, what):
    if not holds:
        say("set-up failed:", what)
        sys.exit(2)


def verdict(fault, otherwise=""):
    say("FAULT: " + fault if fault else "OK " + otherwise)
    sys.exit(1 if fault else 0)


def until(holds, seconds=40):
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        with contextlib.suppress(OSError, KeyError):
            if holds():
                return True
        time.sleep(0.05)
    return False


def free_port(given=set()):
    for _ in range(1000):
        with contextlib.suppress(OSError), socket.create_server((HOST, port := random.randrange(10000, 32000))):
            if port not in given:
                given.add(port)
                return port


class Machine:
    """One home folder and its replica. Its links to other sites pass a SOCKS proxy of the fleet's."""

    def __init__(self, fleet, name, site):
        self.fleet, self.name, self.site, self.process = fleet, name, site, None
        self.home, self.api, self.peer = os.path.join(fleet.dir, name), free_port(), free_port()
        self.dialed_at = self.peer  # the port under which the others know it
        self.addresses = ["--api", f"{HOST}:{self.api}", "--listen", f"{HOST}:{self.peer}"]
        self.door = socket.create_server((HOST, free_port()))
        threading.Thread(target=fleet.proxy, args=(self,), daemon=True).start()
        fleet.machines.append(self)

    def run(self, *args, check=True, admin=False):
        env = {k: v for k, v in os.environ.items() if not k.startswith("EMBERLINE_")} | {"EMBERLINE_HOME": self.home, "TZ": "UTC"}
        done = subprocess.run([PROGRAM, *map(str, args), *(["--token", self.fleet.token] if admin else [])], env=env, cwd=self.fleet.dir,
                              stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=150)
        done.said = (done.stdout + done.stderr).strip()
        need(not check or done.returncode == 0, f"{self.name}$ emberline {args[0]}: {done.said}")
        return done

    def start(self, *flags, check=True):
        with open(self.home + ".log", "a") as log:
            self.process = subprocess.Popen([PROGRAM, "serve", "--home", self.home, "--proxy", "%s:%d" % self.door.getsockname(), "--tcp-only", *flags],
                                            stdout=log, stderr=log, env=os.environ | {"GOMAXPROCS": "2"})
        if not until(lambda: self.process.poll() is not None or self.call("/v1/status")[0] == 200) or self.process.poll() is not None:
            need(not check, f"{self.name} did not start: {self.log()[-600:]}")
            return self.stop(signal.SIGKILL)
        return self

    def stop(self, how=signal.SIGTERM):
        if self.process:
            self.process.send_signal(how)
            self.process.wait(60)
            self.process = None

    def log(self):
        return open(self.home + ".log").read()

    def call(self, path, body=None, token=None, session=None, method=None):
        """Returns the status, the answer and the session token."""
        with contextlib.closing(http.client.HTTPConnection(HOST, self.api, timeout=100)) as link:
            link.request(method or ("POST" if body else "GET"), path, body and json.dumps(body),
                         {"Authorization": "Bearer " + (token or self.fleet.token), **({"Emberline-Session": session} if session else {})})
            answer = link.getresponse()
            data = answer.read()
        return answer.status, json.loads(data) if data[:1] == b"{" else {}, answer.headers["Emberline-Session"]

    def status(self):
        return self.call("/v1/status")[1]

    def result(self, id, token=None):
        return self.call(f"/v1/writes/{id}?timeout=1s", token=token)[1]

    def write(self, write, wait=0, token=None):
        return self.call("/v1/writes" + (f"?wait=committed&timeout={wait}s" if wait else ""), write, token)[1]

    def commit(self, write, token=None):
        need(final(result := self.write(write, 40, token)), f"not committed at {self.name}: {result}")
        return result

    def back_up(self):
        """What operations.md asks for: a backup, and a copy of the identity."""
        self.run("backup", self.home + ".backup", admin=True)
        shutil.copytree(self.home + "/identity", self.home + ".identity")

    def restored(self, join=(), in_place=False):
        """A new machine made from those, as under "Lost majority". It is not started."""
        m = self if in_place else Machine(self.fleet, self.name + "-new", self.site)
        shutil.rmtree(m.home, ignore_errors=True)
        shutil.copytree(self.home + ".identity", m.home + "/identity")
        m.settings(join)
        m.run("restore", self.home + ".backup")
        return m

    def settings(self, join=()):
        with open(self.home + "/emberline.toml", "w") as file:
            file.write(f'site = "{self.site}"\napi = "{HOST}:{self.api}"\nlisten = "{HOST}:{self.peer}"\nadvertise = "{HOST}:{self.dialed_at}"\n'
                       + f'join = {json.dumps([f"{HOST}:{m.dialed_at}" for m in join])}\n' * bool(join))


class Fleet:
    def __init__(self):
        self.dir, self.machines, self.token = tempfile.mkdtemp(prefix="emberline-"), [], ""
        self.cuts, self.rates, self.delays = set(), {}, {}  # by (from, to); a rate is in bytes a second

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for m in self.machines:
            m.stop(signal.SIGKILL)
        if os.environ.get("KEEP_LOGS"):
            shutil.copytree(self.dir, os.environ["KEEP_LOGS"], dirs_exist_ok=True, ignore=lambda _, names: [n for n in names if not n.endswith(".log")])
        shutil.rmtree(self.dir)

    def voters(self, **sites):
        """Makes and starts voters, given as name=site. The first is the authority."""
        (name, site), *others = sites.items()
        first = Machine(self, name, site)
        first.run("init", "--name", name, "--site", site, *first.addresses)
        self.token = open(first.home + "/token").read().strip()
        made = [first.start()] + [self.enrol(first, name, "voter", site) for name, site in others]
        seated = lambda s: s["primary"] and sum(v["standing"] in ("voter", "primary") and not v.get("absent") for v in s["voters"]) == len(made)
        need(until(lambda: all(seated(m.status()) for m in made), 60), "the voters are not seated")
        return made

    def enrol(self, by, name, role=None, site=None):
        m = Machine(self, name, site or by.site)
        m.run("join", by.run("invite", name, *(["--role", role, "--site", site] if role else [])).stdout.split()[0], *m.addresses)
        return m.start()

    def settle(self, among=None):
        def settled():
            states = [m.status() for m in among or self.machines if m.process]
            return len({(s["commit"], s["digest"]) for s in states}) == 1 and all(s["tentative"] == 0 and s["ready"] for s in states)
        need(until(settled, 60), "not settled")

    def cut(self, these, those=None):
        those = those or [m for m in self.machines if m not in these]
        self.cuts |= {pair for a in these for b in those for pair in ((a, b), (b, a))}

    def heal(self):
        self.cuts = set()

    def proxy(self, source):
        def pump(a, b, pair):
            flying, ended = collections.deque(), False  # (when it is due, data)
            with contextlib.suppress(OSError, ValueError):
                while pair not in self.cuts and (flying or not ended):
                    wait = max(flying[0][0] - time.monotonic(), 0) if flying else 0.05
                    if select.select([] if ended else [a], [], [], min(wait, 0.05))[0]:
                        rate = self.rates.get(pair)
                        data = a.recv(2048 if rate else 65536)
                        time.sleep(len(data) / rate if rate else 0)
                        flying.append((time.monotonic() + self.delays.get(pair, 0), data))
                        ended = not data
                    while flying and flying[0][0] <= time.monotonic() and pair not in self.cuts:
                        b.sendall(flying.popleft()[1])
            for s in a, b:
                with contextlib.suppress(OSError):
                    s.shutdown(socket.SHUT_RDWR)

        def serve(near):
            with contextlib.suppress(OSError, StopIteration, IndexError), near:
                near.recv(near.recv(2)[1])
                near.sendall(b"\5\0")
                port = int.from_bytes(near.recv(10, socket.MSG_WAITALL)[8:], "big")
                target = next(m for m in self.machines if m.dialed_at == port and (source, m) not in self.cuts)  # nothing else can be reached
                time.sleep(2 * self.delays.get((source, target), 0))
                with socket.create_connection((HOST, target.peer)) as far:
                    near.sendall(b"\5\0\0\1" + bytes(6))
                    for s in near, far:
                        s.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                    back = threading.Thread(target=pump, args=(far, near, (target, source)), daemon=True)
                    back.start()
                    pump(near, far, (source, target))
                    back.join()
        while True:
            threading.Thread(target=serve, args=(source.door.accept()[0],), daemon=True).start()


def tender(name):
    return {"put_resource": {"id": name, "kind": "tender", "lat": 44, "lon": -121}}


def slot(resource, day=2, **more):
    """Four hours of a day, counted from today."""
    start = (int(time.time()) // 86400 + day) * 86400 + 8 * 3600
    return {"resource": resource, **{k: time.strftime("%Y-%m-%dT%H:%M:00Z", time.gmtime(t)) for k, t in (("start", start), ("end", start + 4 * 3600))}, **more}


def book(id, need, **more):
    return {"id": id, "book": {"needs": [need], "crew": "Engine 41", **more}}


def final(result, outcome=None):
    return result.get("state") == "committed" and outcome in (None, result["outcome"])


def brief(result):
    shown = {k: result[k] for k in ("id", "state", "commit", "outcome", "cause", "covered_by", "breach", "denied", "error") if k in result}
    return json.dumps(shown | ({"slots": [s["resource"] + " " + s["start"] for s in result["slots"]]} if result.get("slots") else {}))


import csv, io
T0 = time.time() // 60 * 60
clock = lambda h: time.strftime("%Y-%m-%dT%H:%M:00Z", time.gmtime(T0 + h * 3600))
shift = lambda r, a, b, *others: {"resource": r, "start": clock(a), "end": clock(b), "else": [{"resource": o} for o in others]}


def rel(t):
    import calendar
    return round((calendar.timegm(time.strptime(t[:19], "%Y-%m-%dT%H:%M:%S")) - T0) / 3600, 1)


_start = Machine.start
Machine.start = lambda m, *f, **k: _start(m, "--lab", *f, **k)


def passes(machines, hours):
    """Moves these machines' clocks on together."""
    for m in machines:
        need(not m.process or m.call("/lab/clock", {"offset_ms": int(hours * 3600000)}, method="PUT")[0] == 200, "the clock can't be set")
    time.sleep(4)


def hours(m, *flags):
    rows = csv.DictReader(io.StringIO(m.run("export", "--format", "hours", *flags, admin=True).stdout.lstrip("\ufeff")))
    return [(r["booking"], r["incident"], r["crew"], r["owner"], r["resource"], rel(r["start"]), rel(r["end"]), r["mark"]) for r in rows if r["mark"] != "total"]


def office_and_camp(fleet, units=4, laptops=1):
    hq, = fleet.voters(hq="office")
    fleet.enrol(hq, "other", "camp", "valley")
    post = fleet.enrol(hq, "post", "camp", "ridge")
    made = [fleet.enrol(post, f"lap{i}") for i in range(laptops)]
    for i in range(units):
        hq.commit(tender(f"T-{i}"))
    fleet.settle()
    time.sleep(2)
    return hq, post, *made
