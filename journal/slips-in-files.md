# Slips that leave a file well formed

**Decision.** `import` and `move` refuse a position of 0,0, and one that is over 2,000 km from the middle of the fleet if a lost sign or a swap explains it, or if no known unit is that near.
`--far` overrides it. A cell of several lines is refused if its lines read as rows of the table. We would undo the check of positions if agencies moved units between continents so often that `--far` became a habit.

## The problem

Other projects' bug reports suggested three files that `import` took with exit 0. In each, every cell was well formed, and so was taken to make sense. Two ditto marks made one note of the
shifts between them, so 3 of 4 were booked. `'007` made a twin of 007, and the broken unit stayed free. A longitude without its minus sent a tender to China, where no search finds it.

## Positions

| Option | |
|-|-|
| Only warn | The unit is still lost to every search, and scripts read no warnings. |
| A configured region | One more setting, which nobody has set when the first file comes. |
| Refuse whatever is far from the median | A national fleet's first import would be refused for Florida and Hawaii. |
| Compare with the unit's last position alone | It can't judge a new unit, and it refuses the move that mends a mistake. |
| **The median, the likely slips, and the nearest known unit** | It passes a wide first import, and catches a whole file that has lost its signs. |

A unit that stays within 2,000 km of where it was needs no look at the fleet, so a tracker's `move` costs one small read more. A lost sign within about 10 degrees of Greenwich or the equator moves a unit too little to be told.
Nor can anything tell a first file whose rows are all wrong alike. The API takes any position, since a program means what it sends.

## Quotes

To refuse every cell with a line break would refuse our own exports. To count separators would refuse prose with commas. So each line of such a record is read as a row, and the record is refused if its first
line and a later one both have valid times, or valid positions. A swallowed row whose own times are wrong too goes unseen, unless another is swallowed with it.

## Ids

`'007`, `="007"` and `7.0` have one meaning each, and are read so. Whether `7` is the fleet's `007` can't be known, so a new id that differs from a known one only by zeros, marks or thousands separators is refused, unless the file lists both.
281 variants of five files, as spreadsheets and people save them, gave no misread but the `7.0`, which this mends.
