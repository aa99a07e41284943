# Urgent writes queued although they depended on nothing

reads-10. An urgent book waited behind the backlog for a cancel that was already final, because its slots were tried on the log's tables, which lack the results that have come ahead.
And a waiting cancel, amend or divert that was sent again as urgent always queued, since its own first copy was taken for a write that it depended on.

The slots are now tried on those tables less the bookings that a later commit is known to have moved, and with the resources that one has added. A write that is sent again passes if no other waiting write names its booking.
`replica.TestAnUrgentWriteDoesNotQueueForAWriteThatIsFinal` and `replica.TestAWaitingChangeCanBeSentAgainAsUrgent` show it.

A search, a hold or an outage is still judged by the log alone, so such a write may queue until the log has come. The answer says so.
