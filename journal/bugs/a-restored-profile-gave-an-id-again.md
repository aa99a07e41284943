# A profile that was restored from a backup gave an id again

clients-25. The command line and the page number their overwriting writes under one `CLIENT`, and kept the counter up with the clock, in tenths of a second, in case their storage was restored. But an import of 10,000 rows took the counter 1,000 s ahead of the clock,
and a home that was restored in that time gave those ids again. So did a home or a browser whose clock had been set back. Another write under such an id was refused. The very same write passed for a retry, and took no effect.

The command line now counts milliseconds since it drew its `CLIENT`, so that import is 10 s ahead. It draws another after nearly three years, when the counter would pass 11 digits. If the clock has been set back, both leap ahead at random.
`profile.TestARestoredProfileGivesNoIDAgain` and `TestARestoredBrowserGivesNoIDAgain` show it. The session file has a new field.

A second look found three faults. A clock that was set back by under ten minutes went unnoticed, so ids were repeated; the profile now keeps the clock's last reading. A clock that fell to 1970 and came back cost the `CLIENT`, and with it the order after an edit whose answer was lost; now only the counter's own size does.
And after a leap a restored copy counts lower than the original had, so its edits were `superseded`, with exit code 0. A command that is answered so, though its profile knows no later id, now draws a new `CLIENT` and sends the edit again.

No file can know that it is a copy, so this is a matter of odds. Two copies of a home that are in use at once, under one machine name, still clash if they write in the same millisecond or during each other's import. Delete the file `session` from a copy.
