# A write under another name's id took effect twice across an upgrade

xids-2. At level 1 [the mend of security-9](a-crew-took-anothers-next-ids.md) logs a write whose id names another under an id of its own. A primary of release 0.1.0 gives it the id that it asks for.
If one copy committed at such a primary and its retry at today's, the request booked twice. An agency's program could meet that, if its ids happened to have `.by=` in them.

The primary now renames a write only while its id is free, so the retry is a `duplicate`. `TestAWriteUnderAnothersNameTakesEffectOnceAcrossAnUpgrade` shows it beside the real 0.1.0, and both releases audit that log. It costs nothing.
In the other order the second copy is decided by release 0.1.0, which we can't change, and that is [still open](a-write-under-anothers-name-takes-effect-twice-after-a-rollback.md). Today's replicas refuse such a write with 409, so it takes one of 0.1.0 to accept it, and then a primary that goes back to that release.
