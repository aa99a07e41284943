# Deciding on several cores

**Decision.** In a flood, *lanes* on other cores guess at the results of the primary's next 256 writes, all against the same tables. The draft then takes the writes in order. It applies a guess unless an earlier write has changed something that the lane read, and otherwise decides the write itself (`bayou/lanes.go`, `state/round.go`, `state/lane.go`).
So the order and every result are those of deciding one by one, and the rules are written once.
