# A voter began to serve reads before its own election

`node.TestPowerIsCutAtAnySync` found it. After a power cut an only voter served commit 417 for a second, though commit 518 had been final. Nothing was lost.

A commit is made once the group's log has it on disk, and the history is synced later. After a crash the voter gets such commits back only by being elected. It puts that off for up to 5 s while a site has yet to be heard, but a start gave up looking for peers after 4 s, and served what it had.
It used to take a camp that was out of reach. It happened at every such start once voters gave lone replicas the whole 5 s.

We first blamed [acknowledging ahead of applying](../a-slow-survivor.md), and a busy machine. The log showed reads at 4.0 s and the election at 5.0 s. But looking for that turned up three more ways of taking "committed" for "applied":

- A voter that lost its primary after a start could serve while committed proposals waited to be applied.
- One that had applied them could begin with a view on an older commit, if it had taken many writes meanwhile.
- One that was still applying could report itself settled, and a force goes by the commits of such reports.

Now reads wait for all that (`Group.Resuming`), and so does the report. An only voter waits until it leads. Any other waits 8 s for a primary, since it may be cut off for good, and only if its log has proposals that it has not applied.

Marks, backups, handovers and clean stops were sound. A mark follows what is applied and synced, a backup has the group's log, and `Current` and `LeadTerm` go by what is applied.

`replica.TestAnOnlyVoterShowsAllThatItHadCommittedWhenReadsBegin`, `replica.TestAVoterThatIsLeftAloneAfterAStartAppliesWhatIsCommittedBeforeItServes` and `commit.TestAVoterIsNotSettledUntilItHasAppliedWhatIsCommitted` show it.
