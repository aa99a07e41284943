# An amend that is made at release 0.1.0 can be undone by one that was given up on

xclients-8. **Open.** It is what is left of [cli-6](bug-a-session-was-forgotten-in-part.md). A crew's amend is lost with its laptop. The crew resets its session, and amends the booking again at a replica of 0.1.0. If the laptop turns up, the first amend commits last and stands.

That release doesn't read the part of a token that names such writes, and it can't be changed. Naming them in the part that it does read would have it refuse the session's reads, which is what the reset is to end.
Amend at an upgraded replica, or with `--if-version`, as the page always does. `TestAnAmendAtReleaseOneGuardsAgainstAWriteThatWasGivenUp` shows it.
