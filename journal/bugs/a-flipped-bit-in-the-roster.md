# A flipped bit in the roster went unnoticed, and failover failed

disk-12. `identity/roster` had no checksum. A voter with a bit flipped in a key looked well, but elected nobody. With one flipped in the epoch, it spread the false epoch to the others.

Release 0.1.0 must still read that file, so a second copy with a checksum lies beside it, as `roster.checked`. The plain one counts only if it is a later roster in both epoch and members, as after a rollback. A start mends whichever is wrong.
To prefer the log's roster was the first idea, but that covers neither the epoch nor an empty folder.

`TestNoFlippedBitChangesTheRoster` flips every bit of both files. A change of voters costs one more sync. Damage from before the first start of this release is not found.
