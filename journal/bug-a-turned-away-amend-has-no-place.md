# An amend that was turned away has no place among its crew's words

xwave-3. **Open.** A second reader of [the mend of xwave-1 and xwave-2](bug-a-turned-away-write-stayed-the-last-word.md) found it with random stories. Both cases are older than that mend.
In each a crew's amend is answered `booked` with the slots that the booking already has, and is then turned away, because another name has its `CLIENT`. Neither shows if the amend gets its id.

- An earlier amend of the same session, under another `CLIENT`, commits after it. The later one has left no fence, and no counter orders the two. So the earlier one moves the booking, and no change is listed.
- A second copy commits after the crew has read a dispatcher's move, and before its `seen`. `doubt` gives an id that is free the last place of all, so the copy counts as a new word and outdates the mark. If the dispatcher then moves the booking back, no change is listed.

We have tried no mend. The first case needs a fence from a write without an id, and the second may need only `wordAt` in `doubt` and `repeat`.

`booking.TestAnAmendThatWasTurnedAwayKeepsItsPlaceAmongItsOwnersWords` is expected to fail.
