# At rules level 1 the page no longer told of a dispatcher's cancel

upgrade-1, page-2. The page learnt of others' edits only from the list of changes, which has none below level 2. So installing the new program took a warning away from every crew: the booking just left the list.

Below level 2 the page now keeps the ledger of 0.1.0, for up to 1,000 bookings ahead, and compares it with the replica every 2 s in any view. The answers to its own writes update the ledger, so those are no news.
A difference stays on show, also across reloads and signing out, until the crew has pressed *OK*. `TestPageTellsOfOthersEditsAtLevelOne` shows it. It costs one read of the crew's bookings every 2 s for each open page, at level 1 only.

Two more things were untrue at level 1. *Not seen* said that every crew had seen its changes, and *Got it* on an outage did nothing, without a word. Both now say what level 1 can't do: `TestPageClaimsNothingThatLevelOneCannotKnow`.
