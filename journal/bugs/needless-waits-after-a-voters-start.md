# Three needless waits after a voter's start (open)

A tester (a model) found these on real processes. Each stops commits until an administrator acts, and none loses anything. Their scripts are in `known-bugs/voters`. The first two are new with [the cold start](../cold-voters.md).

- **A camp's old server that is retired but not revoked is awaited.** We tried leaving retired servers out of `campServers`, which changed nothing, because only a laptop's status says that it has retired. A server must say so too, and the holds read the same field.
- **A camp that is relayed by another is never heard,** since only direct links count in `Sites`. The same goes for a server that names another site than its certificate's. We have tried no fix.
- **A warm restart just after another voter's death needs the dead one,** unless that is already absent. The counter shows that the restarted voter has forgotten nothing, but the poll makes no use of that. Such a rule needs the model first.
