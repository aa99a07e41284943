# A session was forgotten, in part or whole

cli-6, cli-7. A crew gave up on an amend that was lost with its laptop, read once at a replica of release 0.1.0, and amended again at a new one. When the laptop turned up, the first amend undid the second (cli-6).
And the command line dropped a token's session without a word once 16 other tokens had been used in that home (cli-7).

The old replica hands back a token without the writes that were given up on, and the clients took it in place of their own. Now the libraries and the page keep [their own token](the-wrong-token-was-kept-beside-an-old-one.md) beside that of an old replica, until a new replica merges them.
A write that is made at the old replica itself [still records nothing](an-amend-at-release-one-guards-no-lost-write.md) of those writes. The session file now keeps 1,000 sessions, and the writes of 16.

`TestAReadAtAReleasedReplicaForgetsNoWriteThatWasGivenUp` shows the first with that release's program, and each library has `TestAnOldReplicasTokenStandsBesideOurs`. `TestASessionOutlastsTheUseOfManyOtherTokens` shows the second.
A request to an old replica carries one more token.
