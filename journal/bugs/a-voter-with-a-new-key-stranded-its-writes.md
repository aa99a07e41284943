# A voter with a new key could not pass on the writes that it had kept

xids-1. A voter keeps papers with [its own clients' writes](a-revoked-voters-own-writes-vanished.md), and with those that it has on another's word, and signs under them as they leave.
It may be enrolled again under its name, with its old data folder or a backup of that. It then signed with its new key under papers that named the old one. Every peer refused those streams, so acknowledged writes stayed tentative unless it became the primary.

A voter now signs under kept papers only if they are sound and name its present key. Otherwise it vouches for the write, with any sources that those had. `TestAVoterWithANewKeyPassesOnWhatItKeptUnderItsOldOne` shows it.
It costs a voter one check of each set of its own papers.
