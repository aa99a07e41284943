# `export --mine` left older bookings out

clients-15. It took its ids from the profile, which keeps 500 writes and starts empty with each token.

It now adds the active bookings under the token's name, as `list --mine` has them. So it also has those that were made on other machines. At release 0.1.0, which has no such list, it warns.

`TestExportOfMineHasWhatTheProfileLacks` shows it.
