"""Apply books a request that was withdrawn since the preview.

Story:    a dispatcher has Unfilled open. A crew withdraws R-1, and she presses Apply before her list is read again.
Expected: only the other requests are filled.
Happens:  R-1 gets a unit too. An offer's book has no condition that the need still stands.
--control withdraws R-1 before she opens the list.
"""
from _page import Agency, verdict
from _phone import CONTROL

with Agency() as agency:
    first, *_ = agency.leave_unfilled("R-1", "R-2", "R-3")
    if CONTROL:
        agency.write("e41", {"cancel": {"booking": first}})
    page = agency.page("dispatch", "unfilled")
    page.shows("Apply: fill")
    page.delay("/v1/offers")
    if not CONTROL:
        agency.write("e41", {"cancel": {"booking": first}})
    page.press("Apply")
    said = page.answer()
    verdict(not agency.held(request="R-1"), f"the withdrawn request has {agency.held(request='R-1')}, and the page says: {said}")
