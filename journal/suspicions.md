# The suspicions, and what became of them

The search for bugs that found about a hundred also left 32 suspicions, which had only been read or seen once, and two asides. This is each of them, how it was tried, and the verdict.
"A test" means one that was seen to fail before the mend; the linked file names it.

## Commits and disks

| Suspicion | Tried how | Verdict |
|-|-|-|
| A camp that reaches only a voter which is low on disk is heard, has no way to the primary, and relies on a hold that is still dormant. | a test | Real, [mended](bugs/stranded-camp-got-no-hold.md). |
| `--lost` waits for every commit that a linked camp claims. A camp that has started from a base beyond the remaining voters can't deliver them. | a test of three voters and a camp | Real, and [open](bugs/the-removal-of-a-lost-voter-waited-for-an-archived-commit.md): a mend forked the log, and was undone. |
| The same, when all remaining voters are behind the archive. | the same test, with a disk put back; and real processes, restored from before an archive | They do wait, and must: only the lost voter had those commits, and to go on would fork the log. [The guide](../spec/storage.md#an-old-data-folder) says so. |
| A replica that has a voter's revocation but no base takes a laptop for a forger, if that offers a base which this voter signed before. | a test | Real, [mended](bugs/a-laptop-with-an-old-voters-base-was-taken-for-a-forger.md). |
| `retire` vouches for an empty or old data folder without a look at the mark. | a test | Real, [mended](bugs/an-empty-backup-replaced-a-good-one.md). |
| A damaged `emberline.json` is answered with "choose another folder", although the writes beside it are sound. | a test | Real, [mended](bugs/a-damaged-tail-cost-the-history.md). |
| Under "Lost majority", a write that a new voter acknowledges in its first 10 s has gone to nobody, and the guide then moves that folder aside. | by reading; the new guide is run as a test, but the old one was not | Real, [mended](bugs/a-damaged-tail-cost-the-history.md) in the guide. |

## Links and settling

| Suspicion | Tried how | Verdict |
|-|-|-|
| A neighbour that is catching up is sent no tentative writes by its source until it has finished, so they may have no copy for that long. | a laptop with a write and eight blocks, and an empty server | It is so, and no bug. The write follows the last block, since it may rest on those commits, and `uncopied` counts it throughout. |
| A neighbour that links anew is queued all filed receipts at once, and over 8,192 would end each new link. | a test | Real, [mended](bugs/receipts-overflowed-a-new-link.md). |
| A laptop whose own disk or processor is slow would back off from its source for 30 minutes. | a test | Real, [mended](bugs/a-slow-laptop-blamed-its-source.md). |
| After all voters are restored to an earlier term, each laptop would back off from its hub until it had been to a voter itself. | a test | Real, [mended](bugs/a-learner-keeps-a-forgotten-proposal.md). |
| A server says `Behind` while one write that it held during an outage has not committed, so a write that the voters refuse for good would keep its camp's holds in force. | a server with a write that follows nothing, in `TestAWriteThatFollowsNothingDoesNotKeepAServerBehind`; the checks of signatures, by reading | Not real for such a write. The one other way that we found is [the thief's chain](bugs/a-thief-went-on-from-a-voters-chain.md), which is mended. |

## Thieves

| Suspicion | Tried how | Verdict |
|-|-|-|
| A voter takes a camp server's site from its Hello, so a stolen server could pose as a dark camp's. | a test | Real, [mended](bugs/server-posed-as-another-camps.md). |
| A laptop that claims a way to the primary stays the parent of a cut-off server, which then never gives covered results. | a test | Real, [mended](bugs/false-way-hid-a-cut.md). |
| A thief's condition that doesn't compile takes several times what the rules charge. | 4,000 random conditions, and a test | Real, [mended](bugs/a-condition-that-failed-to-compile-was-undercharged.md). |
| A thief whose writes a stranded voter has signed could continue their chain under another token. A relay would take those, and a voter refuse them. | a test | Real, [mended](bugs/a-thief-went-on-from-a-voters-chain.md). |
| Aside: a voter's deletion does nothing if a parked stream ends at the highest `Seq`. | it had been seen | Real, [mended](bugs/thiefs-parked-writes-stayed.md). |
| The link's new coding of papers, positions and fences could let a peer's frame panic a decoder. | by reading, five minutes of drawn symbols, and half a minute of each fuzz test | None found. Besides, a panic in decoding ends only that link. |

