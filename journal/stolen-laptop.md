# A thief at the seams

Signed commits, signed writes and revocation were built side by side, and each passed its own tests. We then read them together as a
thief would. That found seven faults, each shown by a test that failed first; [bugs](bugs.md) lists them. None broke a signature. Two came of
one freedom that signatures leave: an origin can sign two versions of its stream, and honest replicas then hold pieces of both.

Nothing here was measured for speed. Options that lost were weighed, and not built.

## A retry that rested on the thief's copy

A replica that already held a client's write acknowledged the retry, and stored nothing. But the first try may have gone to a thief. He passes it
on, gives no answer, lets a neighbour acknowledge the retry, and has another write committed under the same name. The acknowledged write was then nowhere.

| Option | |
|-|-|
| Make the write again when its twin commits | That takes the client's token, so a warrant and a spare copy would have to be kept on disk for each such retry. |
| Answer only once the copy has committed | A cut-off camp could not answer. |
| **Take a copy of one's own, unless the one at hand was accepted here** | Built. Such a retry now adds a `duplicate` to the log, as one always did when it outran the first copy. |

## A voter's key after its revocation

Old ranges need its seals for ever, so the question is which are new. Putting the commit number of each removal in the roster would be exact, but changes
the commit group. The log has a line already: the revocation's own commit. The command revokes only a voter that has been removed, so that key sealed nothing
later. The API allows the other order, and a revoked primary then goes on sealing; so later seals are refused only from laptops, and no camp with a server can get stuck.

We found no such line for tentative writes. A voter that has lost the primary signs others' writes, and relays keep only that signature. Refusing it would block those honest
streams wherever such a relay is the way out. We left it at first, and [later](revocation.md#what-a-stolen-voter-has-vouched-for) drew the same line as for seals.

## Parked writes that follow nothing

A replica that holds a parked write sends voters nothing, until it has been in touch for 30 s. Each new one began that wait again at the next return, and so did a restart. We set out to bound
that, and wrote the first test of it with real processes. The camp's write was still tentative after a minute: once the wait was over, the parked write itself went to the voter, which ends the link for that.

| Option | |
|-|-|
| One allowance for all parked writes | The thief would use it up, and honest replicas that lose their history would have no protection left. |
| Delete those that have outlasted the wait | The verdict rests on a server's word. A wrong one would destroy an acknowledged write. |
| Judge each write by its age | He fills the gap after 29 s, and parks another. |
| **An allowance for each origin, which is never refilled** | Built. Streams are free, but keys are not. Only time in which no commit is missing counts, so a long catch-up costs an honest origin nothing. |

## Left as they were

- **A ceiling on revocations.** A stolen administrator's token would fill one ceiling for all. One for each name would work, but is a new rule for the state, the layer and both
  models, against a thief who can shut out every laptop anyway.
- **"Another machine has a copy."** A proof of holding shows nothing, since a thief can delete his copy afterward. Asking for two laptops' word would leave a camp of two warned for ever.
- **A write passed on without those that its origin had seen.** To stop that, each run would have to name them, and the budget is a byte a write.
