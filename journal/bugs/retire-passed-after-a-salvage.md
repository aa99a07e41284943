# `retire` passed after a salvage that had lost writes

**Found by** the review of the salvage.

**How it showed.** It said that the folder could go, with the damaged store in it.

**Cause.** It waited only for the writes that had been found, and not for the copies of those that were sent again.

**Fix.** It refuses until the damaged store has been deleted, and it waits for the copies.

**Test.** `TestRetireRefusesAFolderWithASalvagesLoss`.
