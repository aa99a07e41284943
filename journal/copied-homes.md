# Noticing that a voter's home is a copy

**A voter keeps a file beside its key that holds that file's own identity on the disk. If the two differ at a start, the home is a copy, and the voter counts as restored.**
The file is made anew at each start, which costs two syncs. We would undo this if a file system in real use changed a file's identity by itself, since a power cut would then make every voter wait for `voters force`.

## The problem

[The mark](old-folder.md) tells an old data folder by comparing it with a record beside the key. A copy of the whole home takes both back together, so they fit.
A script copied the only voter's home, let it commit a booking that a camp saw, cut the camp off, and put the copy back. The voter then made the same tender final for a second crew.

No protocol can close this in general. Voters that stopped at commit 100 and voters that were put back to 100 from 101 have the same bytes and hear the same messages while the camps are dark. Either both wait, and then every power cut stalls the cluster, or both commit.
But a copy that is made with `cp`, `tar`, `rsync` or a backup program does differ from the original in something other than its bytes.

## What tells a file from its copy

| | Linux | Windows | macOS |
|-|-|-|-|
| time of birth | **Used.** No call sets it. | Programs can set it, and those that copy for a backup do. | The same. |
| inode or file index | ext4 gives a deleted file's number to the next one, which is just what a restore makes. | **Used.** NTFS counts each reuse in it. | **Used.** APFS only counts up. |
| time of the last change | It would catch every overwriting, but also `chown`, `chmod` and a new hard link. A false alarm at all voters stops commits. | | |

Only Linux has been run. The other two columns are from what we know of those systems. A file system that gives no identity leaves the check off.

## Where to keep it

The first trial put the mark's own time of birth behind the mark, where release 0.3.1 ignores it. That ended the script's fork, but had two gaps.
The mark is overwritten in place for life, so `cp -a old/. home/` leaves its birth as it was, and passes. And operators are told to delete the mark at times, which would have switched this check off too.

A file of its own that is replaced at each start closes both. An earlier copy names an earlier file, however it is put back. It also gives a way out to somebody who has only moved a stopped voter to a larger disk: delete the file.

## What still passes

- A snapshot of a disk or of a virtual machine. The generation id of a hypervisor would catch some, but each shows it differently, and snapshots of LVM or ZFS have none. `emberline reclaim` before the start is the remedy.
- A copy that was taken during the voter's last run, and is then written over the same files in place.
- A copy that was taken before the voter first ran release 0.4.0.

Tests that stand in for a disk's snapshot by copying files now leave this file out, so that they still try the defences behind it.
