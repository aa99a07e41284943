# The retry of an earlier amend made a later one from another device fail

replay-1. **Ended in 0.3.0,** where [order belongs to requests](../order-belongs-to-requests.md). Two devices share no line. The rest is as it was written for 0.2.0. It is mended but for one order of commits. A retry goes with its session as it is by then, so its fence also names what the author's other device has written at the same replicas since.
The first copy's `duplicate` lifted that fence only from its own stream, and only for an id without a counter.

Now a duplicate that lies behind the fence of its own id replaces that fence by the one that it would have left itself. That holds for any id, any stream and a numbered session.
A copy that is not behind the fence changes nothing, since it may be a later one that was sent without its session. `TestARetryDoesNotFenceWhatCameAfterItsFirstCopy` shows it. The effect `NarrowFence` of level 2 has changed its meaning.

What is left is a later change at another replica that commits before the first copy does, or whose first copy is at a replica that the session has not heard from since.
In the first case the log is the same as if there had been no retry, and the phone's amend had been the tablet's own earlier one, which must be superseded. Only an id for each session, in every write and token, could tell them apart.
The crew is told of it as a change. `TestARetryDoesNotFenceALaterChangeThatCommitsBeforeItsFirstCopy` is expected to fail.
Unless the ids had one `CLIENT`, an earlier amend of the same session that then took effect ended that change. A superseded amend now leaves a fence on the notice, which costs its positions in the result. `TestAnEarlierAmendDoesNotHideALaterOneThatARetrySuperseded` shows it.
A trial with such a fence told of the loss in 266 more of the random histories below, and hid it in none.
A second reader found that this fence ended 88 untold orders more than it began, of 2 million random ones, but began 10. A mark that is behind a later amend's fence [now ends no doubt](a-mark-is-ignored-where-views-disagree.md#a-second-reader), which leaves one of those.
That reader saw no fault in the page's header below, but only read it.

A second attempt went to the sender, which alone knows that a write is a retry. The Go, TypeScript and Python libraries now send every attempt of one call with the tokens that the first had, or with the one that has answered those.
`client.TestARetryGoesWithTheSessionThatItsWriteFirstHad` and its two twins show it. A write now keeps its place among the requests in flight between attempts, so that a header stays bounded. The page sends nothing new while a write is unanswered.
That leaves a write which a person or a program sends again in a later call, as with `--id`. Its old token would let that answer go back on what the session has seen since, and call a final write tentative.
Nor can a replica tell such a retry by a counter lower than one in the token: overlapping requests look the same, and must keep their fences.

A third attempt lets the sender give both tokens. The header `Emberline-First-Session` only cuts the fence down to what the first copy had, and the answer still honours the present session.
The command line keeps that token with each change until it is final, and sends it when `--id` repeats the very same write. Go programs have `client.FirstSentWith`.
`TestARetryGuardsAgainstJustWhatItsFirstCopyDid` and `TestARepeatedCommandDoesNotSupersedeAnotherDevicesLaterAmend` show it. It costs one header, and a token in the profile for each waiting change.
What is left is a sender that doesn't say, a batch, a replica of 0.1.0, and a numbered session.
The page's "Make urgent" sent an amend again without the header, which showed the bug where one address leads to several replicas in turn. It now gives the session as it was at the amend's first answer.
`demo.TestMakingAnAmendUrgentDoesNotSupersedeAnotherDevicesLaterOne` shows it. It costs a token in the browser's storage for each waiting amend.

Two wider ways were built, and undone. One numbered every session from its first write, so that a fence stopped only writes with that session's id. The other cut every change's fence down to the session's own changes of that row.
Both spare the phone's amend, and one history defeats both. The tablet's first request is an amend in the camp, whose answer is lost. It then books something there, and amends again at the office, which commits first.
The earlier amend then undoes the later one in silence, where this bug is told.

A narrower way was built too, and not kept. A token remembered its latest 16 answered changes that were still waiting. A retry of one guarded only against what came before it, and against the session's later answered writes to the same thing.
That spares the phone's amend, but this history defeats it. A program makes two changes of one thing on a laptop, and both are answered. The laptop is cut off, so it sends the first again in the camp, and that answer is lost.
It writes something else in the camp, and sends the second again at the office. If the office commits first and the camp next, the first change undoes the second in silence. Today's fence keeps the second in all six orders of the three replicas.
Counters save it only if both ids have one `CLIENT`. A comparison with today's fence over random histories found such a loss only where an answer was lost.

No mend can be whole, even among upgraded replicas, since a token knows only what was answered. Let an amend in the camp come with no token, and let the tablet then write there, and send an amend of its own again at the office.
The one in the camp may be the phone's later one, which must stand. Or it may be the tablet's own first request, whose answer was lost, and which must not undo the later one. Unless the ids have one `CLIENT`, the camp and the office get the same bytes in both cases.
The last word matters more. Only the sender can tell the two apart, and it chooses with the header.

Where the phone's replica already holds the first copy, the phone's amend could record that. We built this in two forms, and undid both. We compared each with today's fence, on the rules alone, over random histories in every order of commits.
A history had two devices, three replicas, up to five amends and up to eight writes, with lost answers, retries with and without the header, and ids with and without a common `CLIENT`.

In one form the replica added a hint with the version that the booking had in its view, and that version's fence did not stop the amend. But a retry also sees what was made after it, and this history defeats it, with no lost answer.
A program makes two amends on a laptop, under ids with no common `CLIENT`. It sends the first again in the camp, which holds both, and then the second again at the office. If the office commits first and the camp next, the first undoes the second in silence. Today it is superseded there.

The other form needed no new field: an amend was not stopped by the fence of the write that its `if_version` names, as every amend from the page does. Such an amend replaces only what it has seen. Of 1,020,000 histories it spared a later amend in 3,383, and ended a silent loss in 98.
But it made a silent loss in some order of about 19, and today's fence tells the crew in every order of two of those. The spared amend, or one that builds on it, is an earlier word than another that the retry still supersedes, and ends the change that told of that.
We added a fence on the notice, and also spared nothing while a change was listed. This history defeats even that. The tablet amends in the camp. The phone amends on top of that there, and again on top of its own, whose answer is lost. It sends its first again at a laptop.
The tablet makes the last amend at that laptop, and sends its first again at the office. The office commits, then the laptop, then the camp. The tablet's last amend is superseded as it is today, but both of the phone's now take effect, and the second ends the change.
