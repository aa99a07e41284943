# A fill's check refused another name, and passed another kind

**Found by** a tester, a model, on real processes.

**How it showed.** *Choose…* with another name under *For* was always refused as withdrawn. A dark camp's fill sent a tender for a request that the crew had changed to a helicopter. At level 5, a request that was withdrawn while the divert's question was open still took the unit.

**Cause.** `if_unfilled` was compared with the need of the fill's owner, and only in its hours. The page read the list again before its questions.

**Fix.** If the fill's owner has no need, that of the listed book's owner counts. A request that has been made again must get its kinds. The page reads the list after its questions, and leaves the check out if the form has been given another number or incident.

**Test.** `TestAFillForAnotherNameChecksTheListedOwnersNeed`, `TestAFillNeedsItsRequestAsItWasListed`, `TestChooseCanGiveTheUnitToAnotherNameOrIncident`, `TestChooseDivertsNothingForARequestThatIsWithdrawnDuringItsQuestion`.
