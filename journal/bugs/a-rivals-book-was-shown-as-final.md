# A book that had lost its id was shown as a final booking

xarchive-24. Two names had booked under one id, and a dispatcher diverted the winner's booking. A camp had the results of the loser and of the dispatcher ahead of its log, and not the winner's.
It can't show a `conflict` without the winner, so it executed the loser's book in its place. The dispatcher's result then ended that booking, and it was shown as committed, with the wrong owner. The simulation found it with `--owners --seasons --thief`, under P4.

An early result made a booking final whoever had made it. One that a tentative write has made now stays tentative, unless the result is its owner's own. Seed 9712003 showed the need for that exception.
`TestAnEarlyCancelDoesNotMakeARivalsTentativeBookFinal` shows it. It costs nothing.
That mend fell short, and [a more general one](an-early-edit-made-a-losers-book-final.md) has replaced it.
