# A stolen camp server could pose as another camp's, and keep its holds from coming into force

thief-2. A voter took a camp server's site from its Hello. A stolen server that named a dark camp's site counted as word from there, so the primary never put that camp's holds in force, while the camp relied on them.

A server whose certificate names another site now counts for no site's holds, at a voter or at a laptop. `TestAServerCannotPoseAsAnotherCamps` shows it.
The cost falls on an honest server that is moved to another camp without being enrolled again: that camp's holds then stay in force.
