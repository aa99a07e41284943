"""Apply drops the warnings of the bookings that it makes.

Story:    T-2 works at one fire until 06:00. Apply books it from 06:00 for another, 400 km away.
Expected: the offer or the summary warns that it can't get there in time.
Happens:  the page says only "Filled 2 requests".
--control fills that request by its own button, which shows the warning.
"""
from _page import Agency, slot, verdict
from _phone import CONTROL, need

with Agency() as agency:
    for name, lat in ("Near", 44), ("Far", 47.6):
        agency.write("admin", {"put_incident": {"name": name, "lat": lat, "lon": -121.3}})
    agency.leave_unfilled("R-1", "R-2", incident="Near")
    agency.book("h7", slot("T-2", 2, 6), incident="Far")
    page = agency.page("dispatch", "unfilled")
    offers = page.shows("Apply: fill 2", "#unfilled-list")
    page.press("Fill with T-2" if CONTROL else "Apply")
    said = page.answer()
    warnings = agency.call(agency.office, "/v1/warnings")[1]["warnings"]
    need(warnings, "the booking has no warning")
    verdict("Far" in offers + said or "warning" in said, f"the replica warns “{warnings[0]['text']}”, and the page says: {said}")
