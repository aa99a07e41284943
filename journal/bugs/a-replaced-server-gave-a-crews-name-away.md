# A replaced server gave a crew's name to another crew

**Found by** a tester (a model) of the operator's tools, on release 0.4.0.

**How it showed.** A camp's server was replaced while laptop `e-1` was off. `invite e --count 16` at the new server named the next laptop `e-1@ridge`, which then cancelled the first crew's final booking.

**Cause.** A server went by the names that it had given itself, and the keys that it had met.

**Fix.** A name is also taken if the voters name a laptop with it, as they already do for holds, and at an office if the census has one. Numbering leaves out more, since nobody has chosen the name: any that a laptop has had, that has a token from this server, or that owns a booking. The voters name only the laptops that are at a camp now, so a new server's welcome also lists all those of its site.

**Cost.** A server that serves no reads, because it is empty or old and has not caught up, refuses a code with a count. The code stays good, and a code for one name works. The number of a revoked laptop is no longer given again.

**What is left.** No server can know of a laptop that was enrolled elsewhere, while neither it nor any booking of its own has been heard of.

**Tests.** `TestANewServerNumbersNoLaptopAsAnEarlierOne` in `internal/enrol`, and `TestAReplacedServerGivesAwayNoLaptopsName` in `internal/lab/e2e`.
