# Lists of people and trucks lacked the importer's guards

**Found by** a tester (a model) that tried other products' bug reports on release 0.4.0.

**How it showed.** A list of leavers was sorted together with its heading. `revoke name --from` skipped every name above the heading, and exited 0: of 41 names it skipped 40. `name,leaving` with `yes` and `no` revoked both people.
A row of totals got a token or a truck's code, and so did the heading "Callsign". 12:00 under "Expires (UTC)" was read as local time, `6m` lasted six minutes, and `30d` and `12/31/2027` were refused.

**Cause.** People and trucks each had their own reader of rows, which took everything above the header for a title. Two of the three commands threw away the list of what was passed over. Expiries had a second parser of times.

**Fix.** One `nameReader` reads all three lists, and the shifts' parser reads expiries. Each command says what it has passed over. These are refused, with the line:

- A name above the header. A title of one word is refused too, since nothing tells it from a name.
- A total, and a heading among the names. In a plain list, that includes the only word among numbered names.
- A column that begins with "expir" and would not be read, and `6m` in a cell.
- For a revocation, a column that says yes or no and differs between rows. The importer's rule, to refuse every unread column until `--ignore` names it, would have broken the manual's own example.

The parser of times now takes a date with the year last if it has only one reading, whatever its separator. That was so for dots already, and holds for shifts too.

**What is left.** A footer of one word such as "Draft", or an unknown heading above names without numbers, can't be told from a name. A column that picks out leavers in other words than yes and no gets only the warning.

**Tests.** `TestReadPeople`, `TestReadLeavers` and `TestReadTrucks` in `internal/exchange`.
