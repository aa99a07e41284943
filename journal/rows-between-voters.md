# Rows between voters

**Decision.** The primary proposes blocks as compressed rows. It uses columns for 2 s whenever its sender to some voter has been blocked for half of the last 100 ms (`replica/proposals.go`).

**Figure.** Where the link is not the limit, that saves the primary 7 to 12 µs a commit, and a follower 4 to 8. Voters send each other 73 bytes a commit in place of 21, or 137 in place of 46 on a bad day.

**We would undo** the columns altogether if every office had an uplink of a gigabit.

## The problem

[Columns](admission.md#the-form-of-a-proposal) were used whenever 128 KiB of proposals were in flight. At 50,000 commits a second and 30 ms between offices that is always so, on any link. They cost the primary 10 µs a commit, and 23 on a bad day.

## Options

- **Rows only** would delete the most code. But an office with 100 Mbit/s would then carry 420 MB of rows to three voters in the return of 58 camps, on top of about 600 MB for its camps, where columns take 130. Older primaries also send columns, so the decoder must stay.
- **Going by how long proposals take to commit** would choose columns when a follower is short of processor time, and make that worse.
- **Having followers time the arrival of long frames** works on any system, but needs a new field and two thresholds.
- **Going by the sender's wait** needs neither. On Linux a socket takes only 64 KiB that it can't send at once, so the wait is the link's. On other systems the socket's buffer hides it for longer.

Columns end the wait, and so hide whether they are still needed. That is why they last a fixed time, after which rows are tried again.

## Figures

These are of `bench voters`, in single runs unless three are given. The second build also has the changes of a few other commits.

| | columns while 128 KiB are in flight | rows unless blocked |
|-|-|-|
| 58 sites, no cap: commits a second; primary's µs; follower's | 49,700; 69; 47 | 55,700; 57; 39 |
| 12 sites, offices on 100 Mbit/s | 51,100; 61; 42 | 53,500; 54; 38 |
| of which the primary's µs in package `column` | 13.0 | 4.4 |
| 3 sites, offices on 40 Mbit/s | | 39,000; 69; 48, with 11 in `column` |
| 58 sites at a load of 80 to 300: primary's µs | 78, 72, 80 | 72, 70, 84 |
| the same: thousands a second | 36, 43, 34 | **31, 29, 33** |
| the same on a bad day: primary's µs | 129, 119, 133 | 109, 115, 131 |
| the same: thousands a second | 22, 27, 21 | 22, 21, 22 |

On the crowded machine the rate fell. We did not find out why. There the harness's proxy, which carries three times the bytes, was short of processor time too, and commits took long enough for the bytes in flight to near their ceiling.
