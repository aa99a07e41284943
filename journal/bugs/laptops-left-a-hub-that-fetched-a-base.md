# Laptops left a hub that was fetching a base

settle-4. A hub passed beacons on at once, but offered only a base that it had adopted. While it fetched one, its laptops heard of commits and got no byte. After 20 s they backed off from it, and fetched the base as well.

A replica now hands its followers each part of the base that its source is sending, as soon as that is on its disk. Parts are signed one by one, and already counted as progress.
A follower that is below the hub's floor gets that first, and no commit is withheld for a base that is still coming. `replica.TestAServerPassesABaseOnWhileItFetchesThat` shows it.

With four laptops on `thin`, three replicas fetched the base and the camp took 74 s. Now one does, and it takes 45 s. The figures are of one run each on a busy machine, so the bytes and the processor time say more than the seconds. No format changed.
