# *Change* moved a time in the hour that repeats

clients-22. A field for a local time has no offset, so the second 01:30 of the night on which the clocks go back was read back as the first. A field now keeps its instant for as long as it shows the same text.
`TestChangeFormKeepsTheRepeatedHour` shows it. A time that is typed anew in that hour still means the first.
