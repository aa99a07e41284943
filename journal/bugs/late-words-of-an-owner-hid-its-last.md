# An owner's earlier words, committing late, hid the change of its last one

marks-1, marks-2, marks-3, marks-4. These are siblings of [archive-10](an-older-seen-hides-a-pending-retry.md). In each a crew counted on slots that it didn't have, or awaited a result, and no change was listed.
A test found them by trying every order of commit of a few writes: two edits with every answer, a second copy of one, a dispatcher's edit, and a `seen` of each mark that could have been read.

- **marks-1.** The first copy of an amend had `rejected` for its answer, and was booked after all. The crew heard the answer to the second, which was passed over because a `seen` of a dispatcher's edit had come between.
  So it was if that `seen` was sent later, with an old mark. An acknowledged edit of another's no longer outranks a retry.
- **marks-2.** A superseded amend was passed over for the same reason, and is now told too.
- **marks-3.** The late copy of an earlier amend became the owner's last word, because its id had committed later. A mark that was read before the later amend then ended that one's change. Counters now rank before commits.
- **marks-4.** A late cancel became the last word in the same way, though a later edit or `seen` had committed. It now leaves that word standing, and its failure is still told.

`TestEveryOrderOfCommitTellsTheOwner` shows all four, and also that each listed change goes once it is acknowledged. It tries up to four writes, or five with `-saga-writes 5`, which is 2.4 million orders.
It has one session, ids with counters, one `seen` and no archive. Where ids have no counters, the order of commits still decides.

It costs a needless change, once, where such a late write commits after a `seen` whose mark was in truth fresh. A notice doesn't record both the state that was acknowledged and the owner's last edit before that.
Two attempts failed with five writes. A retry that always replaced the `seen` as the last word let a still earlier amend end the change, and so did one that never replaced it. The notice now keeps both, which `TestARetryAndASeenBothOutlastAnAmendThatCommitsLate` shows.
