# A backup after a salvage replaced the last copy of a lost write

**Found by** the test of the operator's tools at 53f83f69. A dark camp lost one waiting write to a flipped bit. Its last backup had the write, and the next backup replaced that file.

**Cause.** A salvaged replica serves reads, and that was enough for a backup.

**Fix.** `backup` fails until the operator has ended the alarm, as `retire` does.

**Cost.** Meanwhile only `carry write` saves that replica's waiting writes.

**Test.** `node.TestNoBackupUntilASalvagesAlarmIsEnded`.
