"""A divert takes more than its dialog showed.

Story:    "Who loses by this" says that a crew loses T-1 for 08:00-10:00. The crew amends its booking to T-1 and T-2 for 08:00-14:00. The dispatcher presses Divert.
Expected: the page asks again, or the divert is refused.
Happens:  the crew loses both units for six hours, and the page says "Saved". A divert names the booking, but not its version.
--control amends the booking before the dialog opens, so that it shows the whole loss.
"""
from _page import Agency, slot, typed, verdict
from _phone import CONTROL, need

with Agency() as agency:
    booking = agency.book("e41", slot("T-1", 8, 10))
    amend = {"amend": {"booking": booking, "needs": [slot("T-1", 8, 14), slot("T-2", 8, 14)]}}
    if CONTROL:
        agency.write("e41", amend)
    page = agency.page("dispatch", "book")
    page.enter("#booking", resource="T-1", **typed(8, 10), crew="h7")
    page.on("#booking [name=divert]", "it.click()")
    shown = page.submit()
    need("Who loses by this" in shown, shown)
    if not CONTROL:
        agency.write("e41", amend)
    page.press("Divert", "dialog")
    said = page.answer()
    verdict("T-2" in shown or "T-2" in agency.units_at(12), f"the crew has lost T-2 too. The dialog said “{shown}”, and then the page “{said}”")
