# A retry's refusal was said to stand

**Found by** the review of the clients at f0f7bf1d.

**How it showed.** `book` said "it will not be tried again" of a write whose first copy was finally booked.

**Cause.** The command did not know that it had sent a second copy.

**Fix.** The client reports a declared retry, and the message then says that the write could yet succeed.

**Test.** `TestADarkCampClaimsNoMoreThanItKnows`.
