# Commands went by a dark camp's old view

**Found by** the reviews of the clients at 28fc2a94 and f0f7bf1d.

**How it showed.** A fleet import dropped a breakdown as no change. `import --wait` exited 0 for shifts that were only tentative. `book --near T-14` was refused behind the session.

**Cause.** Each made its write, or its success, depend on a read of the camp.

**Fix.** A row that states service or tags is always written, tentative rows are awaited, and a place may be read stale. Behind the session every row is written, which the first fix had missed.

**Test.** `TestADarkCampClaimsNoMoreThanItKnows`.
