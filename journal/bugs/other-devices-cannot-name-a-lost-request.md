# Only the browser that made a `pending` request could say which one was lost

page-5. It was what was left of [clients-5](lost-request-was-not-named.md). On the crew's other devices, and for dispatch, the change had the crew, the incident and the write's id, but no unit and no time.

The replicas didn't have them to give. A rejected result has no slots, only voters keep the write, and the notice kept just a span for sorting.
A notice without slots now has the first choice of each need in the place of that span, and the list gives them as `asked`. The page and the command line show them.

`TestAnotherDeviceSaysWhichPendingRequestWasLost`, `TestAChangeWithoutSlotsSaysWhatWasAskedFor` and `TestTheLargestRequestThatIsLostFitsInAResult` show it.
Each such notice is longer by about a dozen bytes for a need, in its result and in memory, and by 4.5 KB at most. The formats of notices at rules level 2, of link version 2 and of checkpoints have changed.
