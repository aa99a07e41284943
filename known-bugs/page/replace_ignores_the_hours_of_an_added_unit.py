"""Replace keeps the old unit for the hours of a row that was added with "Add another unit".

Story:    a crew has T-1 for 06:00-18:00. In Replace it enters T-2 for 10:00-12:00, and adds T-3 for 12:00-14:00.
Expected: the old unit is kept only "before and after those hours", as the form says.
Happens:  the crew has both T-1 and T-3 for 12:00-14:00. replacement() takes from a slot only the relief of its own row.
--control enters one relief for 10:00-14:00.
"""
from _page import Agency, slot, typed, verdict
from _phone import CONTROL, need

with Agency() as agency:
    agency.book("e41", slot("T-1", 6, 18))
    page = agency.page("e41", "bookings")
    page.press("Replace", "#mine")
    page.enter("#needs", resource="T-2", **typed(10, 14 if CONTROL else 12))
    if not CONTROL:
        page.press("Add another unit")
        page.enter("#needs > :last-child", resource="T-3", **typed(12, 14))
    said = page.submit()
    need(agency.units_at(10) == ["T-2"], said)
    verdict(len(agency.units_at(12)) == 1, f"the crew has {agency.units_at(12)} for 12:00-14:00")
