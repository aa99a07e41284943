# The trackers' mends broke sound feeds

**Found by** a tester (a model) of those mends, in four ways. Release 0.4.0 has none of them, and no release had them.

| How it showed | Cause | Fix |
|-|-|-|
| Two trackers under one name made a write of every report. | A report that was faster than sound from the recorded place was recorded at once, without a bound. | That exception is gone. |
| A feed whose clock was 6 minutes fast was dropped whole, with 200. | A report over 5 minutes ahead was named under `dropped`, which a feed for 0.4.0 doesn't read. | It counts as made on arrival again. The time that it gave still orders a request's reports, and shows a repeat. |
| A fast tracker's burst was dated 9 s ahead, and undid a later `move`. | Each report was dated a second after the last, to keep their order. | Only a request's newest report of a unit counts, and none is dated after its arrival. |
| After a restart, a resent report undid a correction that had no time. | The exception above, and the loop that records parked units. Only memory had said that the report was overruled. | The loop passes over a report from before this replica first saw the recorded place, unless a report put the unit there. The manual no longer asks a feed to resend. |

The replica can't tell from its state whether a place came with the unit's last sighting or after it. To store that would take a rules level, and would mend the first two of the costs below.

**Cost.** Three faults of 0.4.0 stand, and are among the known issues. A resent report that is itself 10 minutes later than the sighting undoes such a correction. A unit that parked just before a restart stays recorded at its earlier place. And a false fix near the fleet keeps out the true ones for the usual wait.

**Test.** `api.TestTwoTrackersUnderOneNameMakeFewWrites`, `TestAFeedIsFollowedHoweverFastItsClockIs`, `TestAFastTrackersBurstUndoesNoLaterMove` and `TestAReportThatIsResentAfterARestart`. `TestABadReportIsNamedAndStopsNoOther` had resent one good report, and so checked only its first case. Each case now has good reports of its own, and checks the faulty field.
