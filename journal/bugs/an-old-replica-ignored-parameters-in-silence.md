# An old replica ignored query parameters in silence

upgrade-6, cli-1. At a replica of release 0.1.0, `free tender:50km,foam` offered a tender without foam. An urgent write passed for urgent there, and a stream of changes stayed silent. `list --all` failed, as it used a route that the release lacks (cli-1).

All three libraries now filter by the tags themselves. Answers have a new header, `Emberline-Release`. Where it is missing, an urgent write gets `queued`, and a stream of changes is refused. `list --all` falls back on the calendars.

`TestWhatAnOldReplicaIgnoresDoesNotPassForDone`, in each library, and `TestListOfAllWorksAtAReplicaWithoutThatRoute` show it. Behind a proxy that drops the header, a new replica passes for old.
