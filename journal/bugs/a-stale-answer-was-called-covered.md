# A camp that was behind a session covered a request which an office already had

check-4. A crew was answered `pending` at an office, and sent the same request to its camp, with its token and `stale=ok`. The camp answered `covered`. The office's copy decided the id, and the crew got other slots or none.
[The independent check](../independent-check.md#after-disk-19-and-rules-8-at-81e739d) showed it six times, as with `crew-22:426` of seed 993102.

With `stale=ok` the camp put the session aside altogether. Now a write gets no new cover if there is any sign of a copy that the replica lacks: the replica is behind the session or lacks a write that it has given up on, the token is garbled, or the request has `Emberline-First-Session`.
The write records no cover, so no later execution or read calls it covered. A stale answer to a retry doesn't repeat an earlier copy's cover either, though a read still shows that one.

`e2e.TestACampGivesNoCoverToWhatItsCrewMayHaveSentElsewhere` shows each of these, and `TestAnAmendIsCoveredUnlessItMayHaveACopyElsewhere` that the command line's ordinary amends keep their covers. The judges of `torture` and `check` had excused it as a cover that another copy broke, and now object to any stale answer to a write that is covered. The simulation sends no `stale=ok`.

It costs covers. A crew that has only read at an office gets none in its cut-off camp, and a session that has given up on a lost write gets none again; a new session does. Such writes get the same slots as before, and the hold still keeps other sites out. But they have no voucher, and make no view presume a hold.
We wanted to keep the covers of a crew that has only read. But a token drops a write's name once that has committed, so it is the same for that crew as for one whose copy is final at the office. Telling them apart needs a new field in every token.

A copy whose answer was lost leaves no sign in the token. Unless its retry has `retry=true`, that remains part of [rules-8](cover-lost-to-its-own-retry.md).
