# A write under another name's id takes effect twice if a primary of 0.1.0 decides its retry

weak-2. **Gone,** since 0.3.0 does not run beside 0.1.0. This is the other order of [xids-2](a-write-under-anothers-name-took-effect-twice.md). At level 1 a replica of release 0.1.0 accepts a write whose id ends its `CLIENT` with `.by=` and another name, and today's primary logs it under an id that begins with `foreign.`.
Its client is answered `pending`, and then 404, so it may well send it again. If a voter of 0.1.0 is the primary by then, that finds the id free, and the request takes effect again.
`e2e.TestAWriteUnderAnothersNameTakesEffectOnceAcrossARollback` shows it beside the real 0.1.0.

Release 0.1.0 knows a retry only by its id being taken. So the first copy must take the id, or have no effect, or stay out of the log. We built none of these, since each is worse:

- **It takes the id.** Any crew could then [take a dark camp's next ids](a-crew-took-anothers-next-ids.md) again, for as long as the level is 1.
- **It has no effect,** as at level 2. But level 1 has no result and no notice that could tell its author, so every such booking would be lost in silence, whether or not a retry came. The logged body would have to be false too, or the audit of 0.1.0 would object.
- **It waits for level 2.** All the later writes of its replica would wait with it.

A cancel that came ahead, in the author's name, would make 0.1.0 reject the retry and leave the id free. But that stops only a book, and the primary would have to make up a write that nobody had signed.

The list is complete. After a rollback of the only voter, none of today's code runs, and 0.1.0 decides the retry from the log alone. If the id is free there, it carries the request out, so the first copy must have had no effect, or must be absent.
If the id is taken, it is taken for its owner too, since 0.1.0 never frees one. Today's primary could then log the owner's write under another id, but its client, its amends and its cancels all name the first.
So at level 1 one of three things must give: the owner's id, the write that was accepted, or the rollback. The first two would give without any retry or rollback, and to bar the rollback would break it for every cluster in which one crew had sent such a write.
