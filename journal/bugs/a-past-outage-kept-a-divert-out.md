# An outage that was over kept a divert out

A divert of a booking that has begun takes only the time that is left. But the rules checked the whole window before they cut it. So a repair that had ended, or a hold on that past time, rejected a divert of a unit that was working.

The independent check found it at 39de99b7. The simulation's model had the right rule, but no seed had reached the case. The slot is now cut first, and a story in `booking.TestTimeThatIsOverStaysWithTheUnitThatWorkedIt` guards that.
