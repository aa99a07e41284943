# A revocation that had been given as committed was listed as tentative

reads-8. `/v1/revocations` called only those final that the log had brought, although the view had the receipt. It now lists the view's own committed revocations, and then those whose writes the view has yet to see commit.
`TestARevocationThatIsFinalAheadOfTheLogIsListedSo` shows it. It cost nothing.
