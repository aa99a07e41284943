# `import` booked rows whose status was "(cancelled)"

**Found by** the review of the clients at e9a4f496. So it did for a cross, and for "Active (cancelled 8 Jan)".

**Cause.** A status was reduced like a heading, which drops remarks and symbols. What was left was empty, or `active`.

**Fix.** A status must be one of the known words, in any letter case. Anything else is refused with its line.

**Test.** Three more files in `internal/exchange/readings_test.go`.
