"""Choose for a part of a lost booking drops the other hours.

Story:    a crew's T-1 for 08:00-20:00 is diverted. On the card it presses Choose, and books T-2 for 08:00-12:00.
Expected: the other eight hours are asked about, or stay on a card or under Unfilled.
Happens:  the card and the request are closed, and nothing mentions those hours.
--control books T-2 for all twelve hours.
"""
from _page import Agency, slot, typed, verdict
from _phone import CONTROL, need, until

with Agency() as agency:
    booking = agency.book("e41", slot("T-1", 8, 20))
    agency.write("dispatch", {"book": {"needs": [slot("T-1", 8, 20)], "divert": [booking]}})
    page = agency.page("e41", "bookings")
    page.press("Choose", "#change-list")
    page.enter("#needs", resource="T-2", **typed(8, 20 if CONTROL else 12))
    said = page.submit()
    need(page.question() or agency.units_at(8) == ["T-2"], said)
    until(lambda: not page.text("#change-list"), 5)
    mentioned = "20:00" in said + page.text("#change-list")
    verdict(agency.units_at(19) or agency.unfilled() or page.question() or mentioned, f"12:00-20:00 has no unit, no card and no request, and the page says: {said}")
