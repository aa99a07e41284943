# After an upgrade the page forgot its unsent bookings and its untold losses

clients-11. The page of 0.1.0 keeps a ledger of bookings, with any unsent write, and a session. Today's page read other keys, so a booking made while the laptop was down for its upgrade was never sent, and a loss was never told.

Today's page now works on that same ledger (`ledger.js`). It sends the unsent writes under their own ids, looks each booking up, and tells of any that is not as the crew last saw it. It also sends the old session with its own.
Once level 2 is in force an entry retires [when it is final](ledger-let-go-of-a-tentative-booking.md) and all told. Moving the entries into the outbox once was the first plan, but that has no place for a final booking that is cancelled later, and leaves nothing for a rollback.

`TestPageGoesOnFromWhatReleaseOneKept` and `TestPageGoesOnWithTheSessionOfReleaseOne` show it, with the real page of 0.1.0. Around the raising of the level a change may be told twice.
