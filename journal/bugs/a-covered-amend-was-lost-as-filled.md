# A covered amend that repeated its incident was lost as `filled`

**Found by** a tester, a model, on real processes.

**How it showed.** A covered extension gave its incident again, unchanged. An office had moved the booking to another incident, and booked its number anew. The extension was rejected, with a breach that level 5 should not have.

**Cause.** A cover was denied only if the amend's incident differed from the one in the camp's view. At the commit, any amend with an incident is checked against that incident's requests.

**Fix.** No amend that gives an incident is covered. We chose that over dropping the incident at the commit, which would be one more rule for a rare case. A program that restates every field gets no covers for its amends.

**Test.** `TestAnAmendThatRepeatsItsIncidentIsNotCovered`.
