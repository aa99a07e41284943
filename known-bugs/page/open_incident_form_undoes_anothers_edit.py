"""An incident's form that was left open undoes another dispatcher's edit.

Story:    one dispatcher opens Change on Pine, which has priority 3. Another sets priority 1. The first edits only the place, and saves.
Expected: the priority stays 1.
Happens:  it is 3 again, and nobody is told. The form sends every field as it was opened.
--control sets the priority before the page is opened.
"""
from _page import Agency, verdict
from _phone import CONTROL, need, until

PINE = {"name": "Pine", "lat": 44, "lon": -121.3}
with Agency() as agency:
    agency.write("admin", {"put_incident": {**PINE, "priority": 1 if CONTROL else 3}})
    page = agency.page("dispatch", "register")
    page.press("Change", "#incident-list")
    page.enter("dialog", place="44.5, -121.5")
    if not CONTROL:
        agency.write("admin", {"put_incident": {**PINE, "priority": 1}})
    page.press("Save", "dialog")
    need(until(lambda: not page.question() or page.text("dialog .problem")), "the form is still busy")
    [pine] = agency.call(agency.office, "/v1/incidents")[1]["incidents"]
    verdict(pine["priority"] == 1, f"an edit of the place has put the priority back: {pine}")
