# A booking with more than 64 outages is listed again when one ends

xarchive-7. **Ended in 0.3.0,** where [a mark names every outage](../open-answers.md). The rest is as it was written for 0.2.0. in part. This is what was left of [rules-14](an-acknowledged-outage-was-listed-again.md). A mark named up to 64 outages one by one, and more by one sum, which the end of any changed.
The owner was then told once more that the booking is out of service, which is true. No new outage went untold.

A booking can have 32,768 service windows, and a mark that named them all would not fit in a write. But a window never opens again, so one commit number can stand for all that had committed when the change was read.
A mark of more than 32 now has that number, a hash of the slots that it is good for, and the other outages one by one. The number stops short of any window whose end is only tentative.
`TestMoreOutagesThanAMarkNamesAreAcknowledgedOnce` and `TestAMarkOfManyOutagesHidesNoneThatItsOwnerDidNotSee` show it. Smaller marks are as they were.

That mends it for committed outages, and fails for the others. Waiting writes have no order that all replicas agree on, so if more than 61 are left to name, they still go by a sum.
A window whose end is tentative leaves all later ones to be named too. `TestManyTentativeOutagesAreAcknowledgedOnce` shows it. Acknowledge the change again.

No mark that fits in a write can end this. There are more sets of waiting outages than such marks, so two sets share one, and some outage is in only one of the two. Let all the others end, and the `seen` commit after that.
The primary has the same log whichever set the owner read, and must list the booking in one case and not in the other. We list it, which hides nothing. A larger mark, or one that names positions in streams, would only raise the number.
