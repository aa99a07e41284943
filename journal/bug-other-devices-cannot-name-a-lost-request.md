# Only the browser that made a `pending` request can say which one was lost

page-5. **Open.** It is what is left of [clients-5](bug-lost-request-was-not-named.md). On the crew's other devices, and for dispatch, the change has the crew, the incident and the write's id, but no unit and no time.

The replicas don't have them to give. A rejected result has no slots, only voters keep the write, and the notice's row keeps just a span for sorting, which also covers fallbacks that shift the time.
The `reason` of the result is no help, since it names the unit only where the write is at hand. A fix needs the needs in the notice, which changes the formats of the result, the link and the base. It was not attempted.
`TestAnotherDeviceSaysWhichPendingRequestWasLost` shows it.
