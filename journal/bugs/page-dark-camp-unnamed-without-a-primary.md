# Without a primary the page did not name a dark camp

Found by the review of the page as a dispatcher uses it, at 28fc2a94. Divert called every site out of reach, and Sites listed the dark camp's machines as in touch.

**Cause.** An office without a primary was worded like a cut-off camp, though it still hears the camps.

**Fix.** The banner, the sheet and Divert name dark sites in every state. No machine of a dark site is called in touch.

**Test.** `TestDarkCampIsNamedWithoutAPrimary` in `internal/lab/demo`.
