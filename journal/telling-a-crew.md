# Telling a crew

**Decision.** A stream never relies on what a replica remembers of its client. A resumed stream repeats every tentative result. A stream may also name writes and bookings, and then
says how each stands, and again whenever that differs from what it last sent. `watch` and the page use that second kind.

**Figure.** In a cut-off camp with 200,000 tentative writes, this was the slowest of another client's reads while one stream opened. There were three runs, on a busy machine.

| stream | slowest read |
|-|-|
| From now on | 6 to 24 ms |
| Naming 500 writes and their bookings | 7 to 9 ms |
| Resumed, with a prefix that matches nothing | 451 to 529 ms |

The last is slow because the replica spells out every tentative result under its lock, and the prefix is applied afterwards.

**What would undo it.** If the state could list one owner's bookings, a client would not have to name them, and a crew would also hear of those that it made on another device.

## The problems

- A booking went from `booked` to `rejected` while its laptop was off, and the resumed stream never said so. A result counted as changed only if one process had executed the write twice, with different results.
- A result could change or commit between a write's answer and the opening of a stream. Now a stream whose session awaits results starts from that session's last answer.
- `watch` was silent when a dispatcher cancelled a booking or took its resource out of service, because neither changes the result of any write of the crew's. The page found out by asking every 4 s.

## Following the state, not the writes

The other way, which was only weighed, is to look at each write, and to tell the owners of the bookings that it touches. That needs one mechanism for commits, another for tentative writes,
and a third for tentative writes that are undone. It also needs the requests of commits, which replicas drop.
Comparing the state with what was last sent covers all of these, and resuming, in about 100 lines. Its cost follows the number of ids, so a stream looks at most ten times a second.

A stream that names nothing still holds only results, so no existing reader meets a new kind of event.

Our first version read the bookings before the results, so that a crew would hear of its own write first. But a changed result then had the last word, even if a dispatcher had cancelled the booking since.
Now results come first, and each is followed by its booking. In a rare race `watch` may tell the same change twice.

`watch` tells the user's own amends from those of others by the profile that all commands share. When another command adds a write to it, `watch` opens its stream again with that command's session.

## Why the checks missed these

The simulation and `torture` have no event streams. The independent check found that streams miss no commit, which is true.
The one test of a changed result made the change while the replica was running, and no document promised that `watch` tells of other people's writes.
