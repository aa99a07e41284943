# A stranger took 250 MB with each request

security-5. The session header was decoded before the bearer was checked, and 1 MB of `1,1,1,…` is half a million sessions.

A header of more than 4,096 tokens now counts as garbled before any is decoded; the clients hold at most 1,024. For a caller without rights, and at the routes that need none, a header of over 16 KiB is handed back unread.
`TestASessionHeaderCostsLittleMemory` counts the bytes. It cost nothing. A stranger can still make the HTTP server hold just under 2 MiB of headers for 10 s on each connection.
