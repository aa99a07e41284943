# `torture --next` objected to its own raising of the level

clients-26. One run failed under P2: "the log has a write that does not belong there", and named the write that raised the rules level. The run had recorded that write without a level, while the log has it with one.
So it failed whenever one of its random reads of the log met that commit. `TestRolloutKeepsThePromises` could fail in the same way.

The run now asks the voter for its highest level, and records that. It also reads that part of the log at once, so `TestRolloutKeepsThePromises` fails without the mend whenever it raises the level. The judge is unchanged.
The `emberlab` of 0.1.0 has the same fault.

## Upgrading from 0.1.0 under its own judge

We ran `torture --next PROGRAM --duration 3m --rate 200 --backlog 4000 --seed 7` three times with the `emberlab` and `emberline` of 0.1.0, on a very busy machine. Two runs passed, and the third had only the objection above.
A fourth passed with a program that was changed to send results ahead of the log more readily. But the records show at most a handful of such results in any of them.

So these runs don't show that [the objections under P4 and P9](plain-stream-hid-a-lost-slot.md) are gone, and they are not. Say that a returning camp has its own result at commit 900, and loses its link with the log at 5.
[Promise 25](../../check/PROMISES.md) wants a read to call that result final. The P9 of 0.1.0 then wants the stream to give it as `committed` within 5 s, and also after the same client's writes among commits 6 to 899, which the camp may lack.
That judge sends the same plain requests as any other program, so no replica can keep both. It would also object to a `changed` event that is final, which [a resumed stream may now give](plain-stream-calls-a-final-result-tentative.md).
To show early results only to clients that ask for them would satisfy it, but would take promise 25 from all others. We did not build that.
So [today's `emberlab` is the judge](the-lab-could-not-begin-with-an-earlier-release.md).