## Rules and reads

| Suspicion | Tried how | Verdict |
|-|-|-|
| A cut-off camp's view has its hold dormant, so a covered booking can be shown as lost until the link returns. | two tests, and three mends | Real, and [mended](bugs/a-camp-shows-its-covered-booking-lost.md). |
| A mark that is sent again after a later mark of the same version lists an outage again. | a test | Real, [mended](bugs/a-resent-mark-listed-an-outage-again.md). |
| With `divert`, a search reads up to 545 claims for each resource and is charged for none. | a test | Real, [mended](bugs/a-divert-read-claims-uncounted.md). |
| Aside: a view with results ahead of the log shows changes whose kind doesn't fit `now`, or that have no cause. | two tests, and a probe in 250 seeds of the simulation | Real. [Mended](bugs/an-early-change-did-not-fit-its-booking.md) in part, and [**open**](bugs/an-early-change-can-lack-its-cause.md) for the rest. |
| A 503 to a write hands back a token that names it. If the write was never saved, the session gets 503 everywhere. | a test | Real, [mended](bugs/session-waited-for-a-write-that-was-never-saved.md). |
| A new stream, of a session whose waiting write has committed below the floor, skips it without a 410. | a test | Real, [mended](bugs/new-stream-skipped-an-archived-result.md). |
| `POST /v1/upgrade` leaves its write out of the session, and the documents don't say so. | by reading | Only a gap in [the documents](../spec/sessions.md#sessions), which now say so. |

## Clients and upgrades

| Suspicion | Tried how | Verdict |
|-|-|-|
| `watch` reads the rules level once, and never follows the list of changes after an upgrade. | a test | Real, [mended](bugs/silence-passed-for-good-news.md). |
| When a token is refused, the sign-in form says nothing of the writes that wait. | a test in a browser | Real, [mended](bugs/page-disowned-a-stored-booking.md). |
| `import --wait` looks only at the last write's final result. | a test | Real, [mended](bugs/wait-ended-well-though-nothing-was-final.md). |
| `audit` compares no effects, so a cancel that frees nothing would pass. | a test | Real, [mended](bugs/audit-passed-a-wrong-effect.md) for bookings. |
| `changes --seen` and the libraries' `acknowledge` ignore the result of the `seen`. | a test in each library | Real, [mended](bugs/silence-passed-for-good-news.md). |
| A restored profile gives ids twice while its counter is ahead of the clock. | a test of the command line, and one in a browser | Real, [mended](bugs/a-restored-profile-gave-an-id-again.md) as far as a copy can tell. |
| The session file keeps 16 tokens, and drops the oldest one's session without a word. | a test | Real, [mended](bugs/a-session-was-forgotten-in-part.md). |
| Python's `events` raises `InvalidURL` for as many ids as the API allows. | a test | Real, [mended](bugs/python-could-not-follow-many-ids.md). |
| A read at an old replica makes a client forget the writes that a reset gave up on. | a test with release 0.1.0 | Real, [mended](bugs/a-session-was-forgotten-in-part.md). An amend there is [another matter](bugs/an-amend-at-release-one-guards-no-lost-write.md). |
| `list --all` and the libraries' `bookings` use a route that 0.1.0 lacks. | a test | Real, [mended](bugs/an-old-replica-ignored-parameters-in-silence.md) for `list --all`. The libraries' `bookings` still fails there, with an error. |
