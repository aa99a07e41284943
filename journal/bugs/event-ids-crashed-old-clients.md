# The event stream crashed the Python client of 0.1.0, and repeated commits to it

upgrade-3. Release 0.1.0 says that an event's id is a commit number, and that each commit comes once. This release added a session token to the id whenever the stream had shown something
beyond its place in the log, and sent early results twice. The old Python client calls `int` on the id, and the old judge of `torture` objected to the repeats.

Both now happen only in a stream that asks with `ahead=true`, as the three libraries, the command line, the page and `torture` do. Release 0.1.0 ignores the parameter.
A plain stream of the log gives changes once it has caught up, and a final result only in its place. A plain stream of named writes still gives early results, and its id is then the last of their commits, so that it covers them.
`TestAPlainStreamKeepsToTheLog` and `TestAPlainStreamGivesNoResultAheadOfTheLog` show it.

The cost falls on programs that don't ask: in a large return they hear that a result is final only when the log brings it. At first [they heard nothing of it](plain-stream-hid-a-lost-slot.md) until then.
