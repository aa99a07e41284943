# An only voter and its learner elected nobody

Found by `commit.TestRandomChanges`, with one voter and seed 3, once other changes had shifted its schedule. The voter crashed while promoting the learner, which held entries that the voter had sent and not saved. The voter needed the learner's vote and had the shorter log, and a learner never campaigned.

The learner of an only voter now campaigns once its log has its promotion. `commit.TestLearnerWithTheLongerLogLeadsOnceItsPromotionIsProposed` shows it.
