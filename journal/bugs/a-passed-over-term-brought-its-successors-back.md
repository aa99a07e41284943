# A term that a restore had passed over brought the terms after it back into use

voters-9. Spin found it in `model/passed.pml`. After two restores and a wrong clock, a learner or a snapshot can hold a higher term from between the two, and nothing that contradicts the voters' logs.
They took that term, as Raft does, and counted on from it. So they [used terms again](a-learner-keeps-a-forgotten-proposal.md), and a later snapshot's entries could pass for theirs and be committed.

A candidate whose term is a leap beyond its log's, and not of its own choosing, now leaps again before it campaigns. `TestTermsThatFollowAPassedOverOneAreNotUsedAgain` shows it.

It may cost an election, when a voter that has heard a new term and none of its entries is cut off and returns. No message changes.
