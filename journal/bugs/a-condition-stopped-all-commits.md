# One valid condition stopped all commits for 12 s

rules-1. The budget was charged CEL's own cost, which counts nothing for constants, for `&&` and `||`, or for the turns of `exists_one` and `filter`. Two loops over literal lists looked at 70,000 parts for 44 units.

Compiling a condition now bounds the parts that it can visit, for each number of tags. A candidate is charged the greater of CEL's cost and an eighth of that bound, and a condition whose bound exceeds the limit for one candidate is refused.
Over eighteen hostile conditions a unit then took at most 175 ns on a busy machine, where it stands for 100. `TestLoopsOverConstantsAreCharged` shows it.

A loop that ends early is charged a little more than before. A search near its budget may therefore end otherwise than in release 0.1.0, and `audit` would raise an alarm at such a commit of that release.
