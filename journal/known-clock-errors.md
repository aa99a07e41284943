# A wrong clock is read with its known error

**Decision.** While a replica has the voters' time, it notes how far off each neighbour's clock is, and saves that. A clock that is later off by the same amount bears the replica's own out. The time itself outlasts a restart if the machine stayed on, which Linux tells by its boot id and uptime. Elsewhere it outlasts only a restart inside the process.

**Cost.** One small note, written when an error changes. If a lone voter and its laptops were all wrong alike, and only the laptops are set right while linked, the voter goes on by its wrong clock.

**Undo it if** wrong clocks turn out to wander by more than a minute between meetings. They then count as unknown, as they did before.

## The problem

Two bugs had one cause: a replica forgot what it had seen of the clocks. Two wrong laptops [stopped a lone voter](bugs/two-wrong-laptops-stopped-a-lone-voter.md), and one fast laptop [dated a restarted server's writes](bugs/a-fast-laptop-dated-a-restarted-servers-writes.md).

By the clocks alone each looks just like a case that needs the opposite answer:

| What the replica sees | It may be | Or |
|-|-|-|
| After a start its clock is just past the saved time, and a laptop's is hours later | a fast laptop | its own clock [stood still while it was off](bugs/a-clock-that-stood-still-won-a-tie.md) |
| Two laptops agree, hours ahead of a voter that noticed nothing | two fast laptops | its virtual machine was paused |

In the last column its own clock is slow, and to believe that erases worked hours. So a fix needed more evidence, and not another order of preference.

## Options

All but the last two were only weighed.

| | |
|-|-|
| A server or voter keeps its own clock against laptops, unless it is behind the saved time | The shortest, and our first plan. It gets both cases of the last column wrong, each with one wrong clock. |
| Keep its own if that is well past the saved time | It helps only after a long power cut, and trusts a clock that came back in the wrong zone. |
| Answer `pending` while two clocks differ | A dark camp could book nothing until somebody set a clock. |
| Let a lone voter learn the time from a laptop that agrees | It would then tell that time to all other laptops, which could no longer outvote the pair. |
| **Note the neighbours' errors** | A wrong zone lasts, so the usual wrong laptop is known long before it matters. |
| **Carry the time within one boot** | It covers a laptop that goes wrong while the program restarts. |

## When an error may be noted

A first draft noted errors whenever any clock agreed with the replica's own. A wrong server and one laptop that had taken its time would then have discounted each right laptop as it arrived. So a replica that doesn't vote notes errors only while its clock has the time that a voter told.

A reading counts only if a link that bears the replica out has spoken since. After a pause of the whole machine, dead links still seem to agree for some seconds, while the laptops link again with the right time.

## What is left

A laptop that was never met with its error can still date a server's writes after a true power cut. Two such laptops that agree, and are not behind the last agreed time, still make a lone voter wait. Nothing tells those from the last column above. `status` says which clocks to set.

## A clock that has been set

The rule had a fault of its own, which its review found. A noted error could be stale. Two laptops that were three hours slow were set right while their server was off, and the server came back three hours fast. They then seemed to bear it out, and writes at all three were dated three hours ahead, where 0.3.0 dated the laptops' rightly. It takes two errors that are equal to within a minute. The review proposed to heed no error once the replica's own clock disagrees with a time that it has carried. That would not help after a power cut.

Now a replica that doesn't vote tells, with its clock, how often that has been set, and a neighbour drops the noted error when the count has changed. To count every jump would have undone the whole rule: a suspend looks like a clock that is set ahead, and laptops sleep every night. So it counts only a jump back, or one ahead by just as much as it knew itself to be slow. A clock that is set while the program is off can't be seen. The count travels as one more name in the list of clocks, which release 0.3.1 ignores from anybody but a voter.
