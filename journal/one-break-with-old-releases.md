# Release 0.3.0 opens old data, and makes no link with old programs

**Decision.** 0.3.0 speaks link version 3 only, and writes folder format 7 and parcel version 3. Opening a folder of format 6 replaces its label and nothing else.
Old bodies, results and signatures are read as they are. The proof is three recorded clusters of 172bb3d7 (1.4 MB of text, opened in 13 s), beside that of 0.1.0.
We would undo the label-only migration if a stored record could not be told from a new one by its own bytes.

## The problem

Eight of the 24 known wrong answers existed only because 0.1.0 had to run beside the present code. The new rules would have needed a third set of branches.
But a camp may be dark during the upgrade, with bookings that exist nowhere else, so all that is stored must open.

## How to migrate

| Option | |
|-|-|
| Rewrite history and the tail in the new rows | Not possible. Blocks are sealed by a primary and writes are signed by their origins, and a laptop can sign for neither. |
| Copy the stores into a new folder, and swap | It needs twice the disk on a laptop, and has several steps at which power can fail. It gains nothing while the records stay the same. |
| Replace the label, before the stores are opened for writing | Chosen. It is one rename. The story "folders of an earlier format" in `node.TestPowerIsCutAtAnySync` cuts power at every sync around it. |

The label changes only after both stores have been inspected, so a folder that is refused is still left untouched. It changes after the ballast is dropped, so a full disk still starts.
An old program needs no help to say that it is too old: since 0.1.0 a handshake with no version in common exchanges the two ranges.

## How to prove that data opens

The only kept homes were those of 0.1.0, with plain books and amends. They could not show that a fence, a voucher or a notice survives.

- **Building the old commit in each test run** needs the whole git history, and makes different data each time. One test still does so, to see the old program ask for the upgrade.
- **Hand-written expectations** would say what we think the old program did. So the recorder asks the old program: at each machine just before it is switched off, and again after that same
  program has opened the packed homes and brought the camps back in a fixed order. The new program must give the same results, bookings, holds and fleet, and list at least the same changes.
  To keep "list everything" from passing, the stories whose names begin with `quiet-` must not be listed.

What went wrong while recording:

- Receipts never came ahead of the log, even at 16 kbit/s. We first blamed the size of the log, and added random notes, which made the file 1.2 MB. The cause was that the cut was too short to end the TCP connection,
  so the blocks were already in its buffers. Waiting for the link to die mended it, and without the notes the file has 0.8 MB.
- The first story of a resource's last word used `move`, which level 1 rejects. Both copies were rejected, and only the explicit check for `superseded` noticed.
- Kept homes go on dialling the addresses at which they were recorded. So they are recorded on 127.0.77.1, where no other test listens.
