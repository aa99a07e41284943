# A suspended watch blocked every booking

**Found by** the review of the clients at f0f7bf1d.

**How it showed.** After about one suspension in a hundred, `book` hung before it sent anything.

**Cause.** It waited for ever for a lock that `watch` takes four times a second.

**Fix.** It waits three seconds.

**Test.** `TestASuspendedWatchOnlyDelaysAWrite`.
