# `fill` gave the unit that the crew's condition had ruled out

**Found by** a tester, a model, on real processes.

**How it showed.** A crew asked for T-22, or else a tender of at least 3,000 gallons. The rules passed over one of 500, and `fill --all` then booked it as "as capable".

**Cause.** A request kept only the first choice of each need, and an offer asked for that unit's tags.

**Fix.** A need that names a unit keeps its last search for that kind, if that asks for more than the unit's tags. The last one is the least that the crew would take. It is stored behind the places, where 0.4.0 keeps it unread, so it needs no level. Only such rejected books cost the links more. A diverted booking still has no fallbacks to keep.

**Test.** `TestARequestKeepsWhatItsCrewDemandsOfAnotherUnit` and `TestNoOfferHasAUnitThatTheCrewsConditionRulesOut`.
