"""The handover doesn't say that a unit was taken from one crew and given to another.

Story:    a dispatcher gives T-1 from Engine 41 to Hotshots 7.
Expected: that row of the handover names both crews.
Happens:  it reads "Changed the details of T-1", and names only the new crew.
--control cancels the booking, whose row names the crew that has lost the unit.
"""
from _page import Agency, slot, verdict
from _phone import CONTROL

with Agency() as agency:
    booking = agency.book("e41", slot("T-1", 6, 18), crew="Engine 41")
    agency.write("dispatch", {"cancel": {"booking": booking}} if CONTROL else {"amend": {"booking": booking, "for": "h7", "crew": "Hotshots 7"}})
    row = agency.page("dispatch", "handover").shows("dispatch", "#handover-list tbody tr:last-child")
    verdict("Engine 41" in row, f"Engine 41 has lost T-1, and the handover says: {row}")
