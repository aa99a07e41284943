# An amend that was made at release 0.1.0 could be undone by one that was given up on

xclients-8, clients-24. It was what was left of [cli-6](a-session-was-forgotten-in-part.md). A crew's amend was lost with its laptop. The crew reset its session, and amended the booking again at a replica of 0.1.0. When the laptop turned up, the first amend committed last and stood.
The same happened if the reset was made at 0.1.0, wherever the amend was (clients-24).

That release doesn't read the part of a token that names such writes, and to name them in the other part makes it refuse the session's reads. So the libraries now name them there only for an amend or a `put_resource`, in a token of its own that later releases ignore.
If 0.1.0 answers, they drop that answer and send the write again without that token. The retry stores nothing more, and gets the result and the token that the write would have had. After a reset at 0.1.0 they work out from the two tokens what was dropped.

`TestAnAmendAtReleaseOneGuardsAgainstAWriteThatWasGivenUp` and `TestAResetAtAReleasedReplicaForgetsNoWrite` show it with the real release, and all three libraries run the cases in `client/testdata/old_replica.json`.
It costs a second request for such a write, which can double a wait that times out, and the libraries now read a token's form. A client that is not ours must do the same, or send `if_version`.
