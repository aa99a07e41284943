# An office that knew itself absent could not be forced

Found by the review of the two offices at 28fc2a94. The other office was lost while this one caught up, and no command could start it.

Absent voters never count. A force now elects under a provisional roster in which the voters in reach do.

`commit.TestOfficeThatKnowsItIsAbsentCanBeForced` shows it.
