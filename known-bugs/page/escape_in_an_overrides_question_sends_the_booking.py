"""Escape in the question "Is this in its place?" sends the booking.

Story:    a dispatcher is refused for a duty limit, gives a reason to override it, presses Book, and then presses Escape in the question.
Expected: she is back at the form, and nothing is sent.
Happens:  Escape counts as "No, I need both". The override is booked, and the refused request stays listed for a second unit.
--control answers "Yes, in its place", which must book one unit and leave no request.
"""
from _page import Agency, typed, verdict
from _phone import CONTROL, need, until

with Agency() as agency:
    agency.write("admin", {"put_limit": {"id": "day", "kind": "tender", "hours": 8, "in_hours": 24}})
    page = agency.page("dispatch", "book")
    page.enter("#booking", resource="T-1", **typed(6, 18), crew="e41")
    need("did not work" in page.submit(), "the limit did not bind")
    page.enter("#booking", override="structures at risk")
    need("Is this in its place?" in page.submit(), "the page did not ask")
    if CONTROL:
        page.press("Yes, in its place", "dialog")
    else:
        page.send("Input.dispatchKeyEvent", type="keyDown", key="Escape", code="Escape", windowsVirtualKeyCode=27)
    need(until(lambda: not page.question() and page.js("!document.querySelector('#send').ariaDisabled")), "the form is still busy")
    held, listed = agency.held("dispatch"), len(agency.unfilled())
    verdict((len(held), listed) == ((1, 0) if CONTROL else (0, 1)), f"the answer has booked {held}, and {listed} request is still listed")
