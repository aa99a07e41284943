# Forked Python workers shared their ids

**Found by** the check against other systems' bug reports at 28fc2a94.

**How it showed.** Two workers were both told that one tender was finally theirs.

**Cause.** A fork copied the ids' random part and their counter.

**Fix.** The client keeps its ids, locks and connections by process id, so no hook need run at the fork.

**Test.** `test_another_process_gets_its_own_ids_and_keeps_the_session`.
