# A thief's edit still supersedes after his revocation

**Decision.** This stays open (access-4). Each mend that we thought of trades a needless refusal, of which the crew is told, for a wrong answer, or can be dodged. None was built.

**We would mend it** with the next change to the stored form of a row's order.

## The problem

A thief amends a booking under the crew's `CLIENT` with a high counter. The row's order keeps that counter, with a hash of the name and the `CLIENT`, and nothing of the token. So it supersedes the crew's own amends even after his token is revoked, until the crew takes a new `CLIENT`. The page and the command line do that by themselves.

## What we considered

| | why not |
|-|-|
| Mix a new salt into a name's hashes at its revocation | The revocation of a token or a replica has no name, so the salt would be everybody's. After any revocation, an earlier edit from a dark camp would then undo its session's later one. |
| Put the token into the hashes | A session that gets a new token would lose its order in the same way. |
| At a revocation, drop the order of each booking whose last answer went to that token | A row has that token only if the answer was known and is the last. A thief who waits for his commit, or whose edit is followed by another, escapes. It does nothing for units, holds or requests. |
| Let the primary go by the booking's history, less the revoked authors | A camp has no history, and answers `superseded`. With `keep`, which the clients set, that refusal stands. |
| Keep the token in each entry of the order | This is exact. But it changes bases and the packed edits of both ways of applying, and costs every edited booking some bytes. |
