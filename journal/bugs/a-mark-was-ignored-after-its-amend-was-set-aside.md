# A mark was ignored after its amend had been set aside, and a change went untold

xreach-11. `TestRandomStories` showed it with `-stories 1 -stories-from 842347 -stories-wide`. A program with one `CLIENT` and no session amends twice, and the second is answered `rejected`. It then acknowledges a dispatcher's move, with a mark that names the first amend.
The move commits first, then the second amend, which takes effect, and then the first, which puts the booking back where it began. Its lower counter sets it aside, so the notice still has the book for the last thing learnt.
The mark was ignored, since its amend had come and was not the last word. So the crew counted on the slot that it had acknowledged, and nothing was listed.

Now a mark is not taken for old if it names a later word than the notice's last one, by counters or because that is the book. It ends no change then, but lists the booking if its slots differ.
`booking.TestAMarkCountsThoughACounterHasSetItsAmendAside` fails without it. Some results of level 2 differ, but it costs no more needless listings in the random stories.
