# A change of one label moved past hours under the others

**Found by** the review of the new rules for worked time at c9c48c95. A dark camp's change of the crew gave three earlier hours to the incident that the office had set since.

**Cause.** The export applied all three labels from the edit's moment.

**Fix.** It applies only those that the edit has changed, or that a rewrite names.

**Test.** `exchange.TestTheHoursOfABooking`.
