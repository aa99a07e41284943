# An amend that was turned away had no place among its crew's words

xwave-3. A second reader of [the mend of xwave-1 and xwave-2](a-turned-away-write-stayed-the-last-word.md) found it with random stories. Both cases are older than that mend.
In each a crew's amend is answered `booked` with the slots that the booking already has, and is then turned away, because another name has its `CLIENT`. Neither shows if the amend gets its id.

- An earlier amend of the same session, under another `CLIENT`, commits after it. The later one has left no fence, and no counter orders the two. So the earlier one moves the booking, and no change is listed.
- A second copy commits after the crew has read a dispatcher's move, and before its `seen`. `doubt` gives an id that is free the last place of all, so the copy counts as a new word and outdates the mark. If the dispatcher then moves the booking back, no change is listed.

Now an amend that loses its id always puts the notice in doubt, so its first copy leaves a trace. It also leaves a fence on the notice, as a rejected amend does, and so does a `seen` that loses its id.
A cancel then had no session to make a fence of. One that loses its id empties `was`, by which the rules already know that the last word may be a cancel. An amend that is rejected after such a cancel now leaves its fence too.

`booking.TestAnAmendThatWasTurnedAwayKeepsItsPlaceAmongItsOwnersWords` shows both cases, and the first with a `seen` and with a cancel.
In `TestRandomStories`, with half of a crew's writes turned away, the untold orders fell from 4,581 of 600,000 to 651, and the needless listings rose by 4 %. A crew with two `CLIENT`s that are both its own then had 2,146.
58 of the 651 had been told before. Those that we read have two `CLIENT`s and a lost copy or a late `seen`, which is [xreach-8](a-mark-is-ignored-where-views-disagree.md).

The format of results has changed at rules level 2: a `conflict` may have a fence. An amend that loses its id is listed even if it was answered with the slots that the booking has.

We did not keep these:

- `wordAt` in `doubt` and `repeat` left more orders untold, with the rest of the mend and without it.
- A fence from a write that has left no notice, as after the answer `rejected`, left half as many again.
- Without a fence, the doubt can stay until it is acknowledged. That told about as much, but doubled the cost in needless listings, since no later amend ended the change.

A second reader found two faults in the mend, and both are mended.

- A write that lost its id left its fence even if its token or its replica was revoked. With a position far ahead in the crew's stream, a thief could then keep a change from being acknowledged there, or hide the loss of a later amend.
  He could also use up the room for the fences of the crew's `seen`. A revoked write now leaves none, as `TestARevokedWriteThatLosesItsIDLeavesNoFence` shows.
- The model in `lab/model` had become less strict. An amend that lost its id, or came after such a `seen`, excused any silence about that booking from then on. Now it only allows a listing. `model.TestAWriteThatLosesItsIDExcusesNoSilence` shows it.

The results of 4,000 random stories, of which 2,718 were conflicts with a fence, went unchanged through columns and checkpoints, and none stopped a view that had it ahead of the log.

A third reader ran 300,000 random logs through the model and through that of e375786, and found that this mend excuses no new silence, though the line for [check-5](a-rejected-cancel-ended-a-change.md) did at 8 of 2.1 million steps, until that was mended.
