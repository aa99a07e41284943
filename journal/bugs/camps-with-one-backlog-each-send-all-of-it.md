# Camps with one backlog each send all of it

backlog-3. **Mended** by [uploads in ranges](../uploads-in-ranges.md). What follows is how it stood. This is what is left of [settle-3](camps-that-traded-each-uploaded-everything.md). A laptop that moves between cut-off camps leaves both with the same writes. Each hub must send them in order, so that nothing passes what its origin had seen.
A voter tells a hub of what it has already, but that only moves both to the same place. So the backlog takes as long as on one link, and both links pay. [A long fault run](../fault-runs.md#the-run-of-30-minutes-after-the-fixes) failed P7 in this way.
`sim.TestTwoCampsShareTheUploadOfABacklogThatBothHold` shows it. No camp takes longer than it would alone, so a backlog within [the promised size](../../spec/limits.md) is not made late by it.

**The attempt: a leap.** A voter that got a whole message of repeats told its sender to leap. That hub passed over 12 s of its backlog and sent the next 12 s, which the voter set aside. It then went back, sent whatever the voter
still lacked before that point, and told it to take the rest up. So the order held, and no hub relied on another's word. It took a new message, and up to 32 MB that any member could park at a voter on each link.

These are single runs in simulated time, on `thin`. Each gives the seconds until the last write had committed, and the bytes sent up as a multiple of the backlog.

| | as it stands | leaps of 12 s | no longer than the link had been sending |
|-|-|-|-|
| two camps, 3.9 MB | 79; 2.0 | 52; 1.3 | 55; 1.35 |
| four camps, 3.9 MB | 79; 4.0 | 51; 2.5 | 52; 2.6 |
| two camps, 0.8 MB | 18; 2.0 | 18; 2.0 | 18; 2.0 |
| 1.9 MB, and one camp is cut off after 8 s | 41; 1.15 | 40; 1.1 | 40; 1.1 |
| 1.9 MB, in spells of 20 s | 73; 2.2 | 49; 1.7 | 68; 1.9 |
| 1.9 MB, in spells of 10 s | 117; 2.25 | 117; 2.2 | **119**; 2.4 |
| 1.9 MB, in spells of 17 s, of which the camp in front has only 8 | 72; 1.5 | **96**; 1.9 | 72; 1.5 |

**How it failed.** What is set aside is lost with its link. So whoever sends a few of a camp's writes first, and then stops, can make it waste the rest of a spell. That is the last row, and a stolen laptop could do it on purpose.
Shorter leaps mended that row, but by their rule could still waste half of a spell, and they made another row slower. Neither form came near half the time, or sent the backlog about once. We undid it:
a third off a rare return is not worth a new way to slow others, or writes that lie at a voter outside its log.

We weighed having the second camp rest, and did not build it. That saves bytes but no time, and costs the length of a rest whenever the first camp stops.
