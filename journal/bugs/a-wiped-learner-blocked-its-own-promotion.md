# A learner that was wiped during its promotion stopped commits

voters-15. One voter had gone on alone, and had appended the promotion of a learner, so an election needed both. The learner was then wiped.
A wiped member votes only after a leap to a new term, and only voters leapt. By the roster that it had kept it was still a learner, so it abstained for good. The camps could have stood in, but too many had restarted.

Seed 603245 of `emberlab sim --mixed` showed it. A learner whose vote has been asked for since it last had a primary now leaps as a voter does. `commit.TestLearnerThatIsWipedDuringItsPromotionVotes` guards that.
