"""Two dispatchers can each cancel half of a double, and the request vanishes.

Story:    G-1 has T-1 and T-2. One dispatcher opens "Cancel booking" for T-1, another cancels T-2, and the first confirms.
Expected: a refusal or a further question, or at least a listed request.
Happens:  both cancels are saved. The crew has no unit, and Unfilled is empty.
--control leaves out the other dispatcher's cancel.
"""
from _page import Agency, verdict
from _phone import CONTROL

with Agency() as agency:
    one, other = agency.make_double()
    page = agency.page("dispatch", "unfilled")
    page.on(f'#doubles [data-key="{one} spare"]', "it.click()")
    page.shows("T-1", "dialog[open]")
    if not CONTROL:
        agency.write("admin", {"cancel": {"booking": other}})
    page.press("Yes, cancel it", "dialog")
    said = page.answer()
    verdict(agency.held() or agency.unfilled(), f"G-1 has no unit and is not listed, and the page says: {said}")
