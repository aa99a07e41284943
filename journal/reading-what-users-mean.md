# Reading files and times as their users mean them

**Decision.** `import` takes one table of headings and words for CSV and GeoJSON alike. It reads a form only if that has one meaning, names whatever it passes over, and refuses the rest.
A time of day belongs to the booking that it amends. Otherwise it is the next window that isn't over, which may have begun up to 12 hours ago.

**Figure.** Of 114 generated variants of a small CSV and GeoJSON fleet, 79 are read and 35 refused. None is misread, and every refusal is of a variant whose content was spoilt, or that may fairly be refused with its cause.

**Undo it if** a real fleet list is refused for a word in its `Status` column often enough to annoy. Then take an option that maps words, and still don't guess.

## The problem

Whatever wasn't understood got a default. `InService` was an unknown column, so a broken truck imported as in service. A GIS's row number became a unit's name. A misspelt `TZ` was UTC.
`amend … 22:00-08:00` at 02:47 moved the running shift to the next night, and freed the truck. While mending that we found that any amend without a day moved next week's booking to today.

## Files

| option | |
|-|-|
| Refuse every unknown column | Safe, but every agency's sheet has an owner or a plate, and the manual promised to ignore those. |
| Only warn of them | Scripts don't read warnings, and the broken truck is still in service. |
| Match headings by edit distance | Weighed. `Last service` and `in_sevrice` are both near, and only the cells tell them apart. |
| **A short list of synonyms, and look at ignored cells** | A row that says nothing of service is refused if an ignored column seems to call it broken. That catches misspellings that no list has. |

The separator is not sniffed from counts. We try each of four, and take the row that names the most fields, which finds the header under a title too.
Rows above it are named and skipped, unless one has a position: a sheet that was sorted with its header would otherwise lose half its fleet in silence.
A row with too few cells was at first always refused, because `T-1,tender,44,-121,no` would get the tag `no` and be in service. But spreadsheets save such rows, so one is now read unless a word on service may have slipped, or the file may have been cut off in it.
A decimal comma is safe, since no latitude has thousands. Legacy code pages are refused with the cause, since Windows-1252 and Mac Roman can't be told apart.

The first version ranked a heading only by its letters, and so refused a file with both `Lat` and `Lat (DMS)`, which had always worked. The exact heading now wins.
Go's `TrimLeadingSpace` swallows an empty cell between two tabs, so it is off for those.

A second reader tried 52 files that no generator makes. A broken unit still passed under `Ready: no`, `Maintenance: yes`, a remark such as "Out of service - brakes", or `in_service` outside a feature's properties. `#REF!` passed for a name, and so did a row number beside `UNIT_NO`.
Those are now refused. The lists of words can never be whole, so the warning that names each ignored column is still the last defence. An `id` of 1, 2, 3 beside a `Name` is taken as it stands, since some fleets do number their units.

Names are not normalized on import. Twins that are already stored are told apart by their exact bytes, so folding is left to the store.

## Times

"The first of yesterday's, today's and tomorrow's that isn't over" was the obvious rule, and is wrong: at 05:30, `06:00-06:00` would be the day that has half an hour left, and `14:00+72h` would begin yesterday. Hence the 12 hours.

For an amend we first meant to take the day with the most overlap, but did not build that. It would move `22:00-08:00` to the night *before* a day shift of 06:00 to 18:00, for the sake of two hours.
A neighbouring day now needs half of the shorter window. The span that gave the day is saved with the write, so that `--id` repeats the same write after the booking has moved.

Dates are counted in no zone, and put into one last. `AddDate` on a local time picks the wrong day where midnight is skipped, and `time.Date` picks either of two 01:30s without a word.

A POSIX rule in `TZ` could be honoured by wrapping it in a zone file, but Go takes a malformed rule for UTC there too, and `UTC-7` means seven hours *east*. It is refused, and only where a local time is read, so servers with `TZ=UTC0` still start.

## Lists

A comma in a list parameter is escaped with a backslash. Percent-encoding can't serve, since every client already encodes the separators too, and neither can repeating the parameter, since one item alone would still be split.
Refusing commas in names would strand those that are stored. The command line needs no escape for a resource: it asks the replica whether the whole is a name.

A slash is the separator of a path. Under a sub-path nginx turns `%2F` into `/`, so one unit named `Pickup 3/4 ton` made every `export` fail. The replica now joins the parts again.
A query parameter for the name would also pass `a//b`, but all four clients and every user's program would have had to change.
