# A majority with an absent voter still needs most camps

**Decision.** Outside two offices, an absent voter counts toward the majority that needs only more than half of the camps. The camps are not left out altogether, though plain Raft would elect without them.

**Figure.** Of three camps, two now do where all three were needed, and of 35 it is 18 where it was 19. With an even number nothing changes. Without the camps, Spin finds a fork in 44,776 states.

**We would undo** it if a voter could prove that its machine was not put back to a snapshot. We would stop marking voters absent at three sites if crashes beside a dead voter proved rarer than the case below.

## The problem

A stress test cut office A off. After 5 s the primary P marked A absent, which left P and B. Then P crashed, one camp of three went dark, and A came back. A and B were a majority and had never restarted, and they elected nobody for as long as that camp was dark.
The rule counted only B, and so asked for the quorum of camps that a minority needs.

## Why the camps can't be left out

We set out to make voters that have not restarted elect whenever plain Raft could. That can't be had together with what absence is for. Take two histories, in both of which A is absent.

1. A is dead. B crashes and starts again. P and the camps answer it, and commits go on. This is why voters become absent at three sites.
2. A is only cut off. B loses P and finds A, and the two commit without any camp. B's machine is then put back to a snapshot, and reaches P and the camps.

B, P and the camps have the same disks and messages in both, so B goes on in both, and in the second it forks the log. One snapshot of one voter is within [the assumption](../model/README.md#the-assumption). `model/check.sh` keeps that fork, as `CAMPS_TOO`.
So the camps that let A and B go on must overlap, in two, with those that answer in A's place.

| option | what it costs |
|-|-|
| Mark nobody absent at three sites | It is plain Raft for voters that run. But while one voter is dead, which may be for days, any crash or restart of another stops commits until an administrator comes. |
| Mark a voter absent only when another restarts | History 2 forks it just the same, since A and B may have gone on by then. |
| Ask all camps for a restart, and only two for the election | One dark camp of 35 would stop every restart beside a dead voter. |
| Count the absent voter toward the majority (chosen) | The wait is left where half of the camps are dark, which with two camps is one. |

That wait takes three faults in order. The primary counts an absent voter again as soon as too few camps are ready, so it must be lost before the camps go dark.

## A second stall, found by reading

An absent voter is still sent the log. If it has more of it than the voter that counts, it refuses its vote, and it may not campaign itself. The two then stood still even with every camp in reach.
The candidate doesn't need that vote: it blocks by itself, so the larger quorum of camps can elect it. It only needs to know that a majority will hold its roster, and a refusal proves that the absent voter runs and hears it.
We first thought of going by the links instead. But a link can be up and deaf, and a roster that nobody can decide would then sit in the log.

## How it is checked

The searches with two honest camps and a stolen one are safe. Two larger ones ran once, storing only hashes: 4.9 million states with any rosters, two terms and a restart, and 19.5 million with three terms, a restart and rival failovers.
We expected a fork if a candidate needed the smaller quorum of camps even without the absent voter's vote, and found none in 1.7 million states: nothing commits until that voter has kept the roster. The code asks for the vote all the same.
