"""Cancelling the spare half of a double tells the crew that it has nothing.

Story:    G-1 has T-1 and T-2, and a dispatcher cancels T-2.
Expected: the crew's card doesn't deny that it keeps T-1.
Happens:  it says "You have nothing in its place", and offers Choose, which makes the double again.
--control cancels both, so that those words are true.
"""
from _page import Agency, verdict
from _phone import CONTROL

with Agency() as agency:
    kept, spare = agency.make_double()
    for booking in [spare, kept] if CONTROL else [spare]:
        agency.write("dispatch", {"cancel": {"booking": booking}})
    card = agency.page("e41", "bookings").shows("T-2", "#change-list")
    verdict(not (agency.held() and "You have nothing" in card), f"the crew has {agency.units_at(6)} for this request, and reads: {card}")
