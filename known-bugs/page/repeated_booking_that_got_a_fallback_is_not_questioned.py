"""The question "That is booked already" misses the repeat of a booking that got its fallback.

Story:    a crew asks for T-1, which is taken, and gets T-2. It enters the same again.
Expected: the question that a repeat gets if the crew has T-1 itself.
Happens:  there is none, and the crew gets T-3 as well.
--control leaves T-1 free.
"""
from _page import Agency, slot, typed, verdict
from _phone import CONTROL, need, until

with Agency() as agency:
    if not CONTROL:
        agency.book("h7", slot("T-1", 6, 18))
    page = agency.page("e41", "book")
    for _ in range(2):
        page.view("book")
        page.enter("#booking", resource="T-1", **typed(6, 18), crew="e41")
        page.submit()
        need(until(lambda: page.question() or page.js("location.hash") == "#bookings"), "the form is still open")
    verdict(page.question(), f"the page asked nothing, and the crew has {agency.units_at(6)}")
