# A repeated command was dated back, and could erase worked hours

**Found by** the reviews of the clients and of the operator's tools at 53f83f69, in four ways. Another command under an unanswered id took that id's time. A clock that was set between the tries moved the edit by as much. A dispatcher's repeat took hours that the crew had worked meanwhile. And a camp on 0.3.0 refused the parameter.

**Cause.** [An earlier fix](a-repeated-command-was-not-the-first-one.md) sent `waited` with the repeat of an edit, as the difference of two readings of the wall clock.

**Fix.** That part is undone. An edit from the command line counts from when a replica first stores it, as in 0.3.0.

**Cost.** A release that is repeated hours later keeps those hours, unless it has `--at`.

**Test.** `e2e.TestARepeatIsTheFirstCommandOrIsRefused`.
