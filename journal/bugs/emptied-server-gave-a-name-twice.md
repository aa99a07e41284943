# An emptied server gave two crews one name

Found by the second review of the operator's tools at 28fc2a94. After its data folder was replaced, `invite e --count 2` gave out `e-1` again while that laptop was off. Each crew could cancel the other's bookings.

**Cause.** The names in use were known only from the data folder.

**Fix.** The inviter also keeps each laptop's name beside its own key. Names from before 0.3.1 are not there.

**Test.** `TestANameStaysTakenWhenTheDataFolderIsLost` in `internal/enrol`.
