"""Shifts that are booked with "Days in a row" drop their warnings.

Story:    tenders may work 8 hours in 24. A dispatcher overrides that for shifts of 10 hours on three days.
Expected: the page warns of the limit, as it does for one booking.
Happens:  it says only "Of 3 shifts: 3 booked."
--control books one day.
"""
from _page import Agency, typed, verdict
from _phone import CONTROL, need, until

with Agency() as agency:
    agency.write("admin", {"put_limit": {"id": "duty-day", "kind": "tender", "hours": 8, "in_hours": 24}})
    page = agency.page("dispatch", "book")
    page.unfold()
    page.enter("#booking", resource="T-1", **typed(6, 16), crew="e41", days="1" if CONTROL else "3", override="structures at risk")
    page.submit()
    need(agency.call(agency.office, "/v1/warnings")[1]["warnings"], "the shifts have no warning")
    verdict(until(lambda: "duty-day" in page.answer(), 3), f"the shifts pass a duty limit, and the page says: {page.answer()}")
