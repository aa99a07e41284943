# A running `watch` undid `reset-session`

clients-20. `watch` saved the token that it had begun with, although the reset had replaced it, and reads failed as before.

No command puts such a token back now. The profile also counts resets. A `watch` that finds a new one drops its own session, of which it has shown nothing unsaved, and opens its streams again.
`reset-session` repeats itself if a token was saved while it ran. Other commands that span a reset were [mended later](a-long-wait-undid-a-reset.md).

`TestWatchGivesWayToAResetOfTheSession` and `TestATokenThatWasReplacedIsNotPutBack` show it.
