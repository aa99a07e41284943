"""A booking's history gives an internal id in place of the crew that won a clash.

Story:    e41 asks for T-1, which h7 has, and gets its fallback. A dispatcher opens that booking's history.
Expected: it names the crew that had T-1.
Happens:  it says "T-1 is held by" and the id of that crew's write.
--control has h7 book T-4, so that there is no clash.
"""
from _page import Agency, slot, verdict
from _phone import CONTROL

with Agency() as agency:
    winner = agency.book("h7", slot("T-4" if CONTROL else "T-1", 6, 18))
    booking = agency.book("e41", {**slot("T-1", 6, 18), "else": [{"resource": "T-2"}]})
    page = agency.page("dispatch", "handover")
    page.on(f'[data-key="{booking} history"]', "it.click()")
    history = page.shows("It got", "dialog[open]")
    verdict(winner not in history, f"the history has the id {winner}: {history}")
