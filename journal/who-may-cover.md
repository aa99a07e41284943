# A cover is given only where an office will wait

**Decision.** A server lends its hold only to laptops that a voter has saved and named to it. A server that starts a minute or more after the last contact in its folder takes itself to have relied on any hold that is still dormant. A retired laptop tells the offices so, and is named no more. None of this changes a rule or the log.

**Figure.** Two ways of losing a covered booking are closed, and a third that we found while tracing a lead. The price is that a laptop which is enrolled or arrives in an outage books without covers, and so does a spare server. A voter sends each server about 35 bytes for each laptop, once for each link and again when the list changes.

**We would undo** the first rule if camps often took on laptops in the dark and needed covers there. A laptop's covered write would then have to reach a second disk before it was called covered.

## The problem

[Standing a hold down](standing-a-hold-down.md) left two losses. In both, the covered booking is only on a laptop that is off, and the server has forgotten that it lent the hold.

- No office had heard of the laptop, so nobody could name it to the wiped server (cover-3).
- The offices had no primary, so the hold was dormant. The server was put back to a snapshot, came up and was heard at once, and the hold never came into force (cover-4).

A study of all open bugs gave one rule for both: an answer says "covered" only if an office will wait for that replica. A hold also waited for laptops that had been retired, which is the same list seen from the other side.

## Which laptops

Voters already named a camp's laptops to its server, for the case that it had lost its disk. Now that list is also the only one that it lends to, so whatever it can forget, it can be told again. The server saves the list, and a voter sends it again whenever its saved census changes. This replaced the code that kept a second server from borrowing.

At first the way round took up to five seconds, as each step waited for its own timer. Two older tests that cut a camp off just after its start then got no cover, and shorter timers mended only one. A server now reports a new laptop as soon as either link opens, and the voter answers at once.

Three holes showed only when we tried to prove the rule.

| hole | what closes it |
|-|-|
| A wiped server returns by way of another camp, and no voter names anything to it. | It answers only once it has been told, and [the names come signed](#through-a-relay). |
| A laptop visits the office, and drives back to its dark camp. The server still lists it, but the office now has it at another site. | After a change of site a laptop borrows nothing until it has been in touch for 10 s. |
| A spare server borrows. No voter names spares, or every hold would wait for the one on the shelf. | Spares no longer borrow. |

## Through a relay

At first only a voter's own link carried the names. That left a loss and a regression. A server that was put back to a copy from before a laptop was enrolled trusted its saved list, and if it returned by way of another camp, it stood the hold down without that laptop. And a relayed camp's new laptops gave no covers, as they had in 0.3.1 (cover-5).

Now a server that has started since the switch trusts only a list that it has been given in this run. It asks for one beside its signed presence, and a voter answers along the same path.

| option | |
|-|-|
| Only wait for a link of its own | It ends the loss in three lines. But each restart of a relayed server would keep its hold in force for days, and cover-5 would stay. |
| Add the laptops to the presence | A relay of 0.3.1 drops fields that it doesn't know, and would so break the signature of the presence too. |
| Name them in the log | `call` makes its laptops answer, so it can't be used while the hold is dormant. Another act needs a rules level. |
| **One signed message, both ways** | About 90 lines. The answer repeats the server's stream and beacon, so a relay can neither alter it nor replay one from an earlier run. |

The voter keeps nothing about a question. If that has brought a new laptop, it stays silent until its census is saved, and the server asks again after the next beacon. So a new laptop covers after two beacons, or about 16 s.
Behind a relay or a voter of 0.3.1 no answer comes, and a restarted server's hold stays in force until it has a link of its own.

## Whether the server may have relied

The study proposed: if there was no primary for 60 s and the server has restarted, put the hold in force.

| option | |
|-|-|
| The voter counts the time without a primary | That is the wrong measure. If the link goes 25 s before the primary does, 35 s without one are enough. |
| The server says that it is new, and a voter that has not heard it lately puts the hold in force | A short power cut at both ends would do that too. And the server, which sees the switch arrive in this run, would trust its empty book and call on nobody. |
| **The server goes by the last contact in its folder** | After a minute a primary would have put the hold in force anyway. So if it is still dormant, there was none, or the folder is an old copy. The rest is the existing path for a server that has relied. |

The contact was noted once a minute, which is why this had been turned down before. While there are holds a server now notes it every 15 s, so a restart of under 45 s is never taken for a long one. The first restart after release 0.3.1 still can be.

A snapshot may be older than the hold, so the server must catch up before it can tell. Meanwhile it says `Unsure`, and its word doesn't count. A voter of 0.3.1 counts it, and may commit a few writes before the switch.

## Retired laptops

The log would be the natural place, but `leave` works only for a keeper, and anything more needs a rules level. So the word goes through the census, like a key, and is believed only from the laptop itself, its own site's server or a voter.

Our first plan had the laptop say it whenever it was being retired, and take it back at a normal start. Voters ignore reports that are less than a second newer, so they could have disagreed for good. The mark is now final for that key, and is made only after every check of `retire` has passed. The laptop saves it first, and never borrows again.

`retire` then stays on for six seconds, without an acknowledgement. If the word is lost, a hold waits as it did before, and the revocation that `retire` asks for ends that.

## The two covers that broke as `gap`

The record of that run is gone. `gap` is documented for a slot that another site takes in the first 30 s of an outage, which no design can prevent, and a random load does that now and then. The fault would be a slot that was taken *after* the cover was given. The simulation accepted any `gap`, and now refuses that kind. In 350 seeds with holds, 1,354 covers were kept and two broke as `gap`, both of the documented kind. No seed met the fault below, before or after its fix.

Reading the two clocks against each other did find such a fault. A camp counts its 60 s from its last word of a *primary*, but the office counted its 30 s from its last word of the *server*. With no primary for 40 s and the link up, and then a cut, the camp gave covers from 60 s on while the hold stayed dormant until 70 s. That takes voters and a link that fail together, as they did in that run, but we can't say that it happened there.

A server without a primary now tells voters how far to backdate its word. We first meant to ignore its word after 20 s, but voters that had all restarted would then have put holds in force beside a linked camp. The cost is that holds come into force after 50 s without a primary, and no longer 60.

## What is left

- A server whose wall clock went back with its snapshot, or a machine that is put back with its memory and keeps its clock, can't tell.
- If the only voter is restored to before it heard of a laptop, and the server is wiped too, nobody knows of it.

## Two smaller changes

**Holds that are over** no longer count toward the 1,024. They stay in the tables, since a result may not remove a hold that its write doesn't name, and replicas look through all holds at each tick. So there is a second ceiling of 4,096 in all.

**The stale clock error** is in [its own entry](known-clock-errors.md#a-clock-that-has-been-set).
