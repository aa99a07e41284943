"""A crew that loses hours of a booking that it has replaced isn't told who has them.

Story:    in a cut-off camp, a crew books T-1 and replaces it from 12:00. At the office h7 has booked the morning of every tender. The link returns.
Expected: "It was booked first by h7."
Happens:  "What you first asked for was lost, but your change of it went through."
--control leaves out the Replace.
"""
from _page import Agency, slot, typed, verdict
from _phone import CONTROL, need

with Agency(camps=1) as agency:
    page = agency.page("e41", "book", agency.camp["url"])
    agency.do("cut", "camp-1")
    agency.book("h7", *(slot(f"T-{n}", 6, 10) for n in range(1, 5)))
    page.enter("#booking", resource="T-1", **typed(6, 18), crew="e41")
    page.submit()
    if not CONTROL:
        page.press("Replace", "#mine")
        page.enter("#needs", resource="T-2", **typed(12, 18))
        page.submit()
    agency.do("heal", "camp-1")
    agency.settle()
    need(not agency.units_at(6), "the morning was not lost")
    card = agency.page("e41", "bookings").shows("T-1", "#change-list")
    verdict("h7" in card, f"h7 has booked T-1 first, and the card says: {card}")
