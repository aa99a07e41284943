# The page said "nothing was saved" of a booking that was final

clients-9, page-4. A full replica refuses even the retry of a write that it holds, and the page took the refusal of the latest attempt to speak for all of them. *Make urgent* on a full disk did the same.

An entry now counts its unanswered attempts, before each is sent and for all tabs. After a refusal the page asks the replica for the write, and takes its result if it is there. If it is not, and an attempt went unanswered, the page
goes on sending behind a full disk, and after any other refusal says that the write may have been saved. A refused *Make urgent* leaves the write as it was. "Not saved yet" now says that the write may have arrived, and must not be made again.
The form that follows a refused token now names the writes that wait.

`TestRefusalDoesNotSpeakForAnUnansweredAttempt` and `TestRefusedTokenLeavesNoWriteUnmentioned` show it. While a doubtful write waits for room on the disk, the browser's later writes wait behind it.
