# A view did not know that a waiting write was turned away

wave-4. A book under an id that names another waited at a replica, and so did its author's amend of it. The view took the amend for one that had come ahead of its book, and listed no change until the book committed.
Only a thief's replica, or one of release 0.1.0, accepts such a book. The simulation found it with `--owners --squatters --named --seasons --thief`, in the seeds 43010032, 43010051 and 43010134, where the view differed from a plain replay.

Such a write leaves its id free, and only the tables noted that it had come. A view now notes that for its own steps too.

`booking.TestAViewKnowsThatAWaitingWriteIsTurnedAway` shows it. It costs one map entry for each such write that waits.
