"""What the scripts in page/ share: a small cluster, its users' writes, and a browser that is worked by its fields and buttons."""
import contextlib
import copy
import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
from datetime import date, timedelta
from typing import Any, Self

from _phone import DAY, Phone, need, until
from lab import BIN, Lab, tender

Json = dict[str, Any]
NEXT_DAY = str(date.fromisoformat(DAY) + timedelta(days=1))


def verdict(right: object, fault: str) -> None:
    if not right:
        sys.exit(f"BUG: {fault}")
    print("OK")


def hours(start: int, end: int) -> Json:
    return {"start": f"{DAY}T{start:02}:00:00Z", "end": f"{DAY}T{end:02}:00:00Z"}


def slot(unit: str, start: int, end: int) -> Json:
    return {"resource": unit, **hours(start, end)}


def typed(start: int, end: int) -> dict[str, str]:
    """Returns some hours as the fields From and Until take them."""
    return {name: at[:16] for name, at in hours(start, end).items()}


class Page(Phone):
    """A browser whose every step waits until the page offers it."""

    def on(self, selector: str, action: str, label: str = "") -> None:
        """Runs an action on `it`, the first visible element that matches and whose text begins with the label."""
        found = f"[...document.querySelectorAll({json.dumps(selector)})].find((it) => it.checkVisibility() && it.textContent.startsWith({json.dumps(label)}))"
        done = until(lambda: self.js(f"((it) => {{ if (!it || it.ariaDisabled) return false; {action}; return true; }})({found})"))
        need(done, f"there is no {selector} {label}: {self.text()}")

    def press(self, label: str, within: str = "main") -> None:
        self.on(f"{within} button", "it.click()", label)

    def enter(self, within: str, **values: str) -> None:
        for name, value in values.items():
            self.on(f"{within} [name={name}]", f"it.value = {json.dumps(value)}; for (const kind of ['input', 'change']) it.dispatchEvent(new Event(kind, {{bubbles: true}}))")

    def unfold(self) -> None:
        self.js("document.querySelectorAll('details').forEach((it) => { it.open = true; })")

    def shows(self, words: str, within: str = "main") -> str:
        need(until(lambda: words in self.text(within)), f"{within} does not show “{words}”: {self.text()}")
        return self.text(within)

    def view(self, name: str) -> None:
        self.js(f"location.hash = '#{name}'")
        self.on(f"[data-view={name}]", "")

    def question(self) -> str:
        return self.text("dialog[open]")

    def answer(self) -> str:
        """Waits until the page asks something or says what has become of a write, and returns that."""
        def said() -> str:
            return " ".join(filter(None, map(self.text, ["dialog[open]", "#done", "#answers", "#trouble", "#booking-problem"])))
        need(until(said), f"the page says nothing: {self.text()}")
        return said()

    def submit(self) -> str:
        """Sends the booking form, and returns the answer."""
        self.js("document.querySelectorAll('#answers button').forEach((it) => it.click()); document.querySelector('#done').replaceChildren()")
        self.on("#send", "it.click()")
        return self.answer()

    def delay(self, path: str, stage: str = "Request") -> None:
        """Holds up the requests for a path, or at the stage "Response" their answers, as a slow link does."""
        self.send("Fetch.enable", patterns=[{"urlPattern": f"*{path}*", "requestStage": stage}])

    def block(self, *paths: str) -> None:
        """Makes the requests for these paths fail, and no others."""
        self.send("Network.enable")
        self.send("Network.setBlockedURLs", urls=[f"*{path}*" for path in paths])

    def another_tab(self) -> "Page":
        other = copy.copy(self)
        other.tab = {}
        other.tab = other.send("Target.attachToTarget", flatten=True, **other.send("Target.createTarget", url="about:blank", newWindow=True))
        other.send("Emulation.setTimezoneOverride", timezoneId="UTC")
        return other


