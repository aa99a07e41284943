# A stalled download held all writes up for a minute

reads-5. A backup or a carried file kept the data folder open while it was written to its reader. If the reader had stalled when the replica started over, as it does at an archive, the next shell waited
for the write deadline, and all calls waited for the next shell.

The file is now made on a goroutine of its own and passed through a pipe, which the end of the shell breaks. The download fails, as it did before. `TestAStalledDownloadDoesNotKeepTheReplicaFromStartingOver` shows it. It costs one more copy of the file's bytes.
