"""A dispatcher changes a crew's unit, and later changes only its note. `watch` says nothing of the second.

With --control the first change is left out.
"""
from _here import *

with Camp() as lab:
    d, crew = User(lab, lab.token), User(lab, lab.crew_token)
    crew.ok("book", "T-14", AFTERNOON, "--incident", "Cedar", "--id", "shift", "--wait", at=lab.laptop)
    with crew.watching(at=lab.laptop) as screen:
        eventually(lambda: "Watching" in screen(), "set-up")
        if not CONTROL:
            d.ok("amend", "shift", "T-22", AFTERNOON, "--wait", at=lab.office)
            eventually(lambda: "CHANGED" in screen(), "set-up")
        time.sleep(3)
        before = screen()
        d.ok("amend", "shift", "--booking-note", "go to Pine Gulch", "--wait", at=lab.office)
        time.sleep(1)
        crew.run("changes", at=lab.laptop)
        eventually(lambda: screen() != before, "FAULT: watch has not told of the new note", 20)
