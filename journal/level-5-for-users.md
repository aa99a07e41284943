# Tokens, attributes and warnings, as users meet them

**Decision.** Nothing here is stored beyond what [level 5](level-5.md) stores. Warnings are worked out when they are read, tokens are listed from their issuer's own file and a voter's log, and `import` keeps every column.

**Figure.** With 4,900 units and 2,000 people no new request takes over 0.1 s, and no new command much over 1 s. Both grow in proportion at ten times that.

**We would undo** the fleet-wide pass for warnings if many dispatchers kept the board open on a far larger fleet. It would then need an index.

## Tokens

A season's 2,000 tokens took 2,000 commands, and nothing listed them. A replicated table of tokens would list them anywhere, but issuing would then need a running replica and a new operation, and a dark camp's would be missing all the same. So the list says whose tokens it may lack. "Last use" is the last write, since a read leaves no trace.

`revoke name e41` could also revoke `e41@SITE` for every site. We only name those, because two camps may well each have an `e41`, and a revocation can't be undone.

The issuer's file is a new one. An older release takes the rest of a line for the name, so more fields in the old file would have misled it after a rollback.

## Other columns of a fleet

`import` used to refuse any unknown column in a row without `in_service`, since "kaputt" under *Remarks* may mean that the unit is broken. So nearly every real file needed `--ignore`. Now the column is kept, and dispatch can read it. The import still refuses what plainly says so, such as "in the shop", or a yes or no under *Serviceable*. At first it only warned of any other remark, and so "kaputt" left its unit bookable. Now text under a heading such as *Remarks* is refused again, unless the column is named `attrs.Remarks`. **The guard is still weaker than before** under a heading that we have not foreseen.

Of 75 variants of a small file, as spreadsheets save them, the ones that mattered were numbers. `4.000` from a German sheet compared as four, and `2 400,75` as no number, both without a word. Guessing would misread the other half of the world, so the value stays as typed, with a warning.

## A slip that only the larger fleet showed

Importing 49,000 units with attributes took 127 s, and 6 s without. We first blamed the reader's regular expressions, which take 3 s. The profile showed that a result with a second effect is first tried on an overlay, which copied the fleet for each unit. Attributes that follow their own put can't fail, so they now skip that: 10 s, and 1.2 s in place of 2.8 for 4,900. Every replica paid that cost, not only the importing one.

## Warnings in a write's answer

They need a second look at the state, under the node's lock. A parameter to ask for them would be refused by a replica of 0.3.1 during an upgrade. So a single write always gets them, and a replica that finds nothing registered doesn't look again for a second. A batch gets none.

## What each call costs

One voter on 12 cores of a busy machine, by HTTP. Each unit has six attributes and seven bookings, there is an incident for each 25 units, and one unit in five has two limits. Reads are the median of five; commands are single runs, and those on tokens had no cores of their own.

| | 4,900 units, 2,000 people | ten times that |
|-|-|-|
| `token --from` | 0.8 s | 3.4 s |
| `token list` | 0.4 s | 1.4 s |
| `revoke name --from --wait`, of which up to 1 s waits for the clock | 0.9 s | 4.6 s |
| `import --wait` | 1.2 s | 9.6 s |
| `export --format fleet` | 0.14 s | 1.0 s |
| the incidents | 1 ms | 3 ms |
| one book, with its warnings | 3 ms | 2 ms |
| all warnings for a week | 72 ms | 700 ms |
| those of one day, as the board reads them | 48 ms | 391 ms |
| `free` with a condition, within 100 km | 1 ms | 4 ms |
| the same over the whole fleet, true of none | 18 ms | 144 ms |
| offers with diverts, for 2,000 and 20,000 requests | 94 ms | 2.1 s |
| 2,000 changes recorded as told, and final | 72 ms | 84 ms |
| a page of 2,000 untold changes | 14 ms | 47 ms |

The offers at the larger size miss the aim of 2 s. Nearly all those requests have no free unit, so each searches its whole radius.

The page reads the fleet without attributes, which halves it to 0.6 MB. With them it would not fit the copy that the page keeps for when it is out of reach.
