# One deterministic state machine under one lock

**Decision.** Everything that decides anything is one state machine under one lock, with no goroutine, socket or clock of its own.
It has since been [split into parts behind one `Step`](second-design.md).

**Figure.** The options were not measured. What the choice bought is [a simulation](simulation.md) of the production code, in which a seed repeats a run exactly.

**We would undo** it if the one lock limited a replica even with all slow work moved outside it.

**What is gone.** The single `Replica` object, which returned `Effects`, is gone. Commit 3a356a2 is the last that has it.

## The problem

A replica does many things at once: it accepts writes, syncs two stores, talks to
dozens of peers, takes part in Raft and replays a tail. The bugs that matter are in how those interleave,
and we want a simulation to find them in the production code, not in a copy of its logic.

**Options.** These were weighed on paper; only the last was built.

1. A goroutine for each concern, with channels between them. It reads naturally, but a simulation would
   have to control Go's scheduler, and a seed would not reproduce a run.
2. Pure `bayou` and `booking`, with routing, readiness and the group's wiring in the shell. The simulation
   would then have to rewrite just the parts that are most likely to be wrong.
3. Everything that decides anything in one state machine, `replica.Replica`, which returns `Effects`.
   The shell, `node`, only moves bytes and holds one mutex.

**The choice** is 3. The cost is that one core does all the deciding, so nothing slow may happen under
the lock. Three rules keep it so:

- Disk writes, encoding, decoding and the reading of old history happen outside it.
- Nothing is queued for a peer but small control messages. The writer asks for the next batch when its
  socket has room, so a slow peer holds no memory and gets larger batches, which compress better.
- Long jobs are cut into slices by counted work, not by time, so that they are deterministic too.

At first the primary executed and encoded its proposals under the lock too. That became the limit on the commit rate;
see [the primary](primary.md).
