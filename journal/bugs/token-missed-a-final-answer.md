# A retry was answered `committed` with a token that didn't record it

reads-9. A retry was answered from a receipt, and the log passed that commit while the new copy was being saved. The session recorded only results that were still ahead of the view, so a replica that lagged served it a committed view without the write.

Every final result now goes into the session. `replica.TestTheSessionHasARetrysFinalAnswer` shows it. It cost nothing.
