"""Editing From moves Until and never moves it back, so a relief is booked for a day too long.

Story:    a crew has T-1 from 18:00 until 06:00. In Replace it sets From's date to the next day, and then its time to 02:00.
Expected: a relief for 02:00-06:00.
Happens:  the relief lasts until 06:00 on the day after, with no question. setWindow shifts Until for each value that From passes through.
--control sets the time first, and then the date.
"""
from _page import NEXT_DAY, Agency, verdict
from _phone import CONTROL, DAY, need

END = f"{NEXT_DAY}T06:00:00Z"
with Agency() as agency:
    agency.book("e41", {"resource": "T-1", "start": f"{DAY}T18:00:00Z", "end": END})
    page = agency.page("e41", "bookings")
    page.press("Replace", "#mine")
    page.enter("#needs", start=f"{DAY}T02:00" if CONTROL else f"{NEXT_DAY}T18:00")
    page.enter("#needs", start=f"{NEXT_DAY}T02:00")
    said = page.submit()
    need(page.question() or len(agency.held()) == 2, said)
    verdict(all(end <= END for _, _, end in agency.held()), f"the booking was to end at {END}, and has {agency.held()}")
