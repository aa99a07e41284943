# A long `--wait` undid `reset-session`

xclients-4. It is what was left of [clients-20](watch-undid-a-reset-of-the-session.md). A command that began before the reset saved a token that still had the lost write, and every read exited with 7 again.

Such a command can't just drop its session as `watch` does, since that covers its own write and the result that it is about to show. It now resets that session too, and then saves it.
If no replica answers that, it saves the session as it is, and it takes a second reset. `TestAWaitThatSpansAResetDoesNotUndoIt` shows it.
