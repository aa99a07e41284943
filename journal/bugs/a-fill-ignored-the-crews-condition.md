# `fill` gave the unit that the crew's condition had ruled out

**Found by** a tester, a model, on real processes.

**How it showed.** A crew asked for T-22, or else a tender of at least 3,000 gallons. The rules passed over one of 500, and `fill --all` then booked it as "as capable".

**Cause.** A request kept only the first choice of each need, and an offer asked for that unit's tags.

**Fix.** A need that names a unit keeps its last search for that kind, if that asks for more than the unit's tags. The last one is the least that the crew would take. It is stored behind the places, where 0.4.0 keeps it unread, so it needs no level. A diverted booking still has no fallbacks to keep.

**Cost.** The columns have no layout for it, so such a rejection goes as text. In the test of a bad day, a missed commit takes 19.85 bytes for 19.55, a returning one 24.97 for 24.45, and 1.89 for 1.22 at its own camp. A commit keeps 78.2 bytes of memory for 78. We raised those four limits. The season's traffic is unchanged.

**Test.** `TestARequestKeepsWhatItsCrewDemandsOfAnotherUnit` and `TestNoOfferHasAUnitThatTheCrewsConditionRulesOut`.
