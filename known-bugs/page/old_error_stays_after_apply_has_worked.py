"""The error of a failed Apply stays on show after the next Apply has worked.

Story:    Apply fails, since its request gets no answer. The dispatcher presses it again, and it works.
Expected: only "Filled 2 requests".
Happens:  above that, a red card still says that no booking is known to be saved, and "Apply again".
--control lets the first Apply work.
"""
from _page import Agency, verdict
from _phone import CONTROL

with Agency() as agency:
    agency.leave_unfilled("R-1", "R-2")
    page = agency.page("dispatch", "unfilled")
    if not CONTROL:
        page.block("/v1/writes")
        page.press("Apply")
        page.shows("Apply again", "#trouble")
        page.block()
    page.press("Apply")
    done = page.shows("Filled 2 requests", "#done")
    verdict(not page.text("#trouble"), f"the page says both “{page.text('#trouble')}” and “{done}”")
