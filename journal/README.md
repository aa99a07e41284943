# Journal

Why Emberline is built as it is: each problem, the options, what was measured and what we guessed wrong.
A figure here belongs to the commit beside it, and so do the names of files and tests. [docs/performance.md](../docs/performance.md) has the present ones.
Read [the architecture](../docs/architecture.md) first.

## Where to begin

Each entry opens with the decision as it stands, its figure, and what would make us undo it. The story follows, in the words of its time.

The core has been rebuilt once, and [second-design](second-design.md) says how. Commit 3a356a2 is the last that has the **first core** whole. An entry about a mechanism that is gone says so at the top.
Follow a camp's return from 32 s to 10: [baseline](baseline.md), [bytes-on-the-link](bytes-on-the-link.md), [primary](primary.md) and
[time-to-settle](time-to-settle.md). Then see what real packets make of it, in [separate-machines](separate-machines.md).
For what a crew is promised without a link, read [shown](shown.md), [holds](holds.md) and [open-answers](open-answers.md).
For the hardest part of being correct, read [voter-recovery](voter-recovery.md) and then [changing-voters](changing-voters.md).
For what is still wrong, read [the known issues](../README.md#known-issues), [bugs](bugs/README.md) and [laptop-cost](laptop-cost.md).

These rival designs were built and measured, and can be checked out:

| | lost | at | to |
|-|-|-|-|
| [Encoding on a far link](bytes-on-the-link.md) | rows with zstd | 252374d | columns with dictionaries |
| [Catching up](catching-up.md) | a checkpoint's changed chunks | 973ddb6 | ranges of results |
| [Whom to sync with](partners.md) | uniform gossip | 449e54f | a tree |
| [Replay](replay.md) | everything, always | bcd8347 | what was touched while the tail is short, else everything |
| | only what was touched, always | e115647 | the same |
| [A connected camp's view](precedents.md) | keeping every result that still fits | d9676778 | keeping those whose reads are unchanged |
| | deciding every write again | fbb2e682 | the same |
| [What an owner knows](open-answers.md) | one value, with doubt and trails | 172bb3d7 | a set of open answers |
| [A session's last word](order-belongs-to-requests.md) | fences against streams | 172bb3d7 | counters and lines |
| [Effects](whole-rows.md) | differences, with recalls | 172bb3d7 | whole rows |
| [Proposing](primary.md) | one block at a time | 5eb7ea6 | a pipeline |
| [Lanes between rounds](deciding-on-several-cores.md#waking-the-lanes) | yielding until the next | a882bbc3 | sleeping, between [longer rounds](rounds-of-a-whole-batch.md) |
| | sleeping between rounds of 256 | 91f35393 | the same |
| | a short spin | 01842e1f | the same |
| [A backlog on a paced socket](first-round-trips.md#slow-start) | CUBIC until the first loss | 0e9bd8c | BBR |

Smaller trials that were never committed have figures but no commit. An option that was only *weighed* was not built.

- **P1 to P9** are [the promises](../internal/lab/torture/README.md#the-promises). `settle`, `surge`, `ceiling` and `restart` are [the benchmarks](../internal/lab/bench/README.md),
  and `geo`, `leo` and `thin` are [links](../internal/lab/README.md#links).
- **The starting design** is the one written before any code, and the **targets** were set then too.
- **A busy machine** was shared with other work. Trust its bytes and counts, and compare its times only within one run.
- **Redo** is the number of times that each tentative write is run. A **blind** write is one that was made without a link.
- A camp's **hub** is the replica that has its uplink: the server, or a laptop in its stead.

Older entries use these words of the first core, which [the glossary](../docs/glossary.md) no longer has.

| | |
|-|-|
| **CSN** | A commit's number. |
| **range** | A stretch of the log that had been *trimmed* to its results, once the requests were dropped by *truncation*. |
| **notice** | A commit that was sent without its request, to a peer that had that already. The word now means [what an owner knows](changes.md). |
| **print** | A short fingerprint of a write, by which a retry was told from another write with the same id. |
| **layer** | The tentative view of a short tail, which ran again only the writes that a commit had touched. |
| **pinned** | Said of a view that stayed on an older commit while the log moved on. |
| **prelude** | The start of a backlog, sent on a second connection during the TLS handshake. |
| **haul** | Moving a camp's backlog. Neighbours left the uplink to whoever was hauling. |
| **credit**, **inquiry** | The time that a laptop had to make good its claims, and a laptop's question to a voter about its hub. |

## The shape of a replica

- [second-design](second-design.md): the rebuilt core, with what it gained and what it cost.
- [log-of-results](log-of-results.md): a commit is its result; segments, retries and batches.
- [four-rules](four-rules.md): one overlay, verified progress, sending at once, and gaps; turns at the primary.
- [one-write-path](one-write-path.md): one function takes a write from its arrival to its answer, for the node and the simulation alike.
- [splitting-replica](splitting-replica.md): which parts of a replica have packages, the words that were renamed, and what was not worth deleting.
- [time-of-a-commit](time-of-a-commit.md): a median of clocks, for a few bytes in ten minutes.
- [known-clock-errors](known-clock-errors.md): a neighbour whose clock is wrong as before bears ours out.
- [time-of-a-write](time-of-a-write.md): agreed time flows down, and raw clocks flow up.
- [worked-time](worked-time.md): the rules own the past.
- [overtaken-edits](overtaken-edits.md): a write counts until the next one's moment.
- [rules-revision](rules-revision.md): how `audit` tells which release has decided a commit, at no cost to the usual one.
- [both-bookings-stand](both-bookings-stand.md): a request never takes a unit from a final or a covered booking, and the rules for past time are frozen.
- [where-the-crew-asked](where-the-crew-asked.md): a write records where its units were, so that a substitute is near the fire; what that costs in bytes.
- [needs-that-arrive-out-of-order](needs-that-arrive-out-of-order.md): the last ways in which a need was unlisted or a wrong incident untold, and the exceptions behind them.
- [lost-parts](lost-parts.md): the time that an amend loses while its booking stands becomes a request of its own.
- [timesheet](timesheet.md): pay is a function of the log, and no rule reads it.
- [doubtful-pay-has-a-mark](doubtful-pay-has-a-mark.md): which paid hours the log leaves in doubt.
- [edits-without-bodies](edits-without-bodies.md): a result stands in for a request that the primary lacks.
- [hours-under-a-lost-booking](hours-under-a-lost-booking.md): they count toward a duty limit's warning, from a row of their own.
- [keeping-the-short-cut](keeping-the-short-cut.md): what deleting it would cost, and how it is checked.
- [stored-requests](stored-requests.md): one row for each need.
- [standing-a-hold-down](standing-a-hold-down.md): the camp's own writes are the proof.
- [who-may-cover](who-may-cover.md): a server lends only what an office will wait for, and what it does when it may have forgotten.
- [views-that-lack-what-decides](views-that-lack-what-decides.md): `pending` in place of a guess.
- [disk-errors](disk-errors.md): no room, damage or unknown.
- [salvage](salvage.md): keeping every sound waiting write.
- [sync-before-showing](sync-before-showing.md): a final result is on disk first.
- [deterministic-core](deterministic-core.md): one state machine under one lock.
- [state-in-memory](state-in-memory.md): two million reservations in a laptop's memory.
- [memory-follows-live-bookings](memory-follows-live-bookings.md): dead writes leave memory for a shelf on disk.
- [seasons](seasons.md): closing a season, and how a laptop forgets it by starting from a signed base.
- [effects](effects.md): an operation is written once, and tables and the overlay know only its effects.
- [whole-rows](whole-rows.md): one form of result for the log, a receipt and a forgotten booking; how old results are read.
- [what-a-crew-meant](what-a-crew-meant.md): refusals that stand, amends that outlive their book, worked time and owners.
- [shown](shown.md): deciding a write before it is signed, so that it carries its own answer.
- [holds](holds.md): what a camp without a link can be promised, and how a broken promise names its cause.
- [which-resources-to-hold](which-resources-to-hold.md): what a hold gains and costs, on five kinds of traffic.
- [names-that-look-alike](names-that-look-alike.md): one key for every spelling of a name, which no library can change.
- [free-index](free-index.md): searching a fleet that is fully booked.
- [search-budget](search-budget.md): bounding one write's work, and remembering what conditions have answered.
- [storage](storage.md): what goes on disk, and how we know that it is still there.
- [old-folder](old-folder.md): how a replica notices that its data folder has gone back in time.
- [bases-wait-for-a-backup](bases-wait-for-a-backup.md): why camps keep an archived season until a voter has been backed up.
- [copied-homes](copied-homes.md): how a voter notices that its whole home is a copy.
- [replay](replay.md): running every tentative write again, or only those that a commit touched.
- [precedents](precedents.md): deciding a waiting write again only if something that it read has changed.
- [when-to-rebase](when-to-rebase.md): how often a long tail is worth running again.
- [second-copy-of-waiting-writes](second-copy-of-waiting-writes.md): why damage in one place loses nothing, and what the copy costs.
- [the-primary-copies-parked-writes](the-primary-copies-parked-writes.md): one rule for the writes behind a gap, in place of setting them aside.
- [one-budget-for-reads](one-budget-for-reads.md): how no read can freeze a replica.

## The commit group

- [primary](primary.md): a Raft leader that proposes results, in a pipeline.
- [one-scheduler](one-scheduler.md): a queue for each sender outside the log, a window that follows the primary, and what clients cost a voter's lock.
- [deciding-on-several-cores](deciding-on-several-cores.md): lanes guess at results, and the draft applies those whose reads are unchanged.
- [rounds-of-a-whole-batch](rounds-of-a-whole-batch.md): why guesses failed, and what still limits the primary's rate.
- [admission](admission.md): why others waited behind a backlog, a queue that is short in time, and proposals as columns.
- [the-commit-path](the-commit-path.md): who gets a replica's lock, and how one message a turn held a busy camp up for seconds.
- [who-waits-in-a-mass-return](who-waits-in-a-mass-return.md): each stage against its floor; whose backlog goes first, and a flood that gives way.
- [the-ceiling](the-ceiling.md): what a commit costs the draft and a voter's lock, answers without replay, and what a steady flow costs a camp.
- [voter-recovery](voter-recovery.md): a voter can't tell that its disk is old.
- [changing-voters](changing-voters.md): adding and removing voters, when an old disk holds an old list of them.
- [lost-voters](lost-voters.md): ending the wait for a voter that will never come back.
- [two-offices](two-offices.md): camp servers break the tie when an office is lost.
- [limits-of-two-offices](limits-of-two-offices.md): why commits still wait in some cases, and why a camp server trusts no disk.
- [lone-replicas](lone-replicas.md): a truck is a laptop that is its own site, and one word gives up those that are off.
- [health](health.md): how an office learns who needs somebody.
- [parts-of-the-group](parts-of-the-group.md): how `commit.Group` was split.
- [majorities-and-absent-voters](majorities-and-absent-voters.md): why a majority at three sites can't always elect as plain Raft would.
- [clean-stops](clean-stops.md): restarting the voters while every camp is dark.
- [vacant-sites](vacant-sites.md): why replacing a voter stopped commits for minutes under torture.
- [a-slow-survivor](a-slow-survivor.md): a voter acknowledges ahead of applying, applies in runs, and leads only if it is fast; what its clients cost its lock.
- [slow-primaries](slow-primaries.md): when a primary with a slow disk hands over.
- [replaced-machines](replaced-machines.md): a restored voter shuts out the machine that had its key.
- [two-logs](two-logs.md): how a replica proves that there is another log, and what it then stops doing.
- [one-record-for-a-voter](one-record-for-a-voter.md): what a voter never forgets, and which recoveries need an operator.
- [stranded-writes](stranded-writes.md): sending again what lies behind a gap.
- [a-wait-at-a-stopping-replica](a-wait-at-a-stopping-replica.md): why a stop answers its open waits.
- [overload](overload.md): load must not pass for failure.
- [raft-assumptions](raft-assumptions.md): where we use the Raft library otherwise than it is documented.
- [voter-restart](voter-restart.md): why voters were the first to start from a checkpoint.
- [cold-voters](cold-voters.md): why voters that have rebooted together wait for every site, and the counter that spares a restart.
- [no-voter-alone](no-voter-alone.md): why a single voter never goes on by itself.
- [waiting-for-answers-not-for-timers](waiting-for-answers-not-for-timers.md): handovers and clean stops beside slow disks and over far links.

## Between replicas

- [partners](partners.md): who syncs with whom.
- [any-working-path](any-working-path.md): judging a hub against a rival path, finding a relay, a server that crawls, a voter behind a camp.
- [uploads-in-ranges](uploads-in-ranges.md): how peers that hold one backlog share its upload.
- [coming-home](coming-home.md): how a camp finds itself again after its addresses have changed.
- [bytes-on-the-link](bytes-on-the-link.md): rows or columns.
- [catching-up](catching-up.md): ranges of results, or a checkpoint's changed chunks.
- [receipts](receipts.md): a returning camp's own results ahead of the log, urgent writes, and what they cost.
- [receipts-on-top](receipts-on-top.md): showing a receipt at once, above 200,000 tentative writes.
- [merging-answers](merging-answers.md): the list of changes in a view with receipts, and making the simulation reach such views.
- [a-return-without-a-rebase](a-return-without-a-rebase.md): deciding only clashes again, adopting the hub's replay, or waiting for the final results.
- [paging-the-tail](paging-the-tail.md): keeping a long backlog's bodies and results outside the heap.
- [restart-with-a-backlog](restart-with-a-backlog.md): each stage of a start with 2 million waiting writes, and why it still replays them.
- [receipts-and-rebases](receipts-and-rebases.md): why receipts on top made a return slower, and what applying a whole row costs.
- [a-flood-of-receipts](a-flood-of-receipts.md): applying a receipt to the view only if it comes slowly or somebody asks, and why receipts stay in the overlay.
- [slow-reads-in-a-return](slow-reads-in-a-return.md): they waited for a sync that they didn't need, and for one replay after another at the end.
- [urgent-books-take-what-is-free](urgent-books-take-what-is-free.md): an urgent book waits only if it would be rejected, or get a broken unit.
- [declining-an-express-copy](declining-an-express-copy.md): an urgent write is two copies, so the primary waits for nothing.
- [uneven-traffic](uneven-traffic.md): long notes on thin links, scattered retries, and the shapes that broke nothing.
- [a-trickle](a-trickle.md): catching up on commits that were made one to a block, and backlogs of long writes.
- [signed-commits](signed-commits.md): one seal that survives cutting, joining and trimming, and what to do about claims that can't be signed.
- [signed-writes](signed-writes.md): signing every tentative write for under a byte each.
- [stolen-laptop](stolen-laptop.md): what a thief could still do once everything was signed.
- [resuming](resuming.md): what a drop, a crash or a failover costs, and who keeps the uplink.
- [restart-during-a-return](restart-during-a-return.md): why a camp server that crashed mid-return refuses reads, and why it must.
- [one-break-with-old-releases](one-break-with-old-releases.md): 0.3.0 opens old data by changing one label, and recorded clusters prove it.
- [strangers-and-status](strangers-and-status.md): one budget for all requests without a token; Pebble's cache; how a hung disk and cloned laptops are noticed.
- [coding-the-log-once](coding-the-log-once.md): one chain of frames for all sites, how a link joins it, and why the first design coded the log seven times.
- [turning-to-the-standby](turning-to-the-standby.md): five reasons why a camp stood still when its office was lost.
- [no-step-walks-all-links](no-step-walks-all-links.md): which links a voter looks at after a step, and what still grows with the sites.
- [sharing-the-sites](sharing-the-sites.md): how sites leave a slow voter, and why the voters decide who moves.
- [a-thousand-sites](a-thousand-sites.md): handshakes that pushed each other out, a log that crowded out the commit group, and what a site costs.
- [a-thousand-real-trucks](a-thousand-real-trucks.md): two runs on many machines, and the uplink that stood idle in the first.
- [rows-between-voters](rows-between-voters.md): proposals go as columns only while a link is the limit.
- [tables-that-never-travel](tables-that-never-travel.md): a range coder for the columns, closer predictions, longer messages, and why decoding is no faster.
- [replies](replies.md): a camp's own results, coded against its requests.
- [closer-predictions](closer-predictions.md): 3% fewer bytes from earlier answers and circles, and where the rest go.
- [paying-for-wants](paying-for-wants.md): 2% fewer bytes, and 5 to 8% where many books are rejected; what each prediction gains.
- [cheaper-columns](cheaper-columns.md): the same bytes for a quarter less processor time, and what voters still code twice.
- [what-could-follow-later](what-could-follow-later.md): an annex of notes, which is designed but not built, and a net delta, which doesn't pay.
- [link-version-4](link-version-4.md): columns for places, request rows and many lines; where each byte of a recorded return goes.
- [columns-into-numbers](columns-into-numbers.md): a camp's server decodes segments straight into numbers, and why that gained only a tenth; since replaced.
- [commits-as-patterns](commits-as-patterns.md): a coder of numbers and of texts with holes, which takes two fifths less time and fewer bytes.
- [what-a-return-costs-a-camp](what-a-return-costs-a-camp.md): every microsecond of a server and a laptop against its floor, why the large camp was late, and why sessions gather lines.
- [columns-for-whole-rows](columns-for-whole-rows.md): what the new rules' fields cost on a far link, and why a line has a counter for its name.
- [upgrades](upgrades.md): three numbers in place of one, and what release 0.1.0 tolerates of the next.
- [checks-before-0.4.0](checks-before-0.4.0.md): the upgrade from 0.3.1 on real processes, scripts that need a backup after an archive, and a second reading of changed tests.
- [carry](carry.md): a link that is a USB stick.
- [revocations-by-themselves](revocations-by-themselves.md): how a revocation reaches a replica that takes no writes.
- [a-census-by-key](a-census-by-key.md): one entry for each machine, which every tool reads.
- [a-thiefs-edits-after-his-revocation](a-thiefs-edits-after-his-revocation.md): why they still supersede his crew's.
- [dropping-links-with-0.3.1](dropping-links-with-0.3.1.md): what went with that release, and what had to stay.

## For those who use it

- [durable-outbox](durable-outbox.md): IndexedDB as the redo log of the page's outbox; dating an edit that has waited; slow links.
- [replace-and-partial-loss](replace-and-partial-loss.md): the page subtracts time, to replace a unit and to tell a loss from a move.
- [checks-before-a-save](checks-before-a-save.md): the page's outbox comes first.
- [only-http-1](only-http-1.md): why replicas no longer serve HTTP/2.
- [http-api](http-api.md): who parses, and who merges sessions.
- [generated-clients](generated-clients.md): which part of the TypeScript and Python clients is generated, and what the generators needed of the document.
- [reading-what-users-mean](reading-what-users-mean.md): spreadsheets, headings, times of day and names with commas, without a silent default.
- [calendar-export](calendar-export.md): how an export says what has gone.
- [long-requests](long-requests.md): keeping many tokens and long lists within a proxy's limits.
- [clients-under-the-new-rules](clients-under-the-new-rules.md): remembering tickets, saying that one waits, and offering a release.
- [stale-answers](stale-answers.md): answering a client that has seen more than the replica, and what else a session must cover.
- [session-token](session-token.md): lines and tickets in a token that always passes a proxy.
- [numbered-sessions](numbered-sessions.md): how a change guards against more streams than it has room to name.
- [unanswered-copies](unanswered-copies.md): why an amend whose answer was lost no longer undoes a later one.
- [telling-a-crew](telling-a-crew.md): event streams that miss nothing, and that tell what others do to a booking.
- [order-belongs-to-requests](order-belongs-to-requests.md): counters and lines in place of fences, and how a row remembers every edit.
- [names-of-answers](names-of-answers.md): acknowledging many answers, roaming with `stale=ok`, notes that are given again, and labels that are undone.
- [open-answers](open-answers.md): a list of changes that no order of commits can fool, and how much more it lists.
- [changes](changes.md): keeping what each owner knows in the replicated state, so that any device can be told.
- [lists](lists.md): a page among two million bookings, and 2,000 open pages on one server.
- [long-reads](long-reads.md): a list that grows with the data holds up no write; how doubles are found.
- [partial-imports](partial-imports.md): what a fleet's file leaves out stays as it is.
- [plans](plans.md): a write with its own check and merge is one commit of ordinary steps; how the simulation judges it.
- [duty-limits](duty-limits.md): judging only the time that a write adds, and what stands all the same.
- [level-5](level-5.md): incidents, attributes, telling a crew and narrow rights, at no cost until they are used.
- [level-5-for-users](level-5-for-users.md): listing tokens, keeping a fleet's other columns, warnings in an answer, and what each call costs.
- [positions](positions.md): which of a tracker's reports become writes, and a cursor for a map.
- [unfilled-requests](unfilled-requests.md): what a rejected result must repeat so that any replica can list it, and what that costs a link.
- [planning-shifts](planning-shifts.md): a series is a batch of plain books; importing twice; why the page took 3 s.
- [filling-after-a-return](filling-after-a-return.md): offers for thousands of requests, one row for a refilled loss, and the index of doubles.
- [handover](handover.md): the history since a time, read from the log at any replica.
- [the-first-screen](the-first-screen.md): what a crew's phone and a dispatcher's laptop show without scrolling.
- [the-record](the-record.md): a booking's history, the feed of changed bookings, and hours.
- [slips-in-files](slips-in-files.md): stray quotes, guarded ids, and positions that can hardly be meant.
- [page](page.md): the web page keeps only an outbox, and reads the rest from the replica; signing in by a short code.
- [what-the-page-may-claim](what-the-page-may-claim.md): the page asks or says so where it can't know; prints, outages, zones and proxies.
- [manual-and-specification](manual-and-specification.md): where a rule goes, and where its exceptions go.
- [the-users-manual](the-users-manual.md): steps first, one glossary, and what clicking every step showed.
- [the-operators-manual](the-operators-manual.md): checklists and emergencies that each stand alone, and what typing them showed.
- [enrolment](enrolment.md): enrolling a machine where there is no link.
- [the-fleet](the-fleet.md): seeing every laptop from an office over an idle link, and whose clock ends a token.
- [windows](windows.md): what Windows asks of the storage code, and how a release is built.
- [revoked-majority](revoked-majority.md): when a laptop lets in a voter that is revoked but still votes.
- [revocation](revocation.md): whose booking it is, and which of a stolen laptop's writes stand.
- [urgent-writes-harm-nobody](urgent-writes-harm-nobody.md): which urgent writes now wait, and how many.
- [writes-that-check-what-was-seen](writes-that-check-what-was-seen.md): the three fields of rules level 6.
- [what-the-page-keeps](what-the-page-keeps.md): why the page still has its own copies of two rules.

## Measuring

- [baseline](baseline.md): the plain first version, against which every gain is measured.
- [first-version-figures](first-version-figures.md): every measurement of the first core, up to 1,008 replicas.
- [figures-of-0.4.0](figures-of-0.4.0.md): every run in turns with 0.3.1 and with the first version.
- [figures-of-0.3.0](figures-of-0.3.0.md): the published figures of 0.3.0 and 0.3.1.
- [figures-of-0.2.0](figures-of-0.2.0.md): every published figure of that release.
- [figures-on-the-way-to-0.3.0](figures-on-the-way-to-0.3.0.md): each quiet run of the mass return, and what the collector costs it.
- [what-the-fixes-cost](what-the-fixes-cost.md): a return before and after the fixes of 0.2.0.
- [time-to-settle](time-to-settle.md): where the time goes when a camp returns.
- [laptop-cost](laptop-cost.md): a laptop's CPU, memory, disk and restart, and the target that was missed.
- [steady-state](steady-state.md): whole segments, tables for keys and timer slack; clients during a flood; the aims that are missed.
- [packed-tables](packed-tables.md): calendars and the ledger in as few bits as their numbers need.
- [applying-a-flood](applying-a-flood.md): what commits cost when they come back to back.
- [following-the-log](following-the-log.md): results become numbers in batches, and what each part of a commit still costs.
- [a-log-of-numbers](a-log-of-numbers.md): a hub numbers each segment once for its camp, and each stage of following against its floor.
- [a-flat-ledger](a-flat-ledger.md): rows that change in place, in no more memory than packed ones.
- [applying-in-runs](applying-in-runs.md): a flood collects for 40 ms, so that the caches are warm.
- [doing-less-in-a-flood](doing-less-in-a-flood.md): shelving waits for the end of a flood, and the most that leaving out any other work could gain.
- [one-way-to-apply](one-way-to-apply.md): the first short cut goes, cancelled bookings leave memory, and applying is bound by its instructions.
- [applying-in-half-the-time](applying-in-half-the-time.md): a short cut for the usual commit, orders that wait until they are read, and a laptop after 10 million commits.
- [copying-sealed-rows](copying-sealed-rows.md): a laptop could copy rows for a fifth of the cost of applying, and why it doesn't.
- [starved-camps](starved-camps.md): why a busy camp that lags fell further behind, and which moves need no replay.
- [first-round-trips](first-round-trips.md): the seconds of a return in which the link stood idle.
- [pacing](pacing.md): learning a link's rate, keeping its sockets nearly empty, and sharing a backlog among connections.
- [quic](quic.md): QUIC beside TCP, with no slow start, and what misled its congestion control.
- [a-queue-that-overflows](a-queue-that-overflows.md): telling a shared link's loss from a satellite's.
- [one-camp-at-its-floor](one-camp-at-its-floor.md): five ways in which a link stood idle, and why 9 s and 150 s lie below what it carries.
- [where-an-urgent-write-waits](where-an-urgent-write-waits.md): on `geo` it is the declined express copy, and not the link; a summary spares two in three of those.
- [end-of-a-return](end-of-a-return.md): why receipts stop when the log is near, where a returning laptop spends its time, and the aims for scale that are missed.
- [staying-camps](staying-camps.md): why the other camps waited seconds while one returned; learning a link's rate.
- [short-spells](short-spells.md): links that come and go or work one way, a server that keeps restarting, a laptop that drives.
- [timing-every-target](timing-every-target.md): other mixes of traffic, what the harness and its set-up cost, and timing old builds.
- [each-feature-timed](each-feature-timed.md): the features of 0.4.0 through every interface, on a small and a large input, and four slow lists.
- [link-emulation](link-emulation.md): a satellite link without root.

## Finding bugs

- [simulation](simulation.md): the production code on a simulated clock, network and disk.
- [sweeps](sweeps.md): what the latest sweeps of the simulation found, and why a seed is no cheaper.
- [the-hunt-after-0.3.0](the-hunt-after-0.3.0.md): the searches, a lost set of fixes, and the leads.
- [aimed-scenes](aimed-scenes.md): restores, forces and snapshots in the independent check.
- [what-the-fixes-after-0.3.0-cost](what-the-fixes-after-0.3.0-cost.md): the timings beside 0.3.0.
- [writes-of-revoked-replicas](writes-of-revoked-replicas.md): logging them without taking their ids.
- [what-a-member-can-still-do](what-a-member-can-still-do.md): the open threats, and the fixes that were weighed.
- [judges](judges.md): the model and the simulation under the new rules; what they found; how much more is listed.
- [stories](stories.md): the property test of the timesheet and of requests, whose judge knows only what the crews were told.
- [three-properties](three-properties.md): the property tests of a dark camp, of urgent writes and of duty limits.
- [which-answer-was-heard](which-answer-was-heard.md): a copy records a declared retry and a wait, so that the timesheet need not guess.
- [splitting-the-rules](splitting-the-rules.md): only CEL separates cleanly from `booking`.
- [splitting-state](splitting-state.md): which structures left `state`, and the figures that keep precedents and receipts in the overlay.
- [three-alarms](three-alarms.md): a missed change, a silent stream and an unlisted request, provoked again without their records.
- [fault-runs](fault-runs.md): long fault runs, and real power loss.
- [long-runs-that-go-on](long-runs-that-go-on.md): why long fault runs stood still, and how an overload looked like a fault.
- [where-the-time-goes](where-the-time-goes.md): 58 camps on 64 machines, phase by phase beside the limit, and why the last were last.
- [the-last-returns](the-last-returns.md): the mass returns of 0.4.0, and a trace of where urgent bookings, commits and the offices wait in one.
- [the-stand-in-rig](the-stand-in-rig.md): a mass return at real voters on one machine, and their rate in turns with older code.
- [a-machine-for-each-camp](a-machine-for-each-camp.md): mass returns of 600 and 991 replicas in 0.3.0, a camp that falls behind, and a loss of power everywhere.
- [separate-machines](separate-machines.md): `settle` and `surge` with real packets, up to 1,008 replicas; the mass return; cost against replicas and history.
- [verdicts-before-0.3.0](verdicts-before-0.3.0.md): how each promise fared in earlier releases.
- [planted-bugs](planted-bugs.md): whether the checks can fail, in the first core and in the rebuilt one.
- [aimed-checks](aimed-checks.md): why random faults missed fifteen defects, and how torture now catches them.
- [checking-the-checks](checking-the-checks.md): which changed tests had lost strictness, a hunt for flakes, and a log that passed too quickly to be read.
- [short-ci](short-ci.md): where CI's 55 minutes went, its lanes, and where each earlier check now runs.
- [independent-check](independent-check.md): the check that is kept in the repository, and all its runs.
- [power-cuts](power-cuts.md): real replicas, restarted on the disks that a cut before any sync could leave.
- [suspicions](suspicions.md): what was suspected at 74392d7 and not reproduced, and what came of each.
- [the-hunt-after-0.4.0](the-hunt-after-0.4.0.md): what testers found in 0.4.0 and in its fixes, and what those fixes cost.
- [bugs](bugs/README.md): bugs in the product, and what found each. Every bug since 74392d7 has a file of its own.
