#!/usr/bin/env python3
"""One home exports two calendars, which differ in --during. They share one record of earlier exports.
A booking moves out of the short one's window. The long one is exported first, and the short one is then never told.

spec/cli.md, Exporting. With --control only the short calendar is exported."""
import re
import sys

sys.dont_write_bytecode = True
from _clients2 import CONTROL, Site, User, hour, require


def window(start: int, end: int) -> str:
    return f"{hour(start)}/{hour(end)}"


def merge(calendar: dict[str, tuple[str, str]], text: str) -> None:
    """Imports as calendar programs do: by UID, and keeping the events that the file lacks."""
    for event in re.sub(r"\r?\n ", "", text).split("BEGIN:VEVENT")[1:]:
        fields = dict(line.split(":", 1) for line in event.splitlines() if ":" in line)
        calendar[fields["UID"]] = fields["DTSTART"], fields["STATUS"]


def main() -> str:
    with Site() as site:
        user, short = User(site, site.dispatcher), dict[str, tuple[str, str]]()

        def export_both() -> None:
            if not CONTROL:
                user.run("export", "--format", "ics", at=site.office)
            merge(short, user.run("export", "--format", "ics", "--during", "now+48h", at=site.office).stdout)

        booking = user.run("book", "T-1", window(24, 28), "--wait", at=site.office).stdout.split()[0]
        export_both()
        first = dict(short)
        require(len(first) == 1, "the short calendar lacks the booking")
        user.run("amend", booking, "T-1", window(120, 124), "--wait", at=site.office)
        export_both()
        export_both()
        return f"the booking has moved by four days, and the short calendar still has {list(short.values())}" if short == first else ""


if __name__ == "__main__":
    bug = main()
    print(f"BUG: {bug}" if bug else "OK")
    sys.exit(1 if bug else 0)
