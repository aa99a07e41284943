# After a restore, any write passed for the retry of a rejected one

**Found by** the review of the known limits at 28fc2a94.

**How it showed.** A booking of a free tender, under an id whose commit had come back from a camp, got that commit's refusal in place of 409.

**Cause.** Such a commit has no hash, so the request is held against the result. For a rejection only the author was compared.

**Fix.** A rejected book's labels and first choices are in its result, and are now compared too. Two requests that could have one result still can't be told apart. That would take a hash with every commit, on links that carry 7 bytes for one.

**Test.** `TestRejectionContradictsAnotherRequest`.
