# A crew that kept half of a double was told that it had nothing

**Found by** a tester (a model), in Chromium on release 0.4.0.

**How it showed.** Its card said "You have nothing in its place", and *Choose…* made the double again.

**Cause.** A change speaks of one booking, and the halves of a double have different incidents or numbers.

**Fix.** For a booking that was ended, or a request that was withdrawn, the page reads the crew's other bookings under that number. It says what the crew keeps, and offers nothing if that covers the time.

**Test.** `demo.TestACrewIsToldWhatItKeepsOfADouble`, and `…ThatIsUnderWay` for a release, which our first fix had missed.
