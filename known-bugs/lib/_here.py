"""What these scripts share, beside cases/lib."""
import csv, datetime, io, json, sys, time
from _clients import *

CONTROL = "--control" in sys.argv


def at_hour(user, hour):
    """Puts a user in a zone whose clocks now show this hour. Returns the local time."""
    while (now := datetime.datetime.now(datetime.UTC)).minute == 59:
        time.sleep(1)
    offset = (hour - now.hour + 12) % 24 - 12
    user.env["TZ"] = f"Etc/GMT{-offset:+}"
    return now + datetime.timedelta(hours=offset)


def hours(user, lab):
    """The rows of the export of hours, without totals."""
    return [r for r in csv.DictReader(io.StringIO(user.ok("export", "--format", "hours", at=lab.office))) if r["mark"] != "total"]


def get(lab, path):
    return lab.call(lab.office, "/v1/" + path)[1]
