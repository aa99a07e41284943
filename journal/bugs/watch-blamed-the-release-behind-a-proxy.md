# Behind a proxy, `watch` blamed the replica's release every two seconds

xclients-3. Where a proxy drops `Emberline-Release`, the stream of changes is refused. `watch` then found in the status that the replica does keep changes, and tried again, for ever. Each time it said that the release keeps none.

It now says once that a proxy drops the header, and follows the bookings that were made here. The libraries' refusal names that cause too. `TestBehindAProxyThatDropsTheReleaseWatchSaysSoAndGoesOn` shows it.
Behind such a proxy an urgent write is still said to wait its turn, although it doesn't.
