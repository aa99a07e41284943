# Three needless waits after a voter's start (two are open)

A tester (a model) found these on real processes. Each stops commits until an administrator acts, and none loses anything. Their scripts are in `known-bugs/voters`. The first two are new with [the cold start](../cold-voters.md).

- **A camp's old server that is retired but not revoked was awaited.** This one is mended. To leave retired servers out of the list changed nothing, because only a laptop said that it had retired. Now a server and a voter say so too, but only while `retire` runs, so that one which is started again counts again. `TestColdVotersWaitForARetiredServerOnlyIfItHasRunAgain` shows both.
- **A camp that is relayed by another is never heard,** since only direct links count in `Sites`. The same goes for a server that names another site than its certificate's. We have tried no fix.
- **A warm restart just after another voter's death needs the dead one,** unless that is already absent. The counter shows that the restarted voter has forgotten nothing, but the poll makes no use of that. Such a rule needs the model first.

Seed 7100004 of `emberlab sim --offices`, at 39164aec, showed a fourth, which is open. An office that had gone on alone appended the roster that takes the other back, and both its voters stopped. The election then needs a vote from the other office, whose voters refused it. We infer that their logs were the longer. They are still absent, and so can't lead. The camps' consent is the way out, but two of three servers had restarted. To let an absent voter lead under a roster that is only in its log would change what a poll proves, and needs the model first.

Seed 507 with `--holds --agency` was the simulation's own fault. It rebooted the only voter beside a dark camp, and still wanted that camp's hold in force within a minute. It now allows the cold start's wait in just that case.
