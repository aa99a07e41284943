# An archive that a camp lacks hid a final booking

The sweep found it at 2d6e1853, with `--owners --squatters --seasons=true --from 26`.

An archive freed a request, and another booking then filled it. The returning camp had neither commit in its log, but it had receipts. A later receipt restated the archived booking, so the camp saw two bookings for one request. `Overlay.clearRequest` then showed the one with the earlier word as tentative and without slots, though it was final.

A camp can't in general tell a missing archive from a missing cancel, since an archive is the one commit that frees a request and changes no row.

| option | |
|-|-|
| Excuse the case in the judge and the specification | We wrote that and did not take it, since it only weakens the promise. |
| Show both bookings if one ends before the other begins | A crew that has cancelled and booked for later would see two units. |
| Send the archive ahead, or the time that it closes | Receipts follow one stream without a gap, and are signed and saved as they came. So it needs a new signed and stored form, for an event of once a season. |
| **Send no receipt ahead of an archive** | Three lines. |

**The mend** is the last. A voter sends a site no receipts until that has the last archive. Receipts already went round a camp only to those who had come as far as its hub. A view that stays on an older commit takes none either, and is rebased instead.
The cost is that a camp which was dark during an archive gets its first results only when its log has passed that.

`TestNoReceiptComesAheadOfAnArchive` and `TestNoReceiptGoesOnAViewThatLacksAnArchive` each fail without their half. A voter of 0.3.1 still sends such receipts.
