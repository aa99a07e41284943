# A ticked list revoked those who stay

**Found by** a tester (a model) that tried the mends of access for release 0.4.1. Release 0.4.0 has it too.

**How it showed.** `revoke name --from` took a table whose column picked the leavers out with ticks or stars, and revoked everybody in it.

**Cause.** The guard compared cells by their letters and digits, so a tick equalled a blank or a cross.

**Fix.** Two cells without letters or digits are compared as they are, and the table is refused if they differ.

**Test.** `TestReadLeavers` in `internal/exchange`.
