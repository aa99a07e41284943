"""Replace also swaps a unit's healthy slot, if another slot of that unit has an outage.

Story:    a booking has T-1 for 06:00-10:00, T-2 for 10:00-12:00 and T-1 for 12:00-18:00. T-1 goes out of service for 15:00-16:00.
          A dispatcher presses Replace on the afternoon's card, and sends the form as it is.
Expected: the morning stays on T-1.
Happens:  it gets another unit. chosen() in replace.js goes by the unit's name, and not by the slot.
--control has T-4 for the morning.
"""
from _page import Agency, slot, verdict
from _phone import CONTROL, need

MORNING = "T-4" if CONTROL else "T-1"
with Agency() as agency:
    agency.book("e41", slot(MORNING, 6, 10), slot("T-2", 10, 12), slot("T-1", 12, 18))
    agency.write("dispatch", {"out_of_service": slot("T-1", 15, 16)})
    page = agency.page("dispatch", "unseen")
    page.press("Replace", "#still-broken")
    said = page.submit()
    need(agency.units_at(15) != ["T-1"], said)
    verdict(agency.units_at(6) == [MORNING], f"no outage touches the morning, but it has gone from {MORNING} to {agency.units_at(6)}")
