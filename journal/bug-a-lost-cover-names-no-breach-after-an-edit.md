# A cover that is lost to its own retry names no breach once the booking has been edited

xarchive-9. **Open.** A book went to an office, and its retry was answered `covered` in a camp. The first copy committed with other slots, and the crew cancelled the booking before the covered copy committed.
That copy is then a plain `duplicate`, where it should have the breach `retried`. The independent check showed it twice in one run (seed 146335), under promises 15 and 16.

The rules know what a first copy got only from the booking, and so only until that is edited. To name a breach whenever they can't tell would blame covers that have stood.
A mend must give them the first copy's result, which only the history has. It has not been tried.

`TestACoverThatIsLostToItsOwnRetrySaysSoAfterAnEdit` shows it. Read the id's own result, which is right.
