# A power cut during a start could leave a store that no longer opened

disk-14. Pebble names its manifest by an empty marker file. At each start, and whenever the manifest has grown large, it makes a new marker and removes the old one, and only then syncs the folder.
A file system may save the removal first. After a power cut at that moment there was no marker, and so no store. A history was then fetched again, and an only voter's kept it down.
Tentative writes were reported as damaged, and the remedy that the message gives throws them away, acknowledged ones too.

The folder is now synced before a marker is removed. That costs one more sync for each store at a start. ext4 and XFS keep such changes in order, so we believe that they were never at risk.
[`TestPowerIsCutAtAnySync`](../power-cuts.md) found it. The store's own crash test could not, since Pebble's model of a disk never loses a synced name.
