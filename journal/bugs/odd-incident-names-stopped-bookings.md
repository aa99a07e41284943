# Odd incident names made dispatch's lists stop bookings

**Found by** a tester (a model) at 6c765525.

**How it showed.** 30,000 refused books each named another incident, in a ligature that Unicode expands. Every page of `/v1/unfilled` then held the lock for 6 s.

**Cause.** Lists folded each request's incident again to find its priority, and no meter counted that. The names overflowed the memory of recent keys.

**Fix.** Lists find an incident by the key that was stored with the owner. Wherever a read still folds a name, it is charged the length of the key (`fold.Cost`). The index of shortages is shared and can't pause within a batch, so the batch's names are folded and charged first.

**Tests.** `TestAListFoldsNoNameThatItIsNotChargedFor`. The test that walks the routes does not notice if the charge is taken out, since folding allocates few objects.
