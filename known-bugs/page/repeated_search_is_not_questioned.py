"""The question "That is booked already" misses the repeat of a search.

Story:    a crew's replica is out of reach. It books "any tender", and then the same again. The replica comes back.
Expected: the question that the repeat of a named unit gets.
Happens:  there is none, and the crew gets two tenders.
--control names T-1 both times.
"""
from _page import Agency, typed, verdict
from _phone import CONTROL, Gateway, need, until

WANTED = {"resource": "T-1"} if CONTROL else {"kind": "tender", "place": "T-1"}
with Agency() as agency:
    gateway = Gateway(agency.office["url"])
    page = agency.page("e41", "book", gateway.url)
    gateway.switch("down")
    for _ in range(2):
        page.view("book")
        page.enter("#booking", **WANTED, **typed(6, 18), crew="e41")
        page.submit()
        need(until(lambda: page.question() or page.js("location.hash") == "#bookings"), "the form is still open")
    gateway.switch("up")
    need(until(lambda: page.question() or len(agency.held()) == 2), "the bookings were not sent")
    verdict(page.question(), f"the page asked nothing, and the crew has {agency.units_at(6)}")
