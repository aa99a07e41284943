# A backup to a symbolic link left the real file old

**Found by** the check against other systems' bug reports at 28fc2a94.

**How it showed.** `backup` and `export` to a link replaced the link and exited 0, so the copy on the other disk was never renewed. A named pipe was replaced too, and an export reset the file's permissions.

**Cause.** `disk.Replace` renames over the name, whatever that is. It was made for the replica's own files.

**Fix.** Files that a user names go through `disk.Save`, which follows links, keeps permissions, and writes straight to what is no regular file. `-` is standard output.

**Tests.** `TestSavingFollowsLinksAndKeepsPermissions` and `TestSavingWritesStraightToAPipe` in internal/disk.
