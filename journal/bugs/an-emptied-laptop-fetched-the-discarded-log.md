# An emptied laptop fetched the discarded log again

**Found by** the review of the operator's tools at 28fc2a94.

**How it showed.** The guide's remedy for two logs, done at one machine after another, never ended them. Each emptied laptop copied the wrong log from a neighbour, and called it final.

**Cause.** A disputed replica served its commits to any peer whose log agreed with its own, as an empty one does.

**Fix.** Unless a primary bears its log out, it sets aside the link to any peer but a voter that lacks the disputed commits, and tells it where the voters are. It writes no commits into a carried file either.

**Test.** `TestEmptiedLaptopGetsNoDisputedLog`.
