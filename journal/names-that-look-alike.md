# Names that people take for the same

**Decision.** Resource ids, kinds, tags, crews and incidents are compared by a key: Unicode's compatibility caseless form, without invisible characters, and with plain spaces, dashes and quotes.
A request's resources are resolved to their stored ids once, before it is decided. Bodies stay as they were typed, and results have only stored ids.

**Figure.** Resolving costs about 70 ns of the 4 to 6 µs in which a busy machine decided and applied a write of the benchmark, or 1.5%. That is from 60 alternating runs of 3,000 writes each way. A name that is exactly right is never folded.

**We would undo** the folding of dashes and quotes, which goes beyond Unicode's own, if an agency had two units that differ only so. That takes a new rules level.

## The problem

A second fleet file that wrote `t-14`, or `Tender 7` with a no-break space, added a twin. A fallback then gave the one truck to a second crew, and both results were final.

## Keeping the key fixed

Results depend on the key, so it must not change with Go's or a library's Unicode tables.

| | |
|-|-|
| A generated table. | Not built. It is safe whatever the library does, but is thousands of rows and a second implementation of the normal form. |
| `golang.org/x/text` as it is. | A character that a later Unicode assigns would start to fold. |
| **That library, only on the characters of Unicode 15.0.** | Unicode's stability policy fixes their normal form and case folding. Spaces and invisible characters have no such guarantee, so those are our own lists. |

A test has the digest of the keys of every character in the planes that are in use, each between combining marks. It gave the same digest with the library's tables for Unicode 15 and for 17.
The library swaps the two cases of Cherokee where it should choose one, so the package chooses.

## Where to resolve

- **At the accepting replica, by rewriting the body.** A camp may not have the resource yet, and two copies of a request would then differ.
- **In every lookup of the state.** The rules also compare names with each other, as when two needs want one unit, and each such place would have to fold.
- **Once, in the rules, on the decoded request.** Nothing after it sees a second spelling.

What a crew was shown is stored as the choice that each need got, so it came back in the typed spelling, and no longer equalled the result. A hint now carries the stored id, only where that differs.
Shown slots are resolved too, since a camp's waiting put can lose to an office's in another spelling. The crew's booking is then as it was shown, and is no change.

A search skipped all resources with the same tags once a condition on `kind` and `tags` had failed, since all had one kind. Conditions see names as they are stored, and one search now meets several spellings. So it skips only for a condition on tags alone.

## The costs of conditions

The same care applies to CEL, whose costs decide `too_costly`. Its library takes the latest cost model by default. We pin revision 1, which gave the same costs as before, and a test has eight of them.
To charge only our own count would need bounds for every string function. Those would be so far above the usual cost that conditions which work today would run out, so we didn't build that.
