# A write that was turned away stayed its crew's last word for ever

xwave-1, xwave-2. A crew's `seen` (xwave-1) or amend (xwave-2) was turned away, because another name had its `CLIENT`. The crew acknowledged that change and a later one. A dispatcher then moved the booking back, the first mark was sent again, and the change left the list untold.
We found it by reading [the mend of wave-1](a-seen-that-lost-its-id-told-nothing.md), which had brought it to a `seen`. For an amend it was older.

The notice named that write as the owner's last word. Its id stays free, so it counted as yet to come, and no later acknowledgement outdated a mark that named it. Now such a word has the place at which it was turned away, in a view as in the log.

`booking.TestAWordThatWasTurnedAwayIsNotTheLastForEver` shows both. It costs a lookup in a map that is mostly empty, and changes only results at rules level 2.
