# A `seen` that committed late hid a superseded amend

xarchive-20. This is what was left of [check-2](a-superseded-amend-is-not-told-behind-a-rejected-one.md). In a camp, a crew acknowledged a dispatcher's edit, and then amended the booking and was answered `booked`.
It amended again at an office, which answered `rejected` and booked it after all. The camp's writes committed last. The crew counted on its first amend, which was superseded, and no change was listed. An aimed test found it.

The rules took the owner to have learnt more since, because the edit that it had acknowledged committed after both amends were made. Now only a mark of the owner's later amend counts, since [even a later `seen` may hold an old mark](late-words-of-an-owner-hid-its-last.md).

`TestASupersededAmendIsToldThoughAnEarlierSeenCommitsLate` shows it. It costs a needless change where the owner has since acknowledged another's edit.
