# `watch --seen` acknowledged an archived change without end

xseed-1. It came with [the mend of wave-3](a-camp-does-not-doubt-what-a-voter-does.md), and was in no release.

**How it showed.** At a cut-off camp that listed a change as `archived`, `emberline watch --seen` wrote 29 acknowledgements in three seconds, and did not stop. `changes --seen` and the page's "Got it" left the change listed, and didn't say why.

**Cause.** Such a change stays until its `seen` commits. Each `seen` gives it a new mark, so the stream said that the list had changed, and `watch` acknowledged it again.

**Fix.** `watch` passes over an archived change that reads as it did when this run acknowledged it. The first `seen` may alter `was`, so it sends two at most. `changes --seen` and the page say that the change stays listed.

**Tests.** `e2e.TestWatchDoesNotKeepAcknowledgingAnArchivedChange`, and `demo.TestPageSaysThatItCannotDescribeAnArchivedChange` for the page's words.

**Cost.** None. The libraries acknowledge nothing by themselves, but a program that does so at every event needs the same care, as [the list of changes](../../spec/changes.md#after-an-archive) says.

A second reader would keep the fix, having only read it: a change that `watch` has shown goes unacknowledged only while it is `archived` and reads as it did at a `seen` that was accepted, so if that one is lost or ends nothing, the change stays listed until it reads otherwise or another run acknowledges it.
