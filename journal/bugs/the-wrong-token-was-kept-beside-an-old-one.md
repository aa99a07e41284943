# Beside an old replica's token, the clients kept the wrong one of their own

xclients-2. [The mend of cli-6](a-session-was-forgotten-in-part.md) kept a session's oldest token when release 0.1.0 answered. With an event stream open, the oldest is often an event's id, so the writes that were given up on were forgotten as before.
The page had no such mend at all. And behind a proxy that drops `Emberline-Release`, the first token stayed for ever.

The libraries and the page now keep exactly those tokens that record something which that release drops, and only if the answer's own token records nothing of the kind. Such a token begins with `g`, so tokens are no longer quite opaque.
`TestAnOldReplicasTokenStandsBesideOurs` and `TestTokensDoNotPileUpBehindAProxyThatDropsTheRelease`, in each library, and `TestAnOldReplicasTokenStandsBesideThePages` show it.
