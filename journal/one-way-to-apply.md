# One way to apply a commit

**Decision.** One function, `view.apply`, carries out every result. A follower only reads numbers into the same `change` that a text decodes to. The ledger keeps a commit's two entries open, so that the general code is cheap.

**Figure.** A commit of the usual mix takes about a quarter less time to apply, and one of a bad day as long as before.

**We would undo** it if a second function for the usual commits were again much quicker.
