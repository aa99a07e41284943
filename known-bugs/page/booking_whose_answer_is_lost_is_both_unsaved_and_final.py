"""A booking whose answer is lost has two cards, "Not saved yet" and "Final".

Story:    a crew's write reaches the replica, but its answer is held up. The crew looks at its bookings.
Expected: one card.
Happens:  two, each with "Cancel booking", until an answer comes.
--control lets the answer through.
"""
from _page import Agency, typed, verdict
from _phone import CONTROL, need, until

with Agency() as agency:
    page = agency.page("e41", "book")
    if not CONTROL:
        page.delay("/v1/writes", "Response")
    page.enter("#booking", resource="T-1", **typed(6, 18), crew="e41")
    page.on("#send", "it.click()")
    need(until(agency.held), "the write did not arrive")
    page.view("bookings")
    card = page.shows("Final", "#mine")
    verdict(until(lambda: not page.text("#waiting"), 5), f"one booking is shown as “{page.text('#waiting')}” and as “{card}”")
