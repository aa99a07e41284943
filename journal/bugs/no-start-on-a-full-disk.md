# A replica could not start on a full disk

disk-5. A laptop that another program had filled exited at every start, so it served no reads and kept its bookings to itself.

Opening a store writes a table and a manifest, and the reserve was only a threshold. The folder now has a file `BALLAST` of 8 MiB, which a start deletes if less than that is free.

`TestAFolderOpensOnADiskThatIsFullToTheLastByte` shows it. Each data folder is 8 MiB larger. If the other program takes that room as well, the next start fails as before.
