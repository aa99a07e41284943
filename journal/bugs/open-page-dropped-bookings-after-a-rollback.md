# After a rollback an open page had its bookings refused, and dropped them

upgrade-4. Release 0.1.0 refuses the field `keep`, and the page took that 400 as final. It also threw on that release's status, and noticed a rollback only when it was loaded. A page that was closed left its outbox where 0.1.0 never looks.

The page now sends again without `keep`, says that the machine has gone back, and opens the older page once nothing is left to send or to tell. At level 1 it also puts each unsent write, and its session, where the older page finds them.
If that page has had an answer to such a write, today's doesn't send it again. `TestOpenPageGoesOnAfterARollback`, `TestReleaseOneSendsWhatThePageLeft` and `TestPageDoesNotSendWhatReleaseOneHasGivenUp` show it. [The page's limits](../../spec/page.md#limits) say which writes the older page has no room for.
