# The time of a write

**Decision.** A write's `accepted_at` comes from the clocks in reach, in [the order that the specification gives](../spec/events.md#the-time-of-a-write). The message that servers already sent to voters now goes over every link, in both directions, and carries the sender's agreed time.

**Cost.** About 30 bytes each way when a link opens, when a clock is set, and every ten minutes. A lone voter with one camp server stops committing while their clocks are over a minute apart and nothing bears either out.

**Undo it if** that wait proves worse in the field than a wrong date.

## Options

| | |
|-|-|
| The last beacon, plus the time run since | A beacon has the primary's own clock, so one wrong clock would date every replica's writes. It can also be hours old, if a relay hoards it. |
| Keep the offset of the own clock, and apply it after a sleep | Somebody may have set the clock meanwhile. The two look alike. |
| Count the replica's own reckoning as a vote | A paused virtual machine stops its wall clock and its monotonic one, and would outvote its server. |
| Let the camp's majority outvote the voters | A camp's laptops often take their time from one server, and are wrong together. |
| Have servers tell voters their best time, not their clock | The voters would hear their own word back, and could never be corrected. |
| **Agreed time flows down, raw clocks flow up** | |

## Sleep

A sleep and a clock that is set ahead look the same: the wall clock leaps, and the monotonic one doesn't. After a leap a replica disregards all that it heard before, and tells its peers, who answer with the time. So the doubt lasts one round trip, and in it the replica goes by the later time, which keeps hours.

## Holding commits back

With no agreed time the primary holds back every commit, and not only those that depend on the time. Every edit does, a stream's writes commit in order, and a write must follow those that it has seen, so little could pass. The one write that must take effect, the revocation of a server that lies, ends that link while it is still tentative.

A server says the time straight after its `Hello`. Sent any later, it could wait behind a backlog that the voter won't read until commits go on.
