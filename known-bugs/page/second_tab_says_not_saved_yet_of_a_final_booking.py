"""One of two tabs goes on saying "Not saved yet" of a final booking.

Story:    a crew's replica is out of reach. It books "any tender", and opens a second tab. The replica comes back.
Expected: both tabs say that it is saved, or drop the notice.
Happens:  the tab that didn't send it keeps the notice. correctUnsaved compares sentences, and the other tab's names the unit.
--control names T-1.
"""
from _page import Agency, typed, verdict
from _phone import CONTROL, Gateway, need, until

WANTED = {"resource": "T-1"} if CONTROL else {"kind": "tender", "place": "T-1"}
with Agency() as agency:
    gateway = Gateway(agency.office["url"])
    first = agency.page("e41", "book", gateway.url)
    need(first.js("navigator.serviceWorker.ready.then(() => true)"), "the browser has not stored the page")
    gateway.switch("down")
    first.enter("#booking", **WANTED, **typed(6, 18), crew="e41")
    first.submit()
    tabs = [first, first.another_tab()]
    tabs[1].open(gateway.url)
    for tab in tabs:
        tab.shows("Not saved yet", "#done")
    gateway.switch("up")
    for tab in tabs:
        tab.shows("Final", "#mine")
    corrected = until(lambda: not any("Not saved yet" in tab.text("#done") for tab in tabs), 5)
    verdict(corrected, f"the booking is final, and the tabs say {[tab.text('#done') for tab in tabs]}")
