# Refilling one voter emptied a second, for one bad byte in an old segment

disk-2. An empty voter reads the whole log from another. That one found old damage, and set its history aside, votes and all. Two of three were then empty, and commits stopped until a restore.

A running voter that meets damage for a peer, a file or a client now keeps its history, raises an alarm, and sends that peer elsewhere (`internal/replica/damage.go`).
It sets the history aside once every other voter has been linked, caught up and following a primary for 3 s. Of two damaged voters the first by name goes first.

`TestDamagedVoterStaysUntilTheEmptyOneIsWhole`, `TestVoterThatIsNeededOutlivesDamageMetForOthers` and `TestDamagedVotersSetTheirHistoriesAsideOneAtATime` show it. Meanwhile a request that needs the damaged commits gets 503 there, even the retry of a write.
Damage that keeps a voter from starting, saving or deciding a write still can't wait.
