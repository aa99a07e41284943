# A mark that was read between two rejected edits was ignored

xtell-2. The same stories as for [xtell-1](an-old-mark-hid-an-amend-that-was-set-aside.md) showed it. A crew amends, and its cancel is answered `rejected`. It reads a view in which that cancel has taken effect. Another amend is answered `rejected`, and the crew then acknowledges the cancellation.
In the log the cancel fails and the last amend takes effect. The mark was ignored as older than the first amend, though it names the cancel, which came after that. So the crew took a live booking for gone, and nothing was listed.

Now a mark is not taken for old if the last write that it names has a higher counter than the last one that taught the owner anything. It ends no change then, but lists the booking if its slots differ.
`booking.TestAMarkCountsThatWasReadAfterALaterWriteThanTheLastAnswer` fails without it. Some results of level 2 differ, and such a mark may cost a needless listing, which we have not counted apart.
