# A restart during a return

With `settle --crash-server` the returning camp refused 12 of 249 reads, and its acknowledgements took 491 ms at p99.
The restarted server held reads back until it had all that its peers knew to be on its way, which was the rest of the return. Now it
waits for what its neighbours show, and answers writes `pending` while it replays a long backlog.
