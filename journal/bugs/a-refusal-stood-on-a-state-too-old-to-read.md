# A refusal stood on a state that was too old to read

**Found by** a tester (a model), as the part of [another bug](a-truck-served-its-old-state-while-its-link-opened.md) that its fix left. Release 0.4.0 has it.

**How it showed.** A truck was switched on, and its crew at once asked for a unit that had been freed overnight. The replica refused on yesterday's state, and with `keep` that became final.

**Cause.** A replica takes writes before it serves reads, and answered them all alike.

**Fix.** Until its reads begin, it answers `pending` in place of a refusal that would stand, and the commit decides. A free slot is still booked at once. To hold all writes back would have cost every start up to 10 s, and a camp's server minutes in a return.

**Cost.** A crew that asks for a taken unit in that time hears of the refusal only as a change, or by looking. At a replica that is really cut off, its write can then succeed hours later.

**Test.** `replica.TestNoRefusalStandsOnAStateThatIsNotServed`.
