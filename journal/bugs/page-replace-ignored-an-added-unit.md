# Replace kept the old unit for the hours of an added one

**Found by** a tester (a model), in Chromium on release 0.4.0.

**How it showed.** The crew held both for two hours, or was refused if the old one was out of service then.

**Cause.** A slot lost only the hours of its own row, and an added row had no slot.

**Fix.** An added row relieves the unit of its kind that is being replaced, or else the booking's only such unit. One of another kind is a further unit.

**Test.** `demo.TestAUnitThatIsAddedToAReplacementRelievesItsKind`.
