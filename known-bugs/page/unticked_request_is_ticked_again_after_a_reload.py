"""A row of Unfilled that was unticked is ticked again after a reload, so Apply fills it.

Story:    a dispatcher unticks R-1, reloads the page, and presses Apply.
Expected: R-1 is left out.
Happens:  it gets a unit. The page also forgets the tick if a unit that she chooses for the row is refused.
--control leaves out the reload.
"""
from _page import Agency, verdict
from _phone import CONTROL, need, until

with Agency() as agency:
    first, *_ = agency.leave_unfilled("R-1", "R-2", "R-3")
    page = agency.page("dispatch", "unfilled")
    page.on(f'[data-key="{first} tick"]', "it.click()")
    page.shows("Apply: fill 2")
    if not CONTROL:
        page.js("window.old = true; location.reload()")
        need(until(lambda: page.js("!window.old")), "the page did not reload")
    page.press("Apply")
    page.answer()
    verdict(not agency.held(request="R-1"), f"the unticked request has {agency.held(request='R-1')}")
