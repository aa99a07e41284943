# `cancel` with an amend's id said "applied", and the booking stood

clients-3. `amend` prints its own id first. `cancel` took the id of any write, and the rules apply a cancel that has nothing to free. `hold end` did the same with a mistyped name.

`cancel` now refuses an id that is known to be neither a booking nor a service window, and `hold end` a name that the replica lacks. `--force` sends either. The line of an amend ends with the booking's id.
A replica that is behind the session can't say, and the write is then sent [with a warning](cancel-did-not-say-that-it-was-unchecked.md). Another machine's write that is rejected only for now may be a book, so it gets a warning and no refusal.

`TestCancelRefusesWhatItWouldNotFree` shows it. To cancel a service window now costs a request for each resource, since windows can't be read by id.
