# An edit whose answer was lost superseded its session's next

**Found by** a run of `emberlab torture`, before 0.4.0.

**How it showed.** After `a:1`, the answer to `b:1` was lost, and `a:2` was then rejected as `superseded`.

**Cause.** The lost edit took the next epoch of the session's line, and no token knew of that. A replica alone can't mend it: it gets the same requests when `a:2` is lost and the program restarts as `b`. That was tried in 91c60cc6, and taken back.

**Fix.** The library knows. If edits have gone unanswered and the next has another `CLIENT`, it adds the token `00`, with one more zero for each further loss. The replica then moves the lines on by more epochs than those calls can have taken. To a replica of 0.4.0 that token is commit 0, so it does no harm there, and no good.

**Not chosen.** To have the library draw a new `CLIENT`, which needs no replica. That does nothing for a program that gives its own ids, or for a lost batch of several `CLIENT`s. It also gives up the counter that orders the library's own lost edits, and the prefix that open streams follow.

**Cost.** Such an edit's epoch takes two more bytes. A program that restarts after the loss has forgotten it, as before.

**Tests.** `TestAnEditWhoseAnswerWasLostSupersedesNoLaterOne`, and `TestALostEditUnderANewClientComesBeforeTheNext` in the place of the test that was expected to fail. In `client/testdata/scenarios.json`, which all three libraries run: "the session is told of edits that went unanswered under another CLIENT", and the one after it.
