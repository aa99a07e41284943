# `cancel --incident` pointed to a list that lacks a lost cancel

**Found by** a tester (a model), in 0.4.0.

**How it showed.** In a dark camp the command said that `emberline changes` lists any cancel that turns out otherwise. One was rejected at its commit, and no list had it. Also, a repeat of a series that got 401 or 507 didn't say that the first attempt may be stored.

**Cause.** A change is a difference from what a booking's owner knows, and here the owner's booking stood as it was. The words were those of a series of books.

**Fix.** The command points to `watch`, which tells of the rejection even if it is started later, and to `list --incident`. A refused repeat of a series speaks of the earlier command.

**Not chosen.** To list a dispatcher's failed edit of another's booking as a change, which needs a new rule and a rules level.

**Cost.** `watch` follows the first 400 writes of a series. Beyond those, only the list shows what is still booked.

**Tests.** `TestEndingAnIncidentInTheDarkPointsToWhatTellsOfALostCancel`, `TestARefusedRepeatOfASeriesSaysThatTheFirstMayBeStored`.
