"""Apply books a request's old hours, and its new need leaves the list.

Story:    the preview has R-1 for 06:00-18:00. The crew asks again for 12:00-23:00 and is refused. The dispatcher presses Apply before her list is read again.
Expected: the new hours are filled, or the request stays listed.
Happens:  R-1 gets a unit for 06:00-18:00, and nothing shows that the crew lacks the evening.
--control has the crew ask again before she opens the list.
"""
from _page import Agency, slot, verdict
from _phone import CONTROL

with Agency() as agency:
    agency.leave_unfilled("R-1", "R-2")
    if CONTROL:
        agency.book("e41", slot("T-1", 12, 23), refused=True, request="R-1")
    page = agency.page("dispatch", "unfilled")
    page.shows("Apply: fill 2")
    page.delay("/v1/offers")
    if not CONTROL:
        agency.book("e41", slot("T-1", 12, 23), refused=True, request="R-1")
    page.press("Apply")
    page.answer()
    listed = any(row["request"] == "R-1" for row in agency.unfilled())
    verdict(listed or agency.units_at(22), f"R-1 needs 12:00-23:00, has {agency.held(request='R-1')}, and is not listed")