class Agency(Lab):
    """One voter, perhaps a camp, and the tenders T-1 to T-4 a kilometre apart. The user `dispatch` is a dispatcher, and any other a crew."""

    def __init__(self, camps: int = 0) -> None:
        super().__init__("--voters", "1", "--camps", str(camps), "--laptops", "0", "--link", "lan")
        self.office, self.camp = self.with_role("voter")[0], self.replicas[-1]
        self.tokens: dict[str, str] = {"admin": self.token}
        self.browsers = contextlib.ExitStack()

    def __enter__(self) -> Self:
        for source in "identities/" + self.office["name"], "authority":
            shutil.copytree(os.path.join(self.folder.name, source), os.path.join(self.folder.name, "issuer"), dirs_exist_ok=True)
        for n in range(1, 5):
            self.write("admin", tender(f"T-{n}", 44 + n / 100))
        self.settle()
        return self

    def __exit__(self, *_: object) -> None:
        self.browsers.close()
        super().__exit__()

    def token_of(self, user: str) -> str:
        if user not in self.tokens:
            self.tokens[user] = subprocess.run([os.path.join(BIN, "emberline"), "token", user, "--rights", "dispatcher" if user == "dispatch" else "crew",
                                                "--identity", "issuer", "--home", "issuing"], cwd=self.folder.name, capture_output=True, text=True, check=True).stdout.strip()
        return self.tokens[user]

    def write(self, user: str, write: Json, refused: bool = False) -> Json:
        """Commits a write at the office."""
        caller = copy.copy(self)
        caller.token = self.token_of(user)
        result: Json = caller.commit(self.office, {"id": f"{user}-tablet:{time.time_ns() // 1000}", **write})
        need((result["outcome"] == "rejected") == refused, f"{write} got {result}")
        return result

    def book(self, user: str, *needs: Json, refused: bool = False, **labels: str) -> str:
        """Returns the booking's id."""
        return str(self.write(user, {"book": {"needs": needs, "keep": True, "crew": user, **labels}}, refused)["id"])

    def leave_unfilled(self, *requests: str, **labels: str) -> list[str]:
        """Has e41 refused T-1 for 06:00-18:00 under each of these numbers."""
        self.book("h7", slot("T-1", 0, 23))
        return [self.book("e41", slot("T-1", 6, 18), refused=True, request=request, **labels) for request in requests]

    def make_double(self) -> list[str]:
        """Gives e41's request G-1 both T-1 and T-2, under two names for its incident."""
        return [self.book("e41", slot("T-1", 6, 18), request="G-1", incident="India"),
                self.book("dispatch", slot("T-2", 6, 18), request="G-1", incident="India Fire", crew="e41", **{"for": "e41"})]

    def held(self, owner: str = "e41", **labels: str) -> list[tuple[str, str, str]]:
        """Returns the unit, start and end of each slot that an owner has at the office."""
        bookings = self.call(self.office, "/v1/bookings")[1]["bookings"]
        return sorted((s["resource"], s["start"], s["end"]) for b in bookings
                      if b["owner"] == owner and b["status"] == "active" and labels.items() <= b.items() for s in b["slots"])

    def units_at(self, hour: int, owner: str = "e41") -> list[str]:
        return [unit for unit, start, end in self.held(owner) if start <= f"{DAY}T{hour:02}:30:00Z" < end]

    def unfilled(self) -> list[Json]:
        return list(self.call(self.office, "/v1/unfilled")[1]["requests"])

    def page(self, user: str, view: str, url: str = "") -> Page:
        """Opens a view in a new browser, at the office unless another address is given."""
        page = self.browsers.enter_context(Page(self.browsers.enter_context(tempfile.TemporaryDirectory(ignore_cleanup_errors=True))))
        page.open(url or self.office["url"], self.token_of(user))
        need(until(page.knows_the_fleet), "the page does not open")
        page.view(view)
        return page
