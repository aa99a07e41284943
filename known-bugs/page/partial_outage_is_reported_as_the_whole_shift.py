"""An outage of part of a shift is reported as the whole shift.

Story:    a crew has T-1 for 08:00-14:00, which goes out of service for 10:00-11:00.
Expected: the crew's card, and the line that dispatch reads out by radio, name 10:00-11:00.
Happens:  both give only the shift's hours, so a crew could stand a working unit down.
--control takes it out for the whole shift.
"""
from _page import Agency, slot, verdict
from _phone import CONTROL

START, END = (8, 14) if CONTROL else (10, 11)
with Agency() as agency:
    agency.book("e41", slot("T-1", 8, 14))
    agency.write("dispatch", {"out_of_service": slot("T-1", START, END)})
    card = agency.page("e41", "bookings").shows("out of service", "#change-list")
    page = agency.page("dispatch", "unseen")
    page.shows("yet to see")
    page.unfold()
    line = page.shows("T-1", "#unseen-list details")
    outage = f"{START:02}:00–{END:02}:00"
    verdict(outage in card and outage in line, f"T-1 is out for {outage}. The crew reads “{card}”, and dispatch “{line}”")
