# A restart during a return

With `settle --crash-server` the returning camp refused 12 of 249 reads, and its acknowledgements took 491 ms at p99.
The restarted server holds reads back until it has all that its peers know to be on its way, which is the rest of the return. And its acknowledgements waited for its first replay of the backlog.

It now answers writes `pending` while it replays a long backlog.

**Built and taken out** (`ab6db5a`): a replica that starts in a camp whose views are pinned waits only for what its neighbours show. But a replica can't tell whether its disk is old, and the rule is
that it catches up with the peers that it can reach before it answers. That server could reach a voter, and a stolen laptop's word would have been enough to make it serve early.
So its reads are still refused, with 503, while the camp's laptops answer theirs.
