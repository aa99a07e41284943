# Which resources to hold

**Decision.** `emberline hold suggest` names the resources that a site has wanted most often, leaving out any that another site has wanted as often. It stops at a sixth of the fleet.

**Figure.** On the benchmarks' traffic that takes the share of blind books and amends that change from 18.4% to 8.0%, and other sites' rejections from 14.6% to 15.7%.

**We would undo it** for a policy that did clearly better. None that we tried differs by more than about two points, and this one never suggests one resource for two sites.

## The method

`BenchmarkPolicies` in `internal/demand` runs the real rules without replicas, with one seed. The hold is in force for the whole absence, and is planned from earlier traffic.
"Changed" and "covered" are shares of the camp's books and amends. The other columns are shares of books, as they committed.

**The traffic of `settle --size small`,** in which crews name a resource at any time of the season:

| | changed | covered | first choice | rejected | others rejected |
|-|-|-|-|-|-|
| No `keep` | 43.7 | | 20.9 | 14.1 | 14.6 |
| `keep` | 18.4 | | 20.2 | 14.0 | 14.6 |
| And a hold as suggested, of 816 | 8.0 | 59.5 | 14.1 | 14.0 | 15.7 |
| The same, without trying it first | 16.7 | 25.9 | 20.6 | 14.2 | 15.7 |
| Half as large | 10.6 | 45.9 | 12.3 | 14.1 | 15.1 |
| The most wanted, whoever else wants them | 7.5 | 59.5 | 12.5 | 14.1 | 15.8 |
| Those of whose demand the camp has the largest share | 7.9 | 60.0 | 13.9 | 14.0 | 15.7 |

**Quite another traffic.** Four camps in a row share 240 tenders. Nobody names a resource: each asks for the nearest tender within the next three hours, or else up to two hours later.
The camp makes 504 bookings in 36 hours, or twice as many when overloaded.

| | changed | covered | rejected | others rejected |
|-|-|-|-|-|
| No `keep` | 71.4 | | 0 | 0 |
| `keep` | 66.7 | | 0 | 0 |
| And a hold as suggested, of 40 | 4.0 | 93.1 | 0 | 0 |
| The same, without trying it first | 37.7 | 55.6 | 0.4 | 0 |
| Overloaded: `keep` | 98.6 | | 91.4 | 7.4 |
| Overloaded: and a hold as suggested | 50.8 | 49.0 | 49.8 | 20.4 |

`keep` does almost nothing here, since nearly every change is a real clash. A hold does almost everything. Its price is that the camp's first search gave the slot in only 45% of its bookings, against nearly all:
a later slot inside the hold was preferred.

**When the plan is wrong,** on the first traffic:

| | changed with `keep` | and with the hold | covered | others rejected |
|-|-|-|-|-|
| The camp books around another camp's fires | 24.7 | 20.2 | 20.0 | 15.7 |
| The camp makes a twentieth as many writes | 19.1 | 8.9 | 59.3 | 15.7 |

## A wrong guess

The first tally counted only the resources that needs name. On the second traffic it would have suggested nothing. A need that names none now counts for the resource that it got.
