# The independent check plays aimed scenes

**Decision.** `check/run --aimed` plays [seven scenes](../check/README.md#aimed-scenes) one at a time, under load and before the random faults. With them the check finds two forks in the programs of 28fc2a94. We would mix a scene into the random faults only if no other fault could make it lose commits by right.

## The problem

Two million commits under random faults showed no fork at 28fc2a94, while reading the code found eight ways to one. Each takes several faults in one order, and the random faults spare a majority of the voters' disks on purpose.

## What the scenes find at 28fc2a94

| seed | scene | result |
|-|-|-|
| 12 | Snapshot of a lone office | Two logs, under lines "3, 4" and "5, 49". The replicas never settle. |
| 12 | Damaged writes | The laptop doesn't start, under line 51. Line 60 fails too, once the scene has wiped it to go on. |
| 12 | Wrong clocks in touch | Writes are dated a day ahead and seven hours back, under line "62, 74". |
| 14 | All voters restored | They elect a primary beside the dark camps, and there are two logs. |

Many other lines fail there too, but prove nothing about the scenes: the judge has the rules of level 4, and that release refuses `rewrite`. The revocation and the damaged history showed no fault of their own. The low disks were not tried on it.

## What failed, and what was left out

- **Restoring only the voters' data showed no fork** at seed 12. The marks beside their keys still named the later commits, so the old release waited too. The scene now also restores an old copy of each identity, as the guide does after a lost majority.
- **No scene gives commits up.** Under load the voters nearly always have commits that no camp has, so going on from the backups would lose some by right. The judge would then need two logs. The scenes bring the true folders back instead, and lines 1 to 10 stay as strict as before.
- **The history is damaged only in its log files.** A start reads those whole. Damage to a table could come to light later, beside another voter's lost disk.
- **Starts without a network, new addresses and revoked replicas are missing.** The lab has only loopback addresses. A revoked replica needs more rules in the judge.
- `emberlab torture` got only the damaged history.

A model that had read the product's code wrote the scenes and the changes to the judge below. So those are less independent than the rest of the check, and they have had no second reader.

## Runs

Each seed ran once, on 32 shared cores at a load of about 45 to 130, while the rules were still changing. The violations are those that the judge gave at the time. The runs without `--short` had 12 to 18 crews, one laptop in each camp, and 20 to 40 s of random faults.

| seed | flags | code | commits | lies caught | violations |
|-|-|-|-|-|-|
| 1 | `--short` | feb49da4 | 17,084 | 144 of 149 | none |
| 2 | `--short` | feb49da4 | 17,960 | 147 of 157 | none |
| 11 | `--aimed --wide --offices 2` | feb49da4 | 65,013 | | none |
| 13 | `--short --aimed` | 63c2abc2 | 32,425 | 154 of 157 | 20, which were false (a, b, c) |
| 15 | `--aimed --voters 5` | 7be9b3f1 | 27,219 | | 50, from rules for requests that the judge had yet to learn |
| 3 | `--short` | 67ffcdc1 | 16,867 | 145 of 157 | none |
| 16 | `--aimed --wide --offices 2` | 67ffcdc1 | 61,644 | | 21, which were false (d, e) |
| 4 | `--short` | 7def2f91 | 16,383 | 144 of 157 | none |
| 17 | `--aimed --wide` | 83d105b2 | 53,957 | | none |
| 5 | `--short` | e5f7aa03 | 17,017 | 143 of 150 | none |
| 18 | `--short --aimed` | e5f7aa03 | 34,693 | 153 of 157 | **1 of "62, 74"**, and 3 that were false (f, g) |
| 6 | `--short` | e5f7aa03 | 18,616 | 143 of 150 | none |

No lie was missed; the others had no place.

**The one of seed 18 is a fault of the product.** A camp's server with a right clock started again to take an archive's base. Its laptop's clock was an hour fast, and a write in that instant was dated an hour ahead.

A three-minute `torture` with seed 5401, at fa506a69, broke "no needless wait" eight times. In the first, a cut-off server took 1.95 s to acknowledge a write. That is untraced.

### Where the judge was wrong

- (a) It took a write by which a replica joins a hold's keepers for a new version of the hold. That record lacks the write's `act`, so it still fails; later ones pass.
- (b) It let a late retry leave one copy without the ticket's terms. An urgent one leaves two.
- (c) It gave future time to a cancelled booking, for an amend that a release with a future `at` had overtaken. The specification allowed that reading, and now says what the product does.
- (d) It did not count a covered book that takes a booking's request among the writes about that booking.
- (e) It listed a lost book under its first crew, though a later amend had given it another.
- (f) It did not allow the line that an edit gains when it is sent again after damage.
- (g) It blamed an urgent book's refusal on the cancel that it had passed. Other bookings had been in its way at its replica, and ended before its commit.

Of these, (b) and (g) are as old as their rules, and could fail any run.

## Still open

The failover of 10.3 s and the break of promise 44 that were seen on a crowded machine did not come again. The first is untraced, and [the second has a likely cause](three-alarms.md#promise-44-of-the-independent-check). No run broke line 83. Five records also pass line 44 with 1.9 s of grace in place of 5.
