"""A booking's history says "It did not work" of a Replace that has worked.

Story:    in a cut-off camp, a crew books T-1 and replaces it from 12:00. The link returns, and both writes stand.
Expected: the history shows two writes that have worked.
Happens:  the Replace was sent as a plan, and each alternative that wasn't needed is shown as a failure.
--control leaves the link up, so that the booking is final before it is replaced.
"""
from _page import Agency, typed, verdict
from _phone import CONTROL, need

with Agency(camps=1) as agency:
    page = agency.page("e41", "book", agency.camp["url"])
    if not CONTROL:
        agency.do("cut", "camp-1")
    page.enter("#booking", resource="T-1", **typed(6, 18), crew="e41")
    page.submit()
    page.shows("Final" if CONTROL else "Tentative", "#mine")
    page.press("Replace", "#mine")
    page.enter("#needs", resource="T-2", **typed(12, 18))
    said = page.submit()
    agency.do("heal", "camp-1")
    agency.settle()
    need(agency.units_at(6) + agency.units_at(12) == ["T-1", "T-2"], said)
    page = agency.page("dispatch", "handover")
    page.press("History", "#handover-list")
    history = page.shows("T-2", "dialog[open]")
    verdict("did not work" not in history, f"both writes have worked, and the history says: {history}")
