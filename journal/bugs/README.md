# Bugs in the product, and what found them

P1 to P9 are [the promises](../../internal/lab/torture/README.md#the-promises). Bugs that we put in on purpose are in [planted bugs](../planted-bugs.md).

## Since 6c765525

[The hunt after 0.4.0](../the-hunt-after-0.4.0.md) says how these were found.

- [A backup that was not saved counted](a-backup-that-was-not-saved-counted.md)
- [A batch waited a minute at a voter that was catching up](a-batch-waited-at-a-voter-that-was-catching-up.md)
- [A busy client never returned to its first replica](a-busy-client-never-returned.md)
- [A camp claims more of a shared backlog than its share](a-camp-claims-more-of-a-backlog-than-its-share.md)
- [A camp gave up the sound writes behind a damaged one](a-camp-gave-up-the-writes-behind-a-gap.md)
- [A camp revokes the token of a replacement that an office has enrolled](a-camp-revokes-the-token-of-a-replacement-from-an-office.md)
- [A cancel ahead of its book dropped the hours that an amend had moved earlier](a-cancel-ahead-dropped-hours-that-an-amend-moved.md)
- [After a carried file, a unit was paid that the crew never saw](a-carried-file-paid-a-unit-that-the-crew-never-saw.md)
- [A client returned to a replica that lacked its waiting write](a-client-returned-to-a-replica-that-lacked-its-waiting-write.md)
- [A copy of a home from before its first start forked the log](a-copy-from-before-the-first-start-forked-the-log.md)
- [A covered amend that repeated its incident was lost as `filled`](a-covered-amend-was-lost-as-filled.md)
- [A cut-off replica swept writes that had yet to commit](a-cut-off-replica-swept-writes-that-had-yet-to-commit.md)
- [A cut-off voter exported worked hours under a tentative incident](a-cut-off-voter-exported-worked-hours-under-a-tentative-incident.md)
- [A dark neighbour kept a camp from its own hold](a-dark-neighbour-kept-a-camp-from-its-own-hold.md)
- [A release without a day cancelled a booking that had moved](a-dayless-release-cancelled-a-moved-booking.md)
- [A disk without hard links ended a replica that was catching up](a-disk-without-hard-links-ended-a-replica.md)
- [A dispatcher's repeat left worked hours unpaid](a-dispatchers-repeat-unpaid-worked-hours.md)
- [A divert of two bookings gave both requests one place](a-divert-gave-two-requests-one-place.md)
- [A divert took more than it had shown](a-divert-took-more-than-it-showed.md)
- [A divert was rejected for hours that it had ended](a-divert-was-rejected-for-hours-that-it-had-ended.md)
- [A dry run called shifts free that a duty limit refused](a-dry-run-knew-no-duty-limits.md)
- [A failed read made a plan's condition false](a-failed-read-made-a-condition-false.md)
- [A TypeScript failure carried another call's write](a-failure-carried-another-calls-write.md)
- [A feed was refused everywhere after its office was lost](a-feed-was-refused-after-its-office-was-lost.md)
- [A fill booked a request that was withdrawn, or its old hours](a-fill-booked-a-withdrawn-request.md)
- [`fill` gave the unit that the crew's condition had ruled out](a-fill-ignored-the-crews-condition.md)
- [A fill's check refused another name, and passed another kind](a-fills-check-compared-the-wrong-things.md)
- [A force didn't name a laptop that was off](a-force-did-not-name-a-laptop-that-was-off.md)
- [A force ignored the later commits of a replaced machine that was in reach](a-force-ignored-a-replaced-machine-in-reach.md)
- [A force missed laptops that only their server knew](a-force-missed-laptops-that-only-their-server-knew.md)
- [A force was refused for the primary that it had made](a-force-was-refused-for-its-own-primary.md)
- [A handover could not finish if the heir took over 450 ms to acknowledge](a-handover-needed-its-heir-within-450-ms.md)
- [A hub went from voter to voter on a thin link](a-hub-went-from-voter-to-voter-on-a-thin-link.md)
- [A laptop revoked a seated voter](a-laptop-revoked-a-seated-voter.md)
- [A laptop that was catching up covered a slot that its server had covered](a-laptop-that-was-catching-up-covered-a-covered-slot.md)
- [A large plan had no room for its ticket](a-large-plan-had-no-room-for-its-ticket.md)
- [A late commit changed a closed season's pay](a-late-commit-changed-a-closed-seasons-pay.md)
- [A late put erased the mark of an outage](a-late-put-erased-the-mark-of-an-outage.md)
- [A late stick left a dark camp with nothing final](a-late-stick-left-a-dark-camp-with-nothing-final.md)
- [One start with a long site cut a laptop off for good](a-long-site-cut-a-laptop-off.md)
- [A lost answer burnt a code and its name](a-lost-answer-burnt-a-code-and-its-name.md)
- [An edit whose answer was lost superseded its session's next](a-lost-edit-superseded-the-next.md)
- [A lost first answer was dated by its resend](a-lost-first-answer-was-dated-by-its-resend.md)
- [A neighbour's steady link convicted an honest hub](a-neighbours-uptime-convicted-an-honest-hub.md)
- [A new priority from a dark camp moved the fire back](a-new-priority-moved-the-fire-back.md)
- [A notice overtook the backlog that its write waited behind](a-notice-overtook-the-backlog-that-its-write-waited-behind.md)
- [A padded ticket made a write that no peer took](a-padded-ticket-cut-its-replica-off.md)
- [A parked unit stayed recorded elsewhere](a-parked-unit-stayed-recorded-elsewhere.md)
- [A pending plan stopped pay by steps that it never took](a-pending-plan-stopped-pay-by-steps-it-never-took.md)
- [A plan took a unit past its duty limit](a-plan-took-a-unit-past-its-duty-limit.md)
- [A power cut and one lost disk needed a force](a-power-cut-and-one-lost-disk-needed-a-force.md)
- [A power cut brought back the wait for writes that had been given up](a-power-cut-brought-back-writes-that-were-given-up.md)
- [A primary that lacked a request passed over a final cancel, or dropped worked hours](a-primary-without-a-body-passed-over-a-cancel.md)
- [A refusal stood on a state that was too old to read](a-refusal-stood-on-a-state-too-old-to-read.md)
- [A refused fill changed what its request asked for](a-refused-fill-changed-its-request.md)
- [A refused force cost a voter the requests of some commits](a-refused-force-cost-a-voter-its-requests.md)
- [A rejected plan left the old need of a book that another plan had lost](a-rejected-plan-left-a-steps-old-need.md)
- [A release that was answered as rejected can end the pay](a-rejected-release-can-end-the-pay.md)
- [A relief is not told of an incident from before its handover](a-relief-is-not-told-of-an-earlier-incident.md)
- [A repeated release was paid until the repeat](a-repeated-release-was-paid-until-the-repeat.md)
- [A repeated `voters remove` took out the successor](a-repeated-removal-took-out-the-successor.md)
- [A replaced server gave a crew's name to another crew](a-replaced-server-gave-a-crews-name-away.md)
- [A replica exited when its full disk was freed](a-replica-exited-when-its-disk-was-freed.md)
- [A replica forgot a revocation, or never heard of it](a-replica-forgot-or-missed-a-revocation.md)
- [A request that was entered twice was paid for two units](a-request-entered-twice-was-paid-for-two-units.md)
- [A crew's request under a booking that lay in a dark camp was refused, and not listed](a-request-under-a-dark-bookings-id-was-not-listed.md)
- [A resent release for later became a correction](a-resent-release-for-later-became-a-correction.md)
- [A resent release was paid until the resend](a-resent-release-was-paid-until-the-resend.md)
- [TypeScript took a reset for a write](a-reset-was-taken-for-a-write.md)
- [A restart or a restore made a replica forget its lost writes](a-restart-or-a-restore-forgot-the-lost-writes.md)
- [A restarted laptop refused what its server served](a-restarted-laptop-refused-what-its-server-served.md)
- [A restore that was cut short got the advice for a damaged label](a-restore-that-was-cut-short-got-the-wrong-advice.md)
- [A restored voter did not hear a truck that stood in a camp](a-restored-voter-did-not-hear-a-truck-in-a-camp.md)
- [A revoked token got what it had waited for](a-revoked-token-got-what-it-had-waited-for.md)
- [A scripted rolling restart stopped commits for 15 s beside a dormant hold](a-rolling-restart-waited-for-a-dormant-hold.md)
- [A salvage at the first start after an upgrade dropped all notes](a-salvage-after-an-upgrade-dropped-the-notes.md)
- [A second calendar kept a moved booking](a-second-calendar-kept-a-moved-booking.md)
- [A second copy of a revoked write decided pay](a-second-copy-of-a-revoked-write-decided-pay.md)
- [A server spoke for its camp before it had met its laptops](a-server-spoke-before-it-had-met-its-laptops.md)
- [A server that booted in an outage passed its hold over for a minute](a-server-that-booted-in-an-outage-passed-its-hold-over.md)
- [A burst left a session too large to join](a-session-too-large-to-join.md)
- [A shift that was imported twice came back after its cancel](a-shift-planned-twice-came-back.md)
- [A primary with a slow disk gave up on its own handover](a-slow-primary-gave-up-on-its-own-handover.md)
- [A spare code enrolled a revoked truck again](a-spare-code-enrolled-a-revoked-truck.md)
- [A column called Speed (km/h) was not read](a-speed-column-was-not-read.md)
- [A start on a full disk hung](a-start-on-a-full-disk-hung.md)
- [A stolen server that was revoked in its dark camp kept its token](a-stolen-server-kept-its-token.md)
- [A stream missed the commits that were made while it opened](a-stream-missed-commits-while-it-opened.md)
- [A stream that was opened after two writes missed the first one's result](a-stream-missed-its-clients-earlier-result.md)
- [A stream swallowed a 410, and missed its own results](a-stream-swallowed-a-410.md)
- [A stream that opened slowly twice missed commits](a-stream-that-opened-slowly-twice-missed-commits.md)
- [A suggested divert was refused](a-suggested-divert-was-refused.md)
- [A suspended primary took old word of a camp for fresh](a-suspended-primary-took-old-word-for-fresh.md)
- [A ticked list revoked those who stay](a-ticked-list-revoked-those-who-stay.md)
- [A crew was told of dispatch's own edit, and never heard that it was lost](a-told-of-ones-own-edit-recorded-nothing.md)
- [A truck served its old state while its link opened](a-truck-served-its-old-state-while-its-link-opened.md)
- [A unit in two spellings was paid twice](a-unit-in-two-spellings-was-paid-twice.md)
- [The age of a view had no bound](a-views-age-had-no-bound.md)
- [A plan's step was called unknown while it waited](a-waiting-step-was-called-unknown.md)
- [A duty limit's warning forgot the hours that were flown under a lost booking](a-warning-forgot-the-hours-of-a-lost-booking.md)
- [A wiped replica missed only its last write](a-wiped-replica-missed-only-its-last-write.md)
- [A write passed a duty limit with hours that it was not shown](a-write-passed-a-limit-with-hours-that-it-was-not-shown.md)
- [A write that rested on a lost one got no result](a-write-that-rested-on-a-lost-one-got-no-result.md)
- [Lists that nobody waited for held up trackers and event streams](abandoned-lists-held-up-trackers-and-streams.md)
- [Two commands gave advice that could not be followed](advice-that-could-not-be-followed.md)
- [The advice to say "today" released all of a later booking](advice-to-say-today-released-a-later-booking.md)
- [An amend of a book that was rejected with its plan was not listed as unfilled](an-amend-of-a-rejected-plans-book-was-not-listed.md)
- [An amend of work that had begun was rejected for a duty limit](an-amend-of-begun-work-was-over-the-limit.md)
- [An archive ended the open streams at a camp](an-archive-ended-open-streams.md)
- [An earlier edit of dispatch undid the crew's later one, in the timesheet](an-earlier-edit-of-dispatch-undid-the-crews-own.md)
- [A dispatcher's edit of a refused book changed a need that she had not seen](an-edit-of-a-refused-book-changed-a-newer-need.md)
- [An `else` in the settings moved an amended booking](an-else-in-the-settings-moved-an-amend.md)
- [An import revived a broken unit if its user had only read elsewhere](an-import-after-a-read-revived-a-unit.md)
- [An import rewrote what its user had not changed](an-import-rewrote-what-it-had-not-changed.md)
- [An old carried file ended a restored camp's wait](an-old-carried-file-ended-a-restored-camps-wait.md)
- [An old laptop answered a force for its replacement](an-old-laptop-answered-a-force-for-its-replacement.md)
- [An old machine hid its dark replacement from the list of replicas](an-old-machine-hid-its-replacement-from-the-list.md)
- [An old machine passed for its own replacement](an-old-machine-passed-for-its-own-replacement.md)
- [An older report replaced a later one](an-older-report-replaced-a-later-one.md)
- [An urgent book cost another crew its unit](an-urgent-book-cost-another-crew-its-unit.md)
- [An urgent book of a cancelled slot cost a third crew another unit](an-urgent-book-of-a-cancelled-slot-cost-a-third-crew.md)
- [An urgent book passed a duty limit](an-urgent-book-passed-a-duty-limit.md)
- [An urgent book used hours of a unit that its camp had since taken from under the limit](an-urgent-book-passed-a-limit-that-was-about-to-be-lifted.md)
- [An urgent book passed an outage in hours that were over](an-urgent-book-passed-an-outage-in-past-hours.md)
- [An urgent book took a request that a waiting book had named by an id](an-urgent-book-took-a-request-that-was-named-by-an-id.md)
- [An urgent book took a waiting booking's request](an-urgent-book-took-a-waiting-bookings-request.md)
- [An urgent book was rejected for a slot that it got only by going ahead](an-urgent-book-tripped-over-its-own-need.md)
- [An urgent divert of a hold took a covered slot](an-urgent-divert-of-a-hold-took-a-covered-slot.md)
- [An urgent edit made a waiting write fail its check](an-urgent-edit-failed-a-waiting-writes-check.md)
- [An urgent rebooking was rejected for want of rights](an-urgent-rebooking-was-rejected-for-want-of-rights.md)
- [An urgent search got a broken unit](an-urgent-search-got-a-broken-unit.md)
- [An urgent search got a unit that its camp had moved or changed](an-urgent-search-got-a-unit-that-its-camp-had-changed.md)
- [`audit` skipped commits of this release as an earlier one's](audit-skipped-commits-of-this-release.md)
- [Bad reports stopped the feed, or went unnamed](bad-reports-stopped-the-feed-or-went-unnamed.md)
- [Bookings that were taken on a stand-in folder vanished without an alarm](bookings-on-a-stand-in-folder-vanished.md)
- [Two dispatchers cancelled both halves of a double](both-halves-of-a-double-were-cancelled.md)
- [Bulk actions gave no warnings](bulk-actions-gave-no-warnings.md)
- [`cancel` named another incident's booking as a refill](cancel-named-another-incidents-booking-as-a-refill.md)
- [`cancel` of a refilled loss said "applied", and freed nothing](cancel-of-a-refilled-loss-freed-nothing.md)
- [Cold voters skipped a camp whose server was being replaced](cold-voters-skipped-a-camp-whose-server-was-being-replaced.md)
- [Cold voters skipped machines that could have had commits](cold-voters-skipped-machines-that-could-have-commits.md)
- [Cold voters skipped the office of a removed voter](cold-voters-skipped-the-office-of-a-removed-voter.md)
- [Copies of a disk image joined with one key](copies-of-an-image-joined-with-one-key.md)
- [Damage in one place lost acknowledged writes](damage-in-one-place-lost-waiting-writes.md)
- [`cancel --incident` cancelled another incident's booking](ending-an-incident-cancelled-anothers-booking.md)
- [`cancel --incident` pointed to a list that lacks a lost cancel](ending-an-incident-pointed-to-the-wrong-list.md)
- [Final results rested on one disk, though there were other voters](final-results-rested-on-one-disk.md)
- [Each handover at a dark camp took 0.7 GB](handover-unpacked-the-whole-backlog.md)
- [An import refused spare columns, and lost a row between stray quotes](import-tripped-over-spare-columns-and-quotes.md)
- [Importing the map grounded a unit for good](importing-the-map-grounded-a-unit.md)
- [`cancel --keeping` missed a change that was made before the command](keeping-missed-a-change-before-the-command.md)
- [Later writes passed those behind a gap, and were covered in their place](later-writes-passed-those-behind-a-gap.md)
- [Lists of people and trucks lacked the importer's guards](lists-of-people-and-trucks-lacked-the-importers-guards.md)
- [Long waits ended early](long-waits-ended-early.md)
- [One refused search with many tags broke a camp's link for good](many-tags-broke-a-camps-link.md)
- [Three needless waits after a voter's start (two are open)](needless-waits-after-a-voters-start.md)
- [Odd incident names made dispatch's lists stop bookings](odd-incident-names-stopped-bookings.md)
- [One booking that was handed on often took gigabytes](one-booking-handed-on-took-gigabytes.md)
- [One crew's condition took the offers away from dispatch](one-crews-condition-took-the-offers.md)
- [Only the command line guarded the commit group](only-the-command-line-guarded-the-commit-group.md)
- [An open-ended booking hid a far one from lists](open-ended-booking-hid-a-far-one.md)
- [One open page walked through all service windows under the lock](open-page-walked-all-service-windows.md)
- [Overruled proposals hid a camp's commits from cold voters](overruled-proposals-hid-a-camps-commits-from-cold-voters.md)
- [A loss after Replace did not say who had booked first](page-a-loss-after-replace-named-nobody.md)
- [A booking whose answer was lost had two cards](page-a-lost-answer-made-two-cards.md)
- [A clock that was slow for a while dated a waiting edit too early](page-a-slow-clock-dated-an-edit-too-early.md)
- [A tab said "Not saved yet" of a final booking](page-a-tab-called-a-final-booking-unsaved.md)
- [An outage of one hour was told, and replaced, as the whole shift](page-an-outage-was-told-as-the-whole-shift.md)
- [Apply and "Days in a row" gave no warnings](page-bulk-bookings-had-no-warnings.md)
- [Choose for part of a loss dropped the other hours](page-choose-dropped-hours.md)
- [The page's copies of three rules had drifted](page-copies-of-the-rules-had-drifted.md)
- [Escape in a question sent the booking](page-escape-sent-a-booking.md)
- [Editing From moved Until for good](page-from-dragged-until-along.md)
- [A crew that kept half of a double was told that it had nothing](page-half-of-a-double-was-told-as-nothing.md)
- [The history gave an id for a crew, and called a Replace that worked a failure](page-history-had-ids-and-false-failures.md)
- [Registering an incident on the page erased another site's priority](page-registering-erased-a-priority.md)
- [A repeated search, or a repeated booking that had got its fallback, was not questioned](page-repeats-were-not-questioned.md)
- [Replace kept the old unit for the hours of an added one](page-replace-ignored-an-added-unit.md)
- [Small faults of the page](page-small-faults.md)
- [The page's handover called a change of crew a change of details](page-the-handover-hid-a-change-of-crew.md)
- [Unfilled ticked its rows again, and kept old messages](page-unfilled-forgot-its-ticks.md)
- [The page's tools acted on rows that had changed](page-wrote-back-what-it-had-read.md)
- [Reads began before a neighbour's backlog had come](reads-began-before-a-neighbours-backlog-had-come.md)
- [`reclaim` marked a folder that was not there](reclaim-marked-a-folder-that-was-not-there.md)
- [Replacing one of three voters made two offices for a moment](replacing-a-voter-made-two-offices.md)
- [`retire` failed when its replica forgot a season meanwhile](retire-failed-when-a-season-was-forgotten.md)
- [`retire` passed a replica that knew of lost writes](retire-passed-a-replica-that-had-lost-writes.md)
- [Settings for booking changed an edit](settings-for-booking-changed-an-edit.md)
- [One search with a slow condition froze a replica](slow-condition-froze-a-replica.md)
- [Snapshots of most voters forked the log while a camp was dark](snapshots-of-most-voters-forked-the-log.md)
- [`status` counted on a voter whose disk hung](status-counted-on-a-voter-whose-disk-hung.md)
- [`status` miscounted the camps' consents after an office had rebooted](status-miscounted-the-camps-consents.md)
- [The census went by names, in two lists](the-census-went-by-names.md)
- [The counter outlasts a rollback (open)](the-counter-outlasts-a-rollback.md)
- [The description of `/v1/positions` forbade what the route took](the-description-of-positions-forbade-what-it-took.md)
- [The handover failed while a backlog committed](the-handover-failed-while-a-backlog-committed.md)
- [The handover hid erased hours, withdrawals and former crews](the-handover-hid-erasures-and-withdrawals.md)
- [The handover named one unit for all lost fills](the-handover-named-one-unit-for-all-lost-fills.md)
- [The libraries forgot a lost edit, or took it for another CLIENT's](the-libraries-forgot-a-lost-edit.md)
- [The map kept a report over a correction](the-map-kept-a-report-over-a-correction.md)
- [The mark forgot waiting writes after a stand-in folder](the-mark-forgot-writes-after-a-stand-in-folder.md)
- [A start spent the reserve on the shelf](the-shelf-spent-the-reserve.md)
- [The stream of changes was silent about tellings and priorities](the-stream-of-changes-missed-tellings.md)
- [The stream of changes missed that one had become past](the-stream-of-changes-missed-that-one-was-past.md)
- [The timesheet of a mistyped name was empty](the-timesheet-of-a-mistyped-name-was-empty.md)
- [The timesheet's rows did not add up to their total](the-timesheets-rows-did-not-add-up.md)
- [The timesheet's warning came from a camp](the-timesheets-warning-came-from-a-camp.md)
- [The trackers' mends broke sound feeds](the-trackers-mends-broke-sound-feeds.md)
- [`token list` called a working token revoked](token-list-called-a-working-token-revoked.md)
- [`unfilled` had its own idea of what is free](unfilled-had-its-own-idea-of-what-is-free.md)
- [The look for warnings delayed the answer `booked`](warnings-delayed-the-answer.md)
- [`watch --seen` acknowledged labels that it never printed](watch-acknowledged-labels-that-it-never-printed.md)
- [`watch --seen` acknowledged the labels of a refilled booking unprinted](watch-acknowledged-the-labels-of-a-refilled-booking.md)
- [Withdrawing a diverted request cancelled a live booking](withdrawing-a-diverted-request-cancelled-a-live-booking.md)

## Since 28fc2a94

[The hunt after 0.3.0](../the-hunt-after-0.3.0.md) says how these were found.

- [An archive that a camp lacks hid a final booking](an-archive-that-a-camp-lacks-hides-a-final-booking.md)
- [A rollback to 0.3.1 forgot some replicas](a-rollback-forgot-replicas.md)
- [A backup after a salvage replaced the last copy of a lost write](a-backup-after-a-salvage-replaced-the-last-copy.md)
- [A backup after a wipe replaced the last copy of a write](a-backup-after-a-wipe-replaced-the-last-copy.md)
- [A backup that was restored at a new machine was served as current](a-backup-at-a-new-machine-was-served-as-current.md)
- [A backup that was cut short replaced the last good one](a-backup-cut-short-replaced-the-good-one.md)
- [A backup to a symbolic link left the real file old](a-backup-to-a-link-left-the-real-file-old.md)
- [A book that lost its id was shown as booked](a-book-that-lost-its-id-was-shown-as-booked.md)
- [A force that was broken off stopped a lone office for good](a-broken-off-force-stopped-an-office.md)
- [A busy camp never took the base](a-busy-camp-never-took-the-base.md)
- [A busy camp served one commit for as long as its load lasted](a-busy-camp-served-one-commit.md)
- [A calendar was told of a move only once](a-calendar-was-told-of-a-move-only-once.md)
- [A camp that was ahead of a restored primary was stuck in silence](a-camp-ahead-of-the-primary-was-stuck-in-silence.md)
- [A camp went on covering under a hold that had just been stood down](a-camp-covered-under-a-hold-that-was-stood-down.md)
- [After an archive, a camp guessed at what it had forgotten](a-camp-guessed-at-what-it-had-forgotten.md)
- [A camp had a final hold and gave no covers](a-camp-had-a-hold-and-no-covers.md)
- [A camp kept two links to a lost office, and hung up on the other](a-camp-kept-two-links-to-a-lost-office.md)
- [A camp never linked while the round trip was 3.5 s](a-camp-never-linked-over-a-slow-path.md)
- [A camp that was ten seconds behind took that for five](a-camp-took-ten-seconds-of-lag-for-five.md)
- [A returning camp waited for a voter that was itself catching up](a-camp-waited-for-a-voter-that-was-catching-up.md)
- [A cancel dropped the hours of a second unit whose amend was lost](a-cancel-dropped-a-second-units-hours.md)
- [A cancel that overtook an amend or a handover freed nothing](a-cancel-failed-for-overtaking.md)
- [A cancel that withdrew nothing exited 0](a-cancel-that-withdrew-nothing-exited-0.md)
- [A carried file silently lacked a camp's laptops' writes](a-carried-file-silently-lacked-laptops-writes.md)
- [A change did not name the unit and the hours that were lost](a-change-did-not-name-what-was-lost.md)
- [A client never returned to its first replica](a-client-never-returned-to-its-first-replica.md)
- [A server whose clock had stood still erased hours, beside a laptop that was right](a-clock-that-stood-still-won-a-tie.md)
- [A copied folder brought a slow clock's error along](a-copied-folder-brought-a-slow-clock-along.md)
- [A copy of the only voter committed before its network came up](a-copy-of-the-only-voter-committed-before-its-network.md)
- [A cover rested on another crew's waiting request](a-cover-rested-on-anothers-waiting-request.md)
- [A cut link was given a second message of a backlog, ahead of an urgent booking](a-cut-link-was-given-a-second-message.md)
- [A cut link went on taking a backlog, ahead of an urgent booking](a-cut-link-went-on-taking-a-backlog.md)
- [A damaged lone voter kept the other office out](a-damaged-lone-voter-kept-an-office-out.md)
- [A damaged label or roster stopped the start](a-damaged-small-file-stopped-the-start.md)
- [A declared retry was answered `rejected`, though its first copy was booked](a-declared-retry-was-refused-and-booked.md)
- [A failover let every backlog in, and the voters stopped answering](a-failover-let-every-backlog-in.md)
- [A far office never counted again under steady writes](a-far-office-never-counted-again.md)
- [One fast laptop dated the writes of a server that had restarted](a-fast-laptop-dated-a-restarted-servers-writes.md)
- [A force lost the final results of a site that it called heard](a-force-lost-results-of-a-site-that-it-called-heard.md)
- [A force overlooked a dark site that has only laptops](a-force-overlooked-a-site-of-laptops.md)
- [A force passed over camps that it had not really heard](a-force-passed-over-camps-that-it-had-not-heard.md)
- [A Go call could spend all its tries on forgotten connections](a-go-call-spent-its-tries-on-forgotten-connections.md)
- [A returning camp covered a unit that had been taken all along](a-hidden-slot-was-covered.md)
- [A hold that was made in the outage was stood down before the backlog was in](a-hold-made-in-the-outage-was-stood-down-early.md)
- [A hold that a camp had relied on stayed dormant when the voters came back](a-hold-stayed-dormant-after-a-time-without-a-primary.md)
- [A hold waited for a laptop that was revoked, or made up](a-hold-waited-for-a-revoked-laptop.md)
- [A home's token and settings were misread](a-homes-token-and-settings-were-misread.md)
- [A keeper waited for a revoked thief's writes](a-keeper-waited-for-a-revoked-thiefs-writes.md)
- [A lack of bytes, inodes or descriptors ended a replica](a-lack-of-room-ended-a-replica.md)
- [A laptop behind a disputed server called a lost booking final](a-laptop-behind-a-disputed-server-called-results-final.md)
- [A laptop forgot in its sleep that its clock was slow](a-laptop-forgot-that-its-clock-was-slow.md)
- [One laptop's wrong clock erased worked hours](a-laptops-clock-erased-worked-hours.md)
- [An event of over 1 MiB would have stopped a Go stream for good](a-large-event-stopped-a-go-stream.md)
- [A large plan without an id cut its replica off for good](a-large-plan-without-an-id-cut-its-replica-off.md)
- [A carried file that was read late hid waiting writes](a-late-carried-file-hid-waiting-writes.md)
- [A server that started late had its hold stood down in the middle of the upload](a-late-server-stood-its-hold-down-early.md)
- [A list hid a closed season](a-list-hid-a-closed-season.md)
- [A lone voter took its own roster for news](a-lone-voter-took-its-own-roster-for-news.md)
- [A lone voter committed by a time that it had reason to doubt](a-lone-voter-went-by-a-contradicted-clock.md)
- [A voter began to serve reads before its own election](a-voter-served-before-its-own-election.md)
- [A voter that started with a wrong date rejected a fallback for good](a-lone-voters-date-rejected-a-fallback.md)
- [A lone voter's clock that was set back erased hours](a-lone-voters-slow-clock-backdated-a-release.md)
- [A long wait failed behind a proxy](a-long-wait-failed-behind-a-proxy.md)
- [A book that lost its slot forgot the handovers and labels that followed it](a-lost-book-forgot-its-handover.md)
- [A server that was low on disk kept its hold in force](a-low-disk-kept-a-hold-in-force.md)
- [A mistyped key or token id was revoked, with exit 0](a-mistyped-id-was-revoked-with-a-warning.md)
- [A mistyped year made an incident's total hours negative](a-mistyped-year-made-total-hours-negative.md)
- [A replica with a new disk served reads half way through catching up](a-new-disk-served-reads-half-way.md)
- [After a pause, one fast clock moved a whole camp's time](a-new-link-was-taken-for-a-late-one.md)
- [One lost packet after a change of port silenced a voter's link](a-new-port-silenced-a-voter.md)
- [After an outage of the voters, the office took a slot that a camp had covered](a-new-primary-gave-a-covered-slot-away.md)
- [A panic in any request ended the process](a-panic-in-a-request-ended-the-process.md)
- [A paused terminal froze a replica, and a closed pipe ended it](a-paused-terminal-froze-a-replica.md)
- [A pending retry of a plan left the first copy's answer unlisted](a-pending-plan-named-another-step.md)
- [A write that was answered `pending` was kept out of its own camp's hold](a-pending-write-was-kept-out-of-its-own-hold.md)
- [A plan clashed with its own copy from a revoked replica](a-plan-clashed-with-its-own-void-copy.md)
- [A primary could die with two acknowledged writes that it had not proposed](a-primary-died-with-two-writes-of-its-own.md)
- [A receipt dropped the slots that a change named](a-receipt-dropped-the-slots-that-a-change-named.md)
- [A duplicate's relabel held up a receipt](a-duplicates-relabel-held-up-a-receipt.md)
- [A receipt listed a moved request twice](a-receipt-listed-a-moved-request-twice.md)
- [A thief put a camp's server into an office](a-thief-put-a-server-into-an-office.md)
- [A lost book's receipt undid a waiting amend's labels](a-receipt-undid-a-lost-books-labels.md)
- [A refusal blamed the camp's own hold](a-refusal-blamed-the-camps-own-hold.md)
- [An edit that nobody had heard of erased worked hours](a-refused-edit-erased-worked-hours.md)
- [A rejected move exited 0](a-rejected-move-exited-0.md)
- [A relayed backlog stalled the relay's own crews](a-relayed-backlog-stalled-the-relays-crews.md)
- [A camp that committed through another was listed as silent](a-relayed-camp-was-listed-as-silent.md)
- [The hold of a camp that came back through another stayed in force](a-relayed-camps-hold-stayed-in-force.md)
- [A release of an ended booking said that nothing was left](a-release-of-an-ended-booking-showed-no-slots.md)
- [A cancel that first met a stopped replica was repeated as a release](a-repeated-cancel-became-a-release.md)
- [A repeated command was dated back, and could erase worked hours](a-repeated-command-was-dated-back.md)
- [A repeated command was not the first one](a-repeated-command-was-not-the-first-one.md)
- [A replaced server left its camp without covers](a-replaced-server-left-its-camp-without-covers.md)
- [A replacement took the wrong labels and hours](a-replacement-took-the-wrong-labels-and-hours.md)
- [A replica started before its disk was mounted](a-replica-started-before-its-disk-was-mounted.md)
- [A replica that was behind, or low on disk, covered units that were taken](a-replica-that-was-behind-gave-covers.md)
- [A reset or a new token let an old edit win](a-reset-or-a-new-token-let-an-old-edit-win.md)
- [A restarted camp showed fewer commits than before](a-restarted-camp-showed-fewer-commits.md)
- [For a minute after a dark server's restart, its camp booked past its hold](a-restarted-server-forgot-the-dark.md)
- [A restore with a mark as old as its backup went unheeded](a-restore-with-an-old-mark-went-unheeded.md)
- [A restored office and restarted camps waited for each other](a-restored-office-and-restarted-camps-waited.md)
- [A restored replica served its backup as current](a-restored-replica-served-its-backup.md)
- [A result that came ahead of the log changed without an alarm](a-result-ahead-of-the-log-changed-without-an-alarm.md)
- [A retry was acknowledged on the strength of an express copy](a-retry-rested-on-an-express-copy.md)
- [A retry's refusal was said to stand](a-retrys-refusal-was-said-to-stand.md)
- [A returning camp listed one request under two incidents](a-returning-camp-listed-one-request-twice.md)
- [A returning camp showed one slot as booked twice](a-returning-camp-showed-one-slot-as-booked-twice.md)
- [A revival's new labels went untold](a-revivals-new-labels-went-untold.md)
- [A salvage on a full disk left sound writes stranded](a-salvage-on-a-full-disk-stranded-sound-writes.md)
- [A voter that lost its tentative store forgot its camps](a-salvaged-voter-forgot-its-camps.md)
- [A second salvage forgot what the first had lost](a-second-salvage-forgot-the-firsts-losses.md)
- [A camp sent ranges that others had already sent for it](a-sender-repeated-what-others-had-sent-for-it.md)
- [A server forgot who had borrowed its hold](a-server-forgot-who-had-borrowed-its-hold.md)
- [A history table that was cut short was never mended](a-shortened-table-was-never-mended.md)
- [A slow link failed every long answer](a-slow-link-failed-every-long-answer.md)
- [A spare server at the office stood a dark camp's hold down](a-spare-server-stood-a-dark-camps-hold-down.md)
- [A start with a long tail waited out commits that it did not need](a-start-waited-out-later-commits.md)
- [A suspended watch blocked every booking](a-suspended-watch-blocked-every-booking.md)
- [A timer let the snapshot of a lone office vote](a-timer-let-a-snapshot-vote.md)
- [An emptied voter refilled from a short log, beside a whole one](a-voter-refilled-from-a-short-log.md)
- [A voter stayed for good in a force that had ended](a-voter-stayed-in-a-force-that-had-ended.md)
- [A voter's carried file left a restored camp refusing reads](a-voters-file-left-a-restored-camp-refusing-reads.md)
- [The hours of a book that fell back, or was lost and cancelled, were not regained](a-waiting-books-hours-were-not-regained.md)
- [A wiped camp server never found the voters](a-wiped-server-never-found-the-voters.md)
- [A write behind a lost commit never committed](a-write-behind-a-lost-commit-never-committed.md)
- [A write never tried the replica that was up](a-write-never-tried-the-replica-that-was-up.md)
- [A write without an id was booked twice at an archive](a-write-without-an-id-was-booked-twice.md)
- [An altered ticket made the log unreadable](altered-ticket-broke-the-log.md)
- [An amend erased hours that had been worked](amend-erased-worked-hours.md)
- [An office that knew itself absent could not be forced](an-absent-office-could-not-be-forced.md)
- [An amend passed its salvaged book](an-amend-passed-its-salvaged-book.md)
- [An amend passed the urgent booking that it had seen](an-amend-passed-the-urgent-booking-that-it-saw.md)
- [A laptop in another camp caught up through its old camp's uplink](an-away-laptop-caught-up-over-two-satellites.md)
- [An earlier plan undid a later amend](an-earlier-plan-undid-a-later-amend.md)
- [An emptied laptop fetched the discarded log again](an-emptied-laptop-fetched-the-discarded-log.md)
- [An emptied voter fetched the discarded log again](an-emptied-voter-fetched-the-discarded-log.md)
- [A new replica that was low on disk served an empty database](an-empty-replica-low-on-disk-served-nothing-as-all.md)
- [An id turned `pending`, and streams were not told](an-id-turned-pending-untold.md)
- [An import guessed at what a table meant](an-import-guessed-at-what-a-table-meant.md)
- [An import took one row for another](an-import-took-one-row-for-another.md)
- [A crew's old edit took the hours of a unit that was sent later](an-old-edit-took-hours-that-were-given-since.md)
- [An old mark that went to another replica listed its booking again](an-old-mark-listed-a-booking-again.md)
- [An only voter and its learner elected nobody](an-only-voter-and-its-learner-elected-nobody.md)
- [A roster that could not be saved ended a voter](an-unsaved-roster-ended-a-voter.md)
- [Another camp's request, sent again as urgent, took a covered slot](an-urgent-resend-took-a-covered-slot.md)
- [An urgent write passed an outage, or the amend that it named](an-urgent-write-passed-an-outage-or-its-version.md)
- [Another crew's id broke a cover](another-crews-id-broke-a-cover.md)
- [After a restore, any write passed for the retry of a rejected one](any-write-passed-for-the-retry-of-a-rejected-one.md)
- [An audit called a true log false after a late acknowledgement](audit-alarmed-after-a-late-acknowledgement.md)
- [`audit` called a true log false after an archive with a later date](audit-forgot-an-early-archive.md)
- [`audit` raised a false alarm at a write that had lost its id to a step](audit-knew-no-steps-ids.md)
- [Batches over HTTP/2 held up a client's bookings](batches-over-http2-held-up-bookings.md)
- [`book` warned of a refused series, and not of an unanswered plan](book-warned-of-the-wrong-unanswered-writes.md)
- [A release in the camp undid the crew's final release](camps-release-undid-a-final-release.md)
- [A camp's revocation passed bookings that the camp had seen](camps-revocation-passed-what-it-had-seen.md)
- [A cancel ahead of its book left the request listed](cancel-ahead-left-the-request-listed.md)
- [A cancel erased a shift that had been worked](cancel-erased-worked-hours.md)
- [The cancel of a lost fill withdrew a crew's request](cancel-of-a-lost-fill-withdrew-a-request.md)
- [`cancel --incident` ignored `--rewrite`](cancel-of-an-incident-ignored-rewrite.md)
- [A cancelled covered book ended a later, final booking](cancelled-cover-ended-a-later-booking.md)
- [`carry read` called waiting writes committed](carry-read-called-parked-writes-committed.md)
- [A booking across an archive could be changed only by erasing its closed hours](closed-season-lost-worked-hours.md)
- [Commands went by a dark camp's old view](commands-went-by-a-dark-camps-old-view.md)
- [Commits that a force had given up stopped the voters](commits-that-were-given-up-stopped-the-voters.md)
- [A covered booking was lost to its own request](cover-was-lost-to-its-request.md)
- [An honest covered amend was called unfounded](covered-amend-was-called-unfounded.md)
- [A crew filled the requests of another's next ids](crew-filled-anothers-next-ids.md)
- [Damage cost the only whole log](damage-cost-the-only-whole-log.md)
- [A dispatcher's replacement was lost with the book that it replaced](dispatchers-replacement-died-with-its-book.md)
- [An earlier cancel withdrew a later request](earlier-cancel-withdrew-a-later-request.md)
- [An earlier release erased a later shift](earlier-release-erased-a-second-shift.md)
- [An emptied server gave two crews one name](emptied-server-gave-a-name-twice.md)
- [An emptied voter removed another for a revoked token](emptied-voter-obeyed-a-revoked-token.md)
- [`export` and `list` can miss a booking that moves twice while they run](export-misses-a-booking-that-moves-twice.md)
- [The export of hours gave nothing for a booking that a release had revived](export-of-hours-dropped-a-revived-booking.md)
- [The export of hours had no trace of work that was lost to a revocation](export-of-hours-omitted-revoked-work.md)
- [The export of hours took an old acknowledgement for one of a later loss](export-of-hours-took-an-old-mark-for-hearing.md)
- [Calendars and the CSV gave worked hours to the new incident](exports-gave-worked-hours-to-the-new-incident.md)
- [A failed revocation stayed in force](failed-revocation-stayed-in-force.md)
- [A fallback in time moved the hours that had been worked](fallback-in-time-moved-worked-hours.md)
- [A fill dropped its request's note](fill-dropped-the-note.md)
- [A request that was refused as `filled` was never listed](filled-request-was-not-listed.md)
- [The first voter's token outlived its revocation](first-voters-token-outlived-it.md)
- [One plan with odd names stalled the primary](folding-names-was-free.md)
- [A force was judged only as it began](force-was-judged-only-as-it-began.md)
- [Forked Python workers shared their ids](forked-python-workers-shared-their-ids.md)
- [An amend that only gave time back was too large](giving-time-back-was-too-large.md)
- [Go clients hung on one shared connection](go-clients-hung-on-one-shared-connection.md)
- [A camp jammed its own uplink with greetings](greetings-jammed-a-slow-uplink.md)
- [The guide's copy of a voter's keys was readable by all](guides-copy-of-the-keys-was-readable.md)
- [A handover took its first crew's need along](handover-took-a-need-along.md)
- [History stopped at a camp's 410](history-stopped-at-a-camps-410.md)
- [`if_version` passed for an edit that was no version of the booking](if-version-passed-for-the-wrong-failure.md)
- [`import` booked rows whose status was "(cancelled)"](import-booked-a-status-in-brackets.md)
- [`import` guessed what the columns that it doesn't read might mean](import-guessed-at-columns-that-it-does-not-read.md)
- [`import` called a row booked though its note differed](import-overlooked-a-changed-note.md)
- [`import` took the note `#URGENT!` for a spreadsheet's error](import-took-a-note-for-a-spreadsheets-error.md)
- [`import` took a shift's hours for an offset](import-took-a-shifts-hours-for-an-offset.md)
- [`book --instead-of` left the request with the old booking](instead-of-made-a-new-booking.md)
- [A late amend lost the free time that it added](late-amend-lost-the-time-that-it-added.md)
- [A late change of units was paid twice](late-change-of-unit-was-paid-twice.md)
- [A late divert erased hours that it never took](late-divert-erased-hours-that-it-never-took.md)
- [At level 3 the list hid the sooner of two needs](level-3-list-hid-the-sooner-need.md)
- [Long notes stranded a voter behind a camp](long-notes-stranded-a-voter-behind-a-camp.md)
- [A session was refused for good after 200 restarts of its camp's server](many-restarts-refused-a-session-for-good.md)
- [Metrics failed while two machines had one name](metrics-failed-for-two-machines-of-one-name.md)
- [An owner's old edit erased hours that were given since, without a trace](old-edit-erased-hours-given-since.md)
- [A write at a laptop of 0.1.0 makes a session wait for the log](old-laptop-makes-a-session-wait.md)
- [One flipped bit cost a whole block of waiting writes](one-bit-cost-a-whole-block.md)
- [One flipped bit lost every waiting booking](one-bit-lost-every-waiting-booking.md)
- [One commit without a body hid the whole log](one-commit-without-a-body-hid-the-log.md)
- [A change of one label moved past hours under the others](one-label-moved-the-others-hours.md)
- [One odd id broke every export](one-odd-id-broke-every-export.md)
- [One bad sector cost all the writes of an author who had few](one-sector-held-both-copies-of-papers.md)
- [Open waits held up a Go client's bookings](open-waits-held-up-a-go-clients-bookings.md)
- [Open waits held up a TypeScript client's bookings](open-waits-held-up-a-typescript-clients-bookings.md)
- [The list of outages missed a busy unit's bookings](outages-missed-a-busy-unit.md)
- [Overload passed for failure, and a mass return collapsed](overload-passed-for-failure.md)
- [An edit that was overtaken lost the hours that were worked by it](overtaken-edits-lost-worked-hours.md)
- [An extension that a second one overtook lost its hours](overtaken-extension-lost-its-hours.md)
- [A crew was told that it had nothing, beside the unit that filled its request](page-called-a-filled-request-lost.md)
- [Change dropped edits](page-change-dropped-edits.md)
- [A change overtook a booking whose check had been cut short](page-change-passed-its-unchecked-booking.md)
- [Choose… opened with the search that had just failed](page-choose-repeated-the-failed-search.md)
- [Setting a phone's clock erased worked hours](page-clock-erased-worked-hours.md)
- [A booking left no trace if the page closed while the server hung](page-closed-before-the-outbox.md)
- [Without a primary the page did not name a dark camp](page-dark-camp-unnamed-without-a-primary.md)
- [The page gave up a working unit, and booked 140 days, without asking](page-did-not-ask.md)
- [A double tap acknowledged two changes, or filled two requests](page-double-tap-hit-the-next-card.md)
- [A hold, a swap or a rebooking was not saved if the page closed during its read](page-dropped-a-hold-a-swap-or-a-rebooking.md)
- [Erase from the record could erase an extension that the card did not show](page-erased-hours-that-it-had-not-shown.md)
- [A fallback gave up a working unit unasked](page-fallback-gave-up-a-held-unit.md)
- [A fallback went untold, and a lost end read as a lost shift](page-fallback-went-untold.md)
- [The form filled a request that was not meant, or missed the one that was](page-filled-the-wrong-request.md)
- [Part of a name left bookings out, or gave a false all-clear](page-filters-left-things-out.md)
- [Leaving the form during a slow save changed what was saved](page-form-was-read-after-a-wait.md)
- [A booking's history misled, or could not be reached](page-history-misled.md)
- [Changing a hold undid another dispatcher's change](page-hold-undid-anothers-change.md)
- [A Rebook that had waited undid a later change, and erased worked hours](page-late-rebook-undid-a-later-change.md)
- [A crew's own final change stood in the way of its next](page-own-final-change-stood-in-the-way.md)
- [An outage that was over marked its booking, and blocked Divert](page-past-outage-blocked-a-divert.md)
- [Days in a row gave one unit a day for two equal rows](page-planned-one-unit-for-two-rows.md)
- [A relief that started later was lost with the unit that it replaced](page-relief-was-lost-with-the-old-unit.md)
- [Replace on the page made a new booking](page-replace-made-a-new-booking.md)
- [A booking whose question was never answered was sent at the next visit](page-sent-a-booking-whose-question-was-open.md)
- [A page that was closed during a check sent its booking unasked, or dropped the write](page-sent-an-unchecked-booking.md)
- [The sheet hid changes since the print](page-sheet-hid-changes-since-the-print.md)
- [The sheet made a slot of over a day look like 20 minutes](page-sheet-made-a-day-look-like-minutes.md)
- [Behind nginx, the page's session tokens shut it out for good](page-shut-itself-out-behind-nginx.md)
- [Unfilled offered a unit that did not suit](page-unfilled-offered-a-lesser-type.md)
- [A waiting change of a hold overwrote another dispatcher's](page-waiting-hold-undid-anothers-change.md)
- [Time that was over cost a crew its new unit](past-time-cost-a-crew-its-new-unit.md)
- [Planned shifts were refused or left out of the list](planned-shifts-were-refused-or-left-out-of-the-list.md)
- [Preferring the hold took a working unit from its crew](preferring-the-hold-took-a-working-unit.md)
- [The Python client sent local calls to the web proxy](python-sent-local-calls-to-the-proxy.md)
- [Two camps' ranges waited for each other](ranges-waited-for-each-other.md)
- [A refusal that stood let the next edit pass its guard](refusal-that-stood-opened-a-guard.md)
- [A refused amend replaced the need of a lost booking](refused-amend-replaced-a-need.md)
- [A refused rebooking dropped the other days of a divert](refused-rebooking-dropped-the-other-days.md)
- [A release of the last hours hid the loss of the whole booking](release-hid-the-loss-of-a-unit.md)
- [A release that gave nothing back threw an earlier amend away](release-threw-an-earlier-amend-away.md)
- [A release of the last hours withdrew the whole request](release-withdrew-the-whole-request.md)
- [Releasing an incident erased the day's work](releasing-an-incident-erased-the-days-work.md)
- [A relief lost the hours of the unit that it replaced](relief-lost-the-old-units-hours.md)
- [A request did not follow its incident](request-stayed-behind-its-incident.md)
- [A request was filled twice under two spellings of an id](request-was-filled-twice-in-two-cases.md)
- [A book that was sent again with its ticket lost its worked hours](resent-book-forgot-its-moment.md)
- [Restored or moved voters elected by themselves](restored-voters-elected-by-themselves.md)
- [`retire` blamed the link for a disk that was low](retire-blamed-the-link-for-a-low-disk.md)
- [`retire` passed a voter that had the only copy of a final booking](retire-passed-a-voter-that-was-ahead.md)
- [`retire` passed after a salvage that had lost writes](retire-passed-after-a-salvage.md)
- [`retire` passed a replica whose commits the voters lacked](retire-passed-commits-that-the-voters-lacked.md)
- [A revocation named nobody, or the wrong laptop](revocations-missed-their-target.md)
- [A revoked laptop's writes reached no log](revoked-laptops-writes-reached-no-log.md)
- [A dark camp took a revoked voter's carried files](revoked-voters-files-were-taken.md)
- [Revoking a voter dropped a camp's write](revoking-a-voter-dropped-a-camps-write.md)
- [Revoking a lost laptop's key shut out its replacement](revoking-an-old-key-hit-its-successor.md)
- [A booking that was shortened twice was lost whole](second-release-lost-free-hours.md)
- [Snapshots of voters ignored a camp on 0.3.0 that was ahead](snapshots-of-voters-ignored-an-old-camp.md)
- [Sound writes waited for ever behind a damaged one](sound-writes-waited-behind-a-damaged-one.md)
- [After an archive, `status` advised a force that could only time out](status-advised-a-force-that-timed-out-after-an-archive.md)
- [Status counted on voters and camps that no election could use](status-counted-on-what-no-election-could-use.md)
- [Strangers could keep sign-in and new links shut](strangers-kept-sign-in-and-links-shut.md)
- [A swap was void once its second crew had cancelled](swap-was-void-after-a-cancel.md)
- [A crew's text became a formula after a semicolon](text-became-a-formula-after-a-semicolon.md)
- [The audit blamed an amend that only set labels](the-audit-blamed-an-amend-that-only-set-labels.md)
- [The divert of an assignment counted as past](the-divert-of-an-assignment-counted-as-past.md)
- [The export of hours missed time that a crew was shown](the-export-missed-hours-that-a-crew-was-shown.md)
- [The libraries hid that a list lacked a closed season](the-libraries-hid-a-closed-season.md)
- [The log changed a step's `keep`, and `audit` called a true log false](the-log-changed-a-steps-keep.md)
- [The Python client misread a session and a tag](the-python-client-misread-a-session-and-a-tag.md)
- [`token` and `invite` exited 0 though their output was lost](token-exited-0-without-its-output.md)
- [Two slow laptops made a dark camp's server erase worked hours](two-slow-laptops-erased-worked-hours.md)
- [Two wrong laptops stopped a lone voter whose clock was right](two-wrong-laptops-stopped-a-lone-voter.md)
- [The list of unfilled requests froze a replica](unfilled-list-froze-a-replica.md)
- [An urgent amend was declined though it had its first choice](urgent-amend-was-declined-for-past-time.md)
- [An urgent write got a unit that its camp had taken out of service](urgent-write-got-a-broken-unit.md)
- [Voters that booted before their network never committed again](voter-that-booted-before-its-network.md)
- [Voters forgot that there were later commits](voters-forgot-later-commits.md)
- [A passed-over snapshot, a false claim or two empty voters stopped commits until a repair](waits-that-only-a-repair-could-end.md)
- [Watch gave a handed-over booking back](watch-gave-a-handed-over-booking-back.md)
- [Watch missed a second outage or label](watch-missed-a-second-outage-or-label.md)
- [Watch took a bad gateway for a refusal](watch-took-a-bad-gateway-for-a-refusal.md)
- [`watch` said nothing of a new note on a booking that was listed](watch-was-silent-on-a-new-note.md)
- [Windows landed on the wrong day or hour](windows-landed-on-the-wrong-day-or-hour.md)
- [A withdrawn request was listed once its refusal arrived](withdrawn-request-came-back.md)
- [Writes were acknowledged into a deleted folder](writes-were-acknowledged-into-a-deleted-folder.md)
- [Writes were acknowledged into a log that had been written over](writes-were-acknowledged-into-an-overwritten-log.md)
- [A booking that yielded its request left no need](yielded-booking-left-no-need.md)

## Since 74392d7

Commit 74392d7 was read for bugs, area by area. Each has a file of its own, with its cause, its fix, its test and any cost that we know of. Most fixes were not timed singly, but [all of them were together](../what-the-fixes-cost.md). An id names the area or the review that found it.

### Found by the last sweeps of 0.3.0, and mended

| id | what goes wrong |
|-|-|
| request-1 | [A diverted booking hid the one that fills its request](a-diverted-booking-hid-its-replacement.md) |
| base-1 | [A camp forgets a lost book that an amend revives](a-camp-forgets-a-lost-book-that-an-amend-revives.md) |
| twins-1 | [A view took two different writes under one id for copies of one](two-writes-under-one-id.md) |
| plans-1 | [A base with a plan was taken for damaged](a-base-with-a-plan-was-taken-for-damaged.md) |
| divert-1 | [An outage that was over kept a divert out](a-past-outage-kept-a-divert-out.md) |
| tickets-1 | [A late retry was answered tentatively, and not by its ticket](a-late-retry-was-answered-tentatively.md) |

### Ended when voters no longer had to run beside release 0.1.0

| id | what went wrong |
|-|-|
| weak-2 | [A write under another name's id takes effect twice if a primary of 0.1.0 decides its retry](a-write-under-anothers-name-takes-effect-twice-after-a-rollback.md) |
| xvoters-8 | [A primary of release 0.1.0 lets a snapshot in that a restore has passed over](a-primary-of-a-release-lets-a-passed-over-snapshot-in.md) |
| upgrade-7 | [Beside a voter of release 0.1.0 that is too old, a restart of another stops commits](an-outgrown-voter-answers-no-poll.md) |
| xvoters-10 | [A sound voter of release 0.1.0 was taken for one that a restore had passed over](a-sound-voter-of-a-release-was-taken-for-passed-over.md) |
| xvoters-1 | [A wiped voter holds two of release 0.1.0 back from the commit that it waits for](a-wiped-voter-holds-those-of-a-release-back.md) |

### Ended by the order of commits and receipts in 0.3.0

| id | what went wrong |
|-|-|
| reads-11 | [Events told of an early result 18 s after a waiting client had it](events-told-of-early-results-late.md) |
| rules-7 | [An archive took a covered booking from a dark camp](archive-took-a-covered-booking.md) |
| xorder-6 | [An urgent write waits two days for a camp that is gone](an-urgent-write-waits-for-a-camp-that-is-gone.md) |
| moved-1 | [A laptop that has moved to another camp passes its own earlier writes](a-moved-laptop-passes-its-own-writes.md) |

### Ended by answers, lines and tickets in 0.3.0

| id | what went wrong |
|-|-|
| rules-8, history-2 | [A covered booking was lost to its own retry](cover-lost-to-its-own-retry.md) |
| check-6 | [`keep` didn't hold the answer to a retry at another replica](keep-did-not-hold-a-retry-elsewhere.md) |
| replay-1 | [The retry of an earlier amend made a later one from another device fail](a-retry-fenced-another-device.md) |
| replay-2 | [At rules level 1, a retry makes its own session's later amend fail](a-retry-fences-its-own-session-at-level-one.md) |
| xarchive-7 | [A booking with more than 64 outages is listed again when one ends](many-outages-are-listed-again.md) |
| xreach-8 | [A change can go untold where a crew's writes share no session](a-mark-is-ignored-where-views-disagree.md) |
| sweep-7 | [A second copy that will be turned away looks booked, and is not listed](a-second-copy-that-will-be-turned-away-looks-booked.md) |
| xthief-6 | [A thief's cancel hides a later amend of the crew's](a-thiefs-cancel-hides-a-later-amend.md) |

### Mended, worst first

| id | what went wrong |
|-|-|
| security-1 | [One write crashed every voter that became the primary](one-write-crashed-every-primary.md) |
| security-4 | [A chain of made-up marks crashed every voter at the next archive](a-chain-of-marks-crashed-the-voters.md) |
| security-2 | [One frame from any laptop crashed any replica](one-frame-crashed-any-replica.md) |
| reads-3 | [A panic in a request left the replica locked for ever](panic-left-the-replica-locked.md) |
| security-3, rules-2, reads-4 | [Changes of one row made its fences grow until commits stopped](fences-grew-without-a-ceiling.md) |
| rules-1 | [One valid condition stopped all commits for 12 s](a-condition-stopped-all-commits.md) |
| security-5 | [A stranger took 250 MB with each request](session-header-filled-memory.md) |
| commit-1, voters-1 | [Voters that knew their folders to be old gave out commit numbers again](restored-voters-reused-commit-numbers.md) |
| disk-1, voters-2, voters-3 | [The repair of damaged tentative writes threw a sound history away](a-damaged-tail-cost-the-history.md) |
| disk-3, voters-4 | [A backup of an emptied replica replaced the last good one](an-empty-backup-replaced-a-good-one.md) |
| disk-4 | [A bad sector in the history kept a replica from starting](a-bad-sector-kept-a-replica-down.md) |
| rules-3 | [A move dropped its session's change of service](a-move-dropped-a-change-of-service.md) |
| rules-5, clients-14 | [An import undid changes that its replica had not heard of](import-undid-changes-elsewhere.md) |
| clients-11 | [After an upgrade the page forgot its unsent bookings and its untold losses](page-forgot-what-release-one-kept.md) |
| commit-3 | [While one voter is down, a restart of another stops commits](a-restart-beside-a-dead-voter-stops-commits.md) |
| commit-2 | [One voter was low on disk, another restarted, and commits stopped](a-full-voter-answered-no-poll.md) |
| disk-2 | [Refilling one voter emptied a second, for one bad byte in an old segment](one-bad-byte-emptied-a-second-voter.md) |
| disk-5 | [A replica could not start on a full disk](no-start-on-a-full-disk.md) |
| security-6 | [A voter's key that was revoked for good could archive all time](revoked-voters-key-archived-all-time.md) |
| security-7 | [One message of a stolen camp server cut another camp off for good](stolen-server-cut-another-camp-off.md) |
| security-8 | [A stolen camp server could keep its laptops' writes from ever committing](stolen-server-wedged-its-laptops.md) |
| security-9 | [Any crew could take a dark camp's next ids](a-crew-took-anothers-next-ids.md) |
| security-10 | [An expired token went on reading events](expired-token-read-events.md) |
| security-11 | [A revoked thief's parked writes stayed in memory for good](thiefs-parked-writes-stayed.md) |
| reads-5 | [A stalled download held all writes up for a minute](stalled-download-held-up-writes.md) |
| disk-12 | [A flipped bit in the roster went unnoticed, and failover failed](a-flipped-bit-in-the-roster.md) |
| reads-1 | [An urgent book passed the cancel that freed its slot, and was rejected for good](urgent-book-passed-its-own-cancel.md) |
| reads-2 | [At a busy primary an amend passed its own booking, and was rejected for good](amend-passed-its-booking-at-a-busy-primary.md) |
| sim-1 | [An old mark ended the change of a later amend for good](an-old-mark-hid-a-failed-amend.md) |
| sim-2 | [A change was taken for past, or archived, while the crew counted on next week](a-lost-slot-passed-for-past.md) |
| commit-4 | [A primary that woke from a freeze put every dormant hold in force](woken-primary-put-holds-in-force.md) |
| rules-4 | [A covered amend was lost to the crew's own amend that had been answered `rejected`](cover-lost-to-an-amend-that-looked-rejected.md) |
| upgrade-2 | [At rules level 1, a booking was active again just after its cancel had become final](cancelled-booking-came-back-at-level-1.md) |
| reads-6, early-1 | [Beside results ahead of the log, a camp showed as committed what no commit had left so](early-view-showed-rows-that-no-commit-left.md) |
| reads-8 | [A revocation that had been given as committed was listed as tentative](final-revocation-was-listed-as-tentative.md) |
| reads-9 | [A retry was answered `committed` with a token that didn't record it](token-missed-a-final-answer.md) |
| rules-6, reads-7 | [During a return, a booking was listed once for each of its slots](early-booking-was-listed-for-each-slot.md) |
| sim-3 | [A view that was rebuilt in haste hid changes](haste-hid-changes.md) |
| reads-10 | [Urgent writes queued although they depended on nothing](urgent-writes-queued-for-nothing.md) |
| history-1, disk-11 | [After an archive, a retry made a committed write tentative, or unknown](a-retry-made-a-forgotten-write-tentative.md) |
| disk-8, history-4, disk-6 | [A camp said that a forgotten booking held nothing, and left its change out of the crew's list](a-camp-misspelled-the-change-of-a-forgotten-booking.md) |
| disk-7, sim-4 | [A base forgot a cancel or an amend that had come ahead of its booking](a-base-forgot-what-came-ahead.md) |
| sim-5, disk-9, archive-1, archive-4 | [After an archive, a retry that was answered `booked` lost its slot untold](a-retry-of-a-forgotten-write-went-untold.md) |
| rules-11, archive-2 | [A lost booking was missing from the changes of its crew and its incident](a-lost-booking-had-no-crew.md) |
| rules-10 | [A condition that was true of a resource failed it in silence](a-true-condition-failed-in-silence.md) |
| rules-13 | [Availability skipped a free unit between two pages](availability-skipped-a-free-unit.md) |
| rules-12, history-3 | [`keep` didn't hold the answer to a retry after `pending`](answer-after-pending-was-not-kept.md) |
| rules-14, history-5 | [An acknowledged outage was listed again when another one ended](an-acknowledged-outage-was-listed-again.md) |
| reads-12, history-6 | [The log had a write more often than it was sent](write-was-logged-more-often-than-sent.md) |
| rules-9 | [A covered booking was lost when a different slot was diverted](cover-rested-on-another-cover.md) |
| commit-6 | [A revoked primary put no hold in force](revoked-primary-put-no-hold-in-force.md) |
| disk-13 | [A server that adopted a base refused reads until it had caught up](a-new-season-stopped-reads.md) |
| commit-5 | [The removal of a lost voter lost hashes that another voter still had](a-lost-voter-took-hashes-along.md) |
| disk-10 | [A dispatcher was listed as the owner of a crew's forgotten booking](a-dispatcher-was-listed-as-the-owner.md) |
| settle-1 | [A slow camp took its honest upstream for a liar](a-slow-hub-was-taken-for-a-liar.md) |
| settle-2 | [After a link had flapped, every laptop fetched the backlog for itself](a-flapping-link-made-every-laptop-a-hub.md) |
| settle-4 | [Laptops left a hub that was fetching a base](laptops-left-a-hub-that-fetched-a-base.md) |
| settle-5 | [A laptop that was the hub was backed off while it uploaded at full speed](a-hub-was-backed-off-while-it-uploaded.md) |
| excused-2 | [A returning camp server checked each signature 16 times](a-returning-server-checked-each-signature-16-times.md) |
| settle-3 | [Camps that had traded writes each uploaded all of them](camps-that-traded-each-uploaded-everything.md) |
| settle-6 | [With many crews, papers outweighed the writes](papers-outweighed-the-backlog.md) |
| upgrade-5 | [An old laptop that had slept through an archive refused all reads](an-old-laptop-waited-for-archived-commits.md) |
| clients-1 | [The dispatcher's "Not seen" view froze, and went on saying that every crew had seen its changes](not-seen-froze-in-silence.md) |
| clients-2 | [`watch --seen` acknowledged a change that it had never printed](watch-acknowledged-what-it-never-printed.md) |
| clients-3 | [`cancel` with an amend's id said "applied", and the booking stood](cancel-by-an-amends-id-freed-nothing.md) |
| clients-4 | [*Rebook* was offered again, and booked a second unit](rebook-was-offered-twice.md) |
| clients-5 | [The page said that a request was lost, but not which](lost-request-was-not-named.md) |
| clients-6, clients-7 | [Output came before the session was saved](output-came-before-the-session-was-saved.md) |
| clients-8, clients-10 | [The advice after a lost answer led to booking twice](advice-after-a-lost-answer-booked-twice.md) |
| clients-9, page-4 | [The page said "nothing was saved" of a booking that was final](page-disowned-a-stored-booking.md) |
| upgrade-1, page-2 | [At rules level 1 the page no longer told of a dispatcher's cancel](page-hid-a-dispatchers-cancel-at-level-one.md) |
| clients-12 | [A loss at rules level 1 was never told once the level had been raised](raising-the-level-hid-a-loss.md) |
| upgrade-4 | [After a rollback an open page had its bookings refused, and dropped them](open-page-dropped-bookings-after-a-rollback.md) |
| upgrade-3 | [The event stream crashed the Python client of 0.1.0, and repeated commits to it](event-ids-crashed-old-clients.md) |
| upgrade-6, cli-1 | [An old replica ignored query parameters in silence](an-old-replica-ignored-parameters-in-silence.md) |
| clients-13, cli-2 | [`--wait` ended with 0 though nothing was final](wait-ended-well-though-nothing-was-final.md) |
| clients-15 | [`export --mine` left older bookings out](export-of-mine-left-older-bookings-out.md) |
| clients-16 | [`export` dropped a booking that moved while it ran](export-dropped-a-booking-that-moved.md) |
| clients-17, clients-18 | [`audit` passed a double booking, and raised an alarm at a true log](audit-passed-a-double-booking.md) |
| clients-19 | [A dispatcher was promised to be told, and was not](dispatcher-was-not-told-after-all.md) |
| clients-20 | [A running `watch` undid `reset-session`](watch-undid-a-reset-of-the-session.md) |
| clients-21, page-3 | [The sheet didn't mark a unit that had left a booking](sheet-hid-a-withdrawn-unit.md) |
| clients-22 | [*Change* moved a time in the hour that repeats](change-form-moved-the-repeated-hour.md) |
| clients-23 | [With full storage the page stopped reading its changes, and said "Connected"](full-storage-stopped-the-changes.md) |
| stall-2 | [Two restored voters wait for a commit that the third holds as a proposal](two-restored-voters-wait-for-a-proposal.md) |

### Found while those were mended and reviewed, and mended too

| id | what went wrong |
|-|-|
| archive-3 | [While its write was tentative, a camp misdescribed the change of a forgotten booking](a-tentative-change-lacks-its-forgotten-booking.md) |
| archive-5 | [A base dropped the change of a book for open time](a-base-dropped-a-change-without-slots.md) |
| archive-7 | [Another's copy of a forgotten id hid the owner's change](anothers-copy-disowned-an-amend.md) |
| archive-8 | [A crew's earlier cancel hid a dispatcher's](a-late-cancel-hid-anothers-cancel.md) |
| archive-9 | [A camp left out the change of an amend that named a cancel](an-amend-named-a-cancel-of-a-forgotten-booking.md) |
| archive-10 | [An older word hid the answer to a retry](an-older-seen-hides-a-pending-retry.md) |
| backlog-1 | [Every fence spelled its session's positions out again](every-fence-spelled-its-session-out-again.md) |
| backlog-2 | [A token crossed a link once for each stream that it wrote in](a-token-crossed-a-link-once-for-each-stream.md) |
| backlog-4 | [An early duplicate crashed a camp's replica](an-early-duplicate-crashed-a-camps-replica.md) |
| ceilings-1 | [A divert read hundreds of claims for each resource, uncounted](a-divert-read-claims-uncounted.md) |
| ceilings-2 | [Large made-up marks made each later seen slow at every replica](large-marks-made-every-seen-slow.md) |
| disk-19 | [A cut-off camp showed a covered booking as lost](a-camp-shows-its-covered-booking-lost.md) |
| check-1 | [A voucher was no good once its hold had been ended, or put again](a-voucher-died-with-its-hold.md) |
| check-2 | [A crew counted on a superseded amend, and its change didn't say so](a-superseded-amend-is-not-told-behind-a-rejected-one.md) |
| check-3 | [A backup failed when its replica took up a base](a-backup-failed-as-its-replica-took-a-base.md) |
| check-5 | [A crew's rejected cancel took a dispatcher's cancel off its list](a-rejected-cancel-ended-a-change.md) |
| model-1 | [Another's edit hid a result that the owner had waited for](an-edit-hides-a-result-that-was-waited-for.md) |
| check-4 | [A camp that was behind a session covered a request which an office already had](a-stale-answer-was-called-covered.md) |
| cli-3, cli-4, cli-5 | [The silence of `watch` and of an acknowledgement passed for good news](silence-passed-for-good-news.md) |
| cli-6, cli-7 | [A session was forgotten, in part or whole](a-session-was-forgotten-in-part.md) |
| cli-8 | [The Python client could not follow as many ids as the API allows](python-could-not-follow-many-ids.md) |
| clients-25 | [A profile that was restored from a backup gave an id again](a-restored-profile-gave-an-id-again.md) |
| clients-26 | [`torture --next` objected to its own raising of the level](torture-objected-to-its-own-upgrade.md) |
| disk-14 | [A power cut during a start could leave a store that no longer opened](a-power-cut-at-a-start-could-lose-a-store.md) |
| disk-15, disk-20 | [A power cut could spoil a restore or a repair](a-power-cut-spoiled-a-restore-or-a-repair.md) |
| disk-16 | [A thief who went on from a voter's chain left writes that no voter would take](a-thief-went-on-from-a-voters-chain.md) |
| disk-17 | [A condition that didn't compile cost several times what it was charged](a-condition-that-failed-to-compile-was-undercharged.md) |
| disk-18 | [A mark that was sent again listed an acknowledged outage again](a-resent-mark-listed-an-outage-again.md) |
| disk-21 | [`audit` passed a right answer with a wrong effect](audit-passed-a-wrong-effect.md) |
| disk-23 | [Beside results ahead of the log, a change said `cancelled` of a booking with slots](an-early-change-did-not-fit-its-booking.md) |
| disk-24 | [Beside results ahead of the log, a change could lack its cause or its slots](an-early-change-can-lack-its-cause.md) |
| excused-1 | [Torture excused the writes of a replica that never passed them on](torture-excused-lost-writes.md) |
| ids-1 | [The writes that a revoked voter had accepted vanished](a-revoked-voters-own-writes-vanished.md) |
| last-1 | [An urgent book passed a cancel whose slot its camp didn't know](urgent-book-passes-a-cancel-that-its-camp-cannot-place.md) |
| xorder-5 | [Others could end the wait of an urgent write, which then passed its cancel after all](others-can-end-an-urgent-writes-wait.md) |
| marks-1, marks-2, marks-3, marks-4 | [An owner's earlier words, committing late, hid the change of its last one](late-words-of-an-owner-hid-its-last.md) |
| pause-1 | [An urgent write held every other request up](an-urgent-write-held-every-request-up.md) |
| late-1 | [A stream that resumed far back told of a result 13 s late](a-stream-that-resumes-far-back-is-late.md) |
| order-1 | [One site's costly writes held up sites that only shared an author's name](a-shared-name-made-other-sites-wait.md) |
| page-1 | [*Acknowledge all* took changes that had never been shown](acknowledge-all-took-changes-that-were-never-shown.md) |
| page-5 | [Only the browser that made a `pending` request could say which one was lost](other-devices-cannot-name-a-lost-request.md) |
| page-6 | [A printed sheet didn't say that its machine was catching up, or too old](sheet-did-not-say-that-it-was-behind.md) |
| page-7 | [Two tests of hostile peers failed on a starved machine](two-tests-failed-on-a-starved-machine.md) |
| page-8 | [A late answer took the keyboard away](a-late-answer-moved-the-keyboard.md) |
| reach-1 | [A booking stayed tentative after a dispatcher's committed cancel](a-duplicates-booking-stayed-tentative.md) |
| restore-1 | [A learner that was away during a restore stopped following, or committed a proposal of the past](a-learner-that-missed-a-restore-went-astray.md) |
| restore-2, voters-5 | [Restored voters used their forgotten terms again, and a learner committed a proposal of the past](a-learner-keeps-a-forgotten-proposal.md) |
| settle-7 | [A slow laptop blamed its source for its own pace](a-slow-laptop-blamed-its-source.md) |
| settle-8 | [Receipts overflowed each new link in a long return](receipts-overflowed-a-new-link.md) |
| settle-9 | [The time that a laptop spent on a thief's commits was added to his own](applying-a-thiefs-commits-bought-him-time.md) |
| settle-10 | [A thief's plea kept a laptop from a neighbour that had a way](a-plea-kept-a-laptop-from-a-neighbour-with-a-way.md) |
| settle-12 | [A spell that brought no beacon used up an honest hub's time](a-spell-without-a-beacon-used-up-a-hubs-time.md) |
| sweep-3 | [A voter hung up on commits that it had asked for](a-voter-hangs-up-on-commits-that-it-asked-for.md) |
| dial-1 | [A server's restart sent every laptop to the voters](a-servers-restart-sent-every-laptop-to-the-voters.md) |
| backlog-3 | [Camps with one backlog each send all of it](camps-with-one-backlog-each-send-all-of-it.md) |
| settle-11 | [Very short spells of uplink don't find a thief out](short-spells-do-not-find-a-thief-out.md) |
| settle-14 | [Cuts that are too short to be noticed make a hub seem slow](short-cuts-make-a-hub-seem-slow.md) |
| settle-13 | [Each laptop sent a returning server the whole backlog](each-laptop-sent-a-returning-server-the-backlog.md) |
| thief-1 | [A voter that was cut off passed on what a revoked voter's key had signed](cut-off-voter-passed-on-a-stolen-voters-writes.md) |
| thief-2 | [A stolen camp server could pose as another camp's, and keep its holds from coming into force](server-posed-as-another-camps.md) |
| thief-3 | [A laptop's false way to the primary hid that its camp was cut off](false-way-hid-a-cut.md) |
| voters-6 | [A voter from a backup that an earlier restore had passed over never caught up](a-backup-that-a-restore-had-passed-over.md) |
| stall-1 | [A restored voter looked well before it had the group's log](a-restored-voter-looked-well-too-soon.md) |
| stall-3 | [A voter looked well before its disk had the group's log](a-voter-looked-well-before-its-disk-had-the-log.md) |
| voters-7 | [Two restored voters of release 0.1.0 forked the log beside one of today](restored-voters-of-the-first-release-forked-the-log.md) |
| disk-22 | [The removal of a lost voter waited for ever for a commit that a camp had archived](the-removal-of-a-lost-voter-waited-for-an-archived-commit.md) |
| voters-8 | [The removal of a lost voter gave up on a camp's commit beside a restored voter](a-restored-voter-stopped-waiting-for-a-camp.md) |
| xvoters-2 | [A snapshot that a restore had passed over won an election, and sound voters dropped their logs](a-passed-over-snapshot-won-an-election.md) |
| voters-9 | [A term that a restore had passed over brought the terms after it back into use](a-passed-over-term-brought-its-successors-back.md) |
| voters-10 | [A primary of release 0.1.0 let a voter be elected that lacked the camps' commits](a-primary-of-a-release-fed-a-voter-that-lacked-commits.md) |
| xvoters-9 | [A passed-over snapshot was elected when only a voter of 0.1.0 had the later leap](a-voter-of-a-release-vouched-for-no-leap.md) |
| voters-11 | [A snapshot that a restore had passed over could undo the first commits after that restore](the-first-commits-after-a-restore-could-be-undone.md) |
| voters-12 | [A restored voter that was low on disk didn't hold those of release 0.1.0 back](a-voter-that-was-low-on-disk-held-nobody-back.md) |
| voters-13 | [With slow camps, an office never went on alone](an-offices-voters-cut-each-others-elections-short.md) |
| voters-14 | [Camps hung up on the office that needed their consent](camps-hung-up-on-the-surviving-office.md) |
| voters-15 | [A learner that was wiped during its promotion stopped commits](a-wiped-learner-blocked-its-own-promotion.md) |
| sweep-8 | [A camp stopped at a conflict under a forgotten id](a-camp-stopped-at-a-conflict-under-a-forgotten-id.md) |
| xarchive-1 | [A receipt recalled a booking that the camp had never had](a-receipt-recalled-what-was-never-forgotten.md) |
| xarchive-6 | [One `seen` had no room to recall all its forgotten bookings](a-seen-has-no-room-to-recall-all.md) |
| xarchive-9 | [A cover that was lost to its own retry named no breach once the booking had been edited](a-lost-cover-names-no-breach-after-an-edit.md) |
| xarchive-20 | [A `seen` that committed late hid a superseded amend](a-late-seen-hid-a-superseded-amend.md) |
| xarchive-21 | [A camp left out the change of a retry that followed the retry of a forgotten amend](a-camp-left-out-a-retry-behind-a-forgotten-one.md) |
| xarchive-22, xarchive-23 | [A camp's waiting change differed from a voter's in its mark, or in its state](a-camps-waiting-change-differed-from-a-voters.md) |
| xarchive-24 | [A book that had lost its id was shown as a final booking](a-rivals-book-was-shown-as-final.md) |
| xarchive-25 | [A camp and a voter named other holders of an archived slot](a-camp-and-a-voter-named-other-holders.md) |
| xarchive-26 | [A camp left out the change of a retried `seen` behind a cancel](a-camp-left-out-the-retry-of-a-seen.md) |
| xclients-1 | [The page's ledger let go of a tentative booking when the level was raised](ledger-let-go-of-a-tentative-booking.md) |
| xclients-2 | [Beside an old replica's token, the clients kept the wrong one of their own](the-wrong-token-was-kept-beside-an-old-one.md) |
| xclients-3 | [Behind a proxy, `watch` blamed the replica's release every two seconds](watch-blamed-the-release-behind-a-proxy.md) |
| xclients-4 | [A long `--wait` undid `reset-session`](a-long-wait-undid-a-reset.md) |
| xclients-5 | [`cancel` did not say that its id had gone unchecked](cancel-did-not-say-that-it-was-unchecked.md) |
| xclients-6 | [The command line hid the remedy for ids that another name had taken](the-remedy-for-a-squatted-client-was-hidden.md) |
| xclients-8, clients-24 | [An amend that was made at release 0.1.0 could be undone by one that was given up on](an-amend-at-release-one-guards-no-lost-write.md) |
| xclients-9, xclients-20, xclients-21 | [A rollback stranded some of the page's waiting writes without a word](a-rollback-strands-some-waiting-writes.md) |
| xclients-10 | [A new tab emptied one that still ran the page of 0.1.0](a-new-tab-emptied-an-old-one.md) |
| xclients-22 | [The lab could not begin with an earlier release](the-lab-could-not-begin-with-an-earlier-release.md) |
| xcovers-1, review-1 | [An old token pushed out the newest vouchers](old-token-pushed-out-new-vouchers.md) |
| xcovers-2 | [An archive that spared a hold still broke its cover](archive-before-a-hold-broke-a-cover.md) |
| xcovers-3 | [A cover overlooked a waiting write whose id looked taken](cover-overlooked-a-repeated-id.md) |
| xcovers-4 | [A camp that reached only a full voter got no hold](stranded-camp-got-no-hold.md) |
| xcovers-5 | [A presumption freed a taken slot for a cover](a-presumption-freed-a-taken-slot-for-a-cover.md) |
| xcovers-6 | [Each presumed hold replayed the tail again](each-presumed-hold-replayed-the-tail-again.md) |
| xearly-1 | [A crew could make every site wait for its costly writes](a-crew-made-every-site-wait.md) |
| xearly-2 | [A session waited for ever for a write that was never saved](session-waited-for-a-write-that-was-never-saved.md) |
| xearly-3 | [A new stream passed over a result that its session awaited](new-stream-skipped-an-archived-result.md) |
| xearly-4 | [A booking was shown as committed with the owner of a tentative book](final-booking-had-a-tentative-owner.md) |
| xearly-5 | [Voters asked the camps for commits just as they could have elected a primary](voters-asked-the-camps-before-an-election.md) |
| xids-1 | [A voter with a new key could not pass on the writes that it had kept](a-voter-with-a-new-key-stranded-its-writes.md) |
| wave-2 | [A camp told an owner that its booking was somebody else's](a-camp-told-an-owner-not-owner.md) |
| wave-3 | [A camp did not doubt all that a voter does](a-camp-does-not-doubt-what-a-voter-does.md) |
| xseed-1 | [`watch --seen` acknowledged an archived change without end](watch-acknowledged-without-end.md) |
| wave-5 | [The retry of a rejected cancel was answered `pending`, and nothing recorded that](a-pending-retry-of-a-cancel-was-not-recorded.md) |
| wave-6 | [A camp gave a change another cause than a voter](a-camp-gave-a-change-another-cause.md) |
| sweep-1 | [A camp listed an `archived` change for another crew than a voter](a-camp-listed-a-change-for-another-crew.md) |
| sweep-6 | [A retry was answered `covered`, though its replica knew that it would be turned away](a-retry-under-a-taken-client-was-covered.md) |
| token-1 | [An old token pushed a session's latest pending writes and vouchers out](an-old-token-pushed-a-new-list-out.md) |
| xarchive-27 | [A camp omitted a lost book that was cancelled ahead](a-camp-omits-a-lost-book-that-was-cancelled-ahead.md) |
| xsweep-1 | [A change that a camp only kept in doubt stayed in another crew's list](a-change-kept-in-doubt-kept-its-crew.md) |
| sweep-2 | [A camp kept the fence of a forgotten retry, and superseded a later write](a-camp-kept-the-fence-of-a-forgotten-retry.md) |
| sweep-4 | [An acknowledged cancel was listed once more after its owner's own retried one](an-acknowledged-cancel-is-listed-once-more.md) |
| xwave-1, xwave-2 | [A write that was turned away stayed its crew's last word for ever](a-turned-away-write-stayed-the-last-word.md) |
| sweep-5 | [The model let a cancel end a doubt that has a trail](the-model-missed-the-trail-of-a-revoked-cancel.md) |
| xwave-3 | [An amend that was turned away had no place among its crew's words](a-turned-away-amend-has-no-place.md) |
| wave-4 | [A view did not know that a waiting write was turned away](a-view-forgot-a-waiting-write-that-was-turned-away.md) |
| weak-1 | [Receipts of two histories crashed a replica at every start](receipts-of-two-histories-crashed-a-replica.md) |
| weak-3 | [A primary asked nobody for the hashes that it lacked](a-primary-asked-nobody-for-its-hashes.md) |
| xids-2 | [A write under another name's id took effect twice across an upgrade](a-write-under-anothers-name-took-effect-twice.md) |
| xlate-1, xlate-2 | [An early cancel made a final booking unknown, or tentative again](an-early-cancel-undid-a-final-booking.md) |
| xorder-1 | [A camp that was catching up showed a cancelled booking as diverted, and as final](an-early-view-called-a-cancel-a-divert.md) |
| xorder-2 | [A voter that took a commit from a camp got its hash late, or never](a-voter-could-stay-without-the-hash-of-a-camps-commit.md) |
| xorder-3 | [Urgent writes that awaited each other each waited afresh for the same lost cancel](urgent-writes-waited-in-turn-for-one-lost-cancel.md) |
| xorder-4 | [A camp blamed its hub, and kept its holds in force, for another camp's urgent write](a-camp-blamed-its-hub-for-another-camps-urgent-write.md) |
| xreach-1, xreach-2, xreach-3 | [An early edit made a loser's book final, or left its booking tentative](an-early-edit-made-a-losers-book-final.md) |
| xreach-4, xreach-5, xreach-6, xreach-7 | [A second seen was taken for an old one, and a change went untold](a-second-seen-was-taken-for-an-old-one.md) |
| xreach-9, wave-1 | [A seen that lost its id left its crew counting on a slot](a-seen-that-lost-its-id-told-nothing.md) |
| xreach-10 | [An amend that a counter had set aside left no fence, and its loss went untold](an-amend-that-was-set-aside-left-no-fence.md) |
| xreach-11 | [A mark was ignored after its amend had been set aside, and a change went untold](a-mark-was-ignored-after-its-amend-was-set-aside.md) |
| xreach-12 | [An old mark replaced a later one that agreed with an amend, and a change went untold](an-old-mark-replaced-one-that-agreed-with-an-amend.md) |
| xtell-1, xreach-13 | [An old mark hid the loss of an amend that had been set aside](an-old-mark-hid-an-amend-that-was-set-aside.md) |
| xtell-2 | [A mark that was read between two rejected edits was ignored](a-mark-was-ignored-between-two-rejected-edits.md) |
| xtell-3 | [A late copy hid that an amend's retry was answered `rejected`](a-late-copy-hid-a-rejected-retry.md) |
| xrules-1 | [A write under another name's CLIENT vanished](a-turned-away-write-vanished.md) |
| xrules-2 | [What a condition cost depended on earlier writes](a-conditions-cost-depended-on-earlier-writes.md) |
| xrules-3 | [An earlier put made news of an outage that had been acknowledged](an-earlier-put-made-news-of-an-outage.md) |
| xsettle-1 | [Real outages renewed a thief's time for ever](real-outages-renewed-a-thiefs-time.md) |
| xsettle-2 | [A slow hub with only one voter to ask was still taken for a liar](a-slow-hub-with-one-voter-is-taken-for-a-liar.md) |
| xsettle-3 | [One write that a server couldn't take cost every laptop a turn](one-write-cost-every-laptop-a-turn.md) |
| xthief-1 | [A plain event stream did not say that a slot was lost, though its replica knew](plain-stream-hid-a-lost-slot.md) |
| xthief-3 | [At rules level 1, a voter that was cut off passed on a stolen voter's writes](at-level-1-a-cut-off-voter-passes-on-stolen-writes.md) |
| xthief-5 | [A revoked write with a high counter outranked a crew's later words](a-revoked-token-left-a-change-for-good.md) |
| xthief-4 | [A plain event stream called tentative what its client had just read as final](plain-stream-calls-a-final-result-tentative.md) |
| xvoters-1, xvoters-2, xvoters-3 | [Restored voters could still fork the log, in three ways](restored-voters-could-still-fork-the-log.md) |
| xvoters-3 | [A change of the voters was refused on the first word of a new primary](a-refusal-outlived-its-primary.md) |
| xvoters-4 | [A learner could not follow voters that had been restored](a-learner-could-not-follow-restored-voters.md) |
| xvoters-5 | [A restored voter took commits that a stolen voter had sealed after its revocation](a-restored-voter-took-a-stolen-voters-seals.md) |
| xvoters-6 | [A laptop with the base of a voter that was revoked since was taken for a forger](a-laptop-with-an-old-voters-base-was-taken-for-a-forger.md) |
| xvoters-7 | [A restored voter that was only cut off took commits without their hashes](a-cut-off-voter-took-commits-without-hashes.md) |
| xvoters-11 | [A voter kept a floor that no log had any more](a-voter-kept-a-floor-that-no-log-had.md) |

## Up to 74392d7

A test is named as it was when the bug was fixed. Some went with [the first core](../second-design.md), and commit 3a356a2 has those.

| symptom | cause | found by | fixed in |
|-|-|-|-|
| A damaged store opened without a word, and acknowledged writes were gone | Pebble takes damage at the end of its log for a torn write; see [storage](../storage.md) | the store's bit-flip test | 1e52df4 |
| A voter took an answer with an impossible match index | it reached the Raft library unchecked | `FuzzStep` | 971d929 |
| Saved tentative writes were never deleted | a crash between the flush of the history and that of the tail left nobody to forget them | review | 49eafe3 |
| A laptop cloned from another's folder refused to start | every folder was labelled with its replica's name | torture | 85d0e57 |
| Commits shown just before a crash were missing from a cut-off laptop's disk | history was synced lazily even when no flow would bring it again | end-to-end tests | 85d0e57 |
| A write's answer didn't put the commit that it was computed on into the session | only reads recorded the commit that they had seen | end-to-end tests | 85d0e57 |
| A camp waited 8 s on a paused primary | only silence ended the link to its parent, though the standby knew of the election | end-to-end tests | 85d0e57 |
| Writes were refused (P6) while a running replica set damaged history aside | calls failed with the run that they had begun in; by review, `Moved` could also wait on it for ever | `TestDamagedHistoryIsFetchedAgain` | 3a9f8fc |
| Nothing from a camp committed (P7) while its server was low on space | laptops kept as their parent a server that took none of their writes | review, then `TestCampGoesRoundAServerThatIsLowOnSpace` | 45eb26d |
| A hundred valid but costly writes caused an election | proposals, readers and replay each ran them under the lock that heartbeats need | `TestCostliestWritesNeitherStallNorUnseatThePrimary` | 612a515 |
| Costly writes still caused one on two shared cores | the primary went on replaying them for its tentative view, under the lock: 5.7 s in all, against under 0.7 s now that it waits for their commits | the same test, pinned to two cores | 84c7464 |
| Writes with long conditions, all different, caused one too | compiling them didn't count toward the work in a block | review, then the same test | 612a515 |
| The partner policy remembered every address that it had ever dialed | nothing removed old attempts | review | 45eb26d |
| After a plain power cut a store could refuse to open (P1) | Pebble syncs its directory once for a new manifest and the marker that names it, so the marker could survive alone | the store's crash test, under the race detector | f6c2b0f |
| A simulation seed didn't repeat its run | saved writes re-entered the tail in map order, which decided the copy that a retry found | `TestSeedRepeatsItsRun` | 6e99b32 |
| A cut-off camp's tentative views differed until the link returned, and new writes stayed on one disk | a replica with parked writes passed nothing on; now those travel ahead of the rest, and only the way to the voters is held | 7 of 50,004 simulation seeds | 3ff1320 |
| Of two blind bookings made 20 ms apart, the later one won tentatively half the time | stamps had a grain of 100 ms, to save bytes; now they tell milliseconds apart until a backlog builds up | `TestCutOffCampAgreesAndCarriesADeadLaptopsWrite` | 3ff1320 |
| Several replicas of a camp kept uplinks for good, so writes crossed the satellite up to four times | a link to the primary counted as shorter than one to another voter | `TestEachWriteCrossesACampsLinkOnce`, `TestOneAddressIsEnough` | f335f5e |
| When 20 camps returned together, commits seemed to stop and the voters held election after election | see [separate machines](../separate-machines.md#the-mass-return-failed) | `bench settle --returning 20` on VMs | 8edcb81 |
| A `changed` event could carry a committed result | a tentative second copy of a committed request changed its verdict | the independent check | 8edcb81 |
| Long torture runs nearly stopped committing, and then needed 63 to 70 s to settle (P7) | a voter's start grew with history until two were seldom up together; see [voter restart](../voter-restart.md) | three runs of `emberlab torture`, of 15 and 30 minutes | d675a28 |
| A voter stalled for 300 ms at each snapshot | it was encoded into one buffer | `emberlab bench ceiling` | 6308424 |
| One write with the highest stamp pinned every clock, so that names alone ordered later writes | a clock followed any stamp; past a limit, wall clocks now order them | review, while [signing writes](../signed-writes.md) | 12b16de |
| One parked write that followed nothing made voters refuse all its camp's carried files, and delayed each return by 30 s | a parked write was taken to wait for a real commit | the same review | c3b6f88 |
| A crew could cancel another's booking through a replica that was behind | ownership was checked only where a write was accepted; see [revocation](../revocation.md) | by hand, now `TestCrewGainsNothingAtALaggingReplica` | 30f4808 |
| A member could pad a block to 52 MiB, which its peer would store and pass on | zstd skips padding frames, and a packed block is kept as it came | review | 3ad13b3 |
| A member could hold any number of connections open, or fill a link's memory with claims | nothing counted links without a Hello, or the streams that Haves name | review | b5bb1ce |
| A camp that turned to its standby during a return sent its backlog again | the standby said what it held only once, and its heartbeat overslept; see [resuming](../resuming.md) | reading, and then `TestStandbyIsNotSentWhatWentUpBefore` | 51a103a |
| After a server's crash, three laptops each fetched the whole return | they had missed each other, and the restarted server waited for one of them | `resent_percent` in `bench settle --crash-server` | 95fd95f |
| A laptop that crashed twice in a row lost neighbours' writes that it had been serving | what it fetched after a start was synced only 2 s later | `TestSmoke/restart`, on a busy machine | 2e28b68 |
| With an office cut off, commits stopped for 1.7 s | the remaining voters split the vote; see [separate machines](../separate-machines.md#surge) | `bench surge --fault cut` at 600 replicas | 11f6665 |
| Seven camps got no commits for 9 s of that cut | their standby was in the same office as their uplink | the same run | 9a28d8a |
| One camp of a mass return took 200 s | `--uplink-kbit` also paced a laptop's first link to its own server; see [separate machines](../separate-machines.md#the-mass-return) | `bench settle --returning 20` at 600 replicas | 4becb9a |
| Backlogs committed at a third of their rate in that run | each look at the primary walked hundreds of streams under the lock | its profile | 44f9543 |
| A thief could make an acknowledged write vanish (P1) | a retry was acknowledged on the strength of his copy, which a twin then displaced; see [a thief at the seams](../stolen-laptop.md) | review, then `TestThiefCannotTakeBackAnAcknowledgedRetry` | e213e6d |
| After a thief's falling stamps and a crash, a voter would commit nothing whenever it led (P7) | a start dropped the write whose stamp fell, so the next stayed parked, and a primary waits for parked writes | review, then `TestFallingStampsLeaveNothingParkedAtAVoter` | e213e6d |
| A thief could make an honest relay's offers too large for any peer (P7) | twins in one message were parked without the ends of their runs, and a run could overdraw a message without limit | review, then `TestRunsWithoutAnEndDoNotSwellAnOffer` | e213e6d |
| With over 131,072 of a thief's streams, a replica could never link again (P7) | its Hello listed them all, and peers refused it | review, then `TestReplicaWithTooManyStreamsToListCanStillLink` | e213e6d |
| After one write with the highest stamp, a replica with a slow clock ordered its writes before those that it had seen, until it restarted | the clock capped that stamp each time, and never forgot it | review, then `TestWritesFollowWhatTheySawOnceTheHighestStampHasPassed` | e213e6d |
| Any laptop could pass on new commits sealed by a removed and revoked voter | a voter's key was good for ever | review | e213e6d |
| `revoke --wait` succeeded though nothing was revoked | another write had taken the id, and its result was read | review, then `TestRevokeSaysWhenAnotherWriteHasTakenItsID` | 0d193c5 |
| Finding damage in the history took up to a minute, in which a starting replica accepted no writes (P6) | Pebble tries every repair of one bit before it reports a bad block; see [checking the checks](../checking-the-checks.md#flakes) | the running times of `TestDamagedHistoryIsFetchedAgain` | 0997c97 |
| A write that lost its id was told the winner's result, as `booked` with another crew's slots (P2) | the answer was looked up by id alone. Our own checkers did the same, and now hold an answer to its write | the independent check, then `TestWriteThatLosesItsIDIsNotToldTheWinnersResult` | c24d18e |
| A wait for a commit that ran out said `pending` though the replica had caught up; a stored write could be answered with an error if the node started over; a link could sleep through a rebase | slips in d293740 and 4e57769 | review, each with a failing test | 6ee46f6 |
| The same wrong answer remained at a camp that had the winner only trimmed, without its print | the first fix guessed from the result whether it was a retry. Now the answer is `pending` until the write's own copy commits, and the simulation exempts no replica | the repeated independent check | 2608435 |
| Once an id had 64 conflicts, such a camp answered `pending` for good, and no replica could tell a later loser that its `conflict` was final | a write's commit was sought in the id's list of conflicts, which ends there. Now a receipt follows the conflicts as they commit | the same check, then `TestWriteUnderAMuchContestedIDGetsItsOwnFinalResult` | f553c79 |
| The command line advised `reset-session` after any 503, also that of a `handover` which took too long | it went by the status, and not by whether the problem names something `missing` | review | e542d51 |
| `retire` refused to start with `wait = true` in the settings | its `--wait` was a duration, and everybody else's a switch. It is now `--timeout` | review | |
| The laptops of a revoked server learnt of it only by a random visit, and never if the server said that all was well (P7) | nobody else spoke to them; see [revocation](../revocation.md#telling-a-revoked-servers-laptops) | the independent check, then `stolen_server_test.go` | becc69f |
| One parked write that followed nothing stopped its camp's upload for good (P7). We had it down as a delay of 30 s for each | when the wait ended, the write was offered to the voter, which hung up. The test of that wait had no voter to object; see [a thief at the seams](../stolen-laptop.md#parked-writes-that-follow-nothing) | reading, then `TestCampOutlastsAParkedWriteThatFollowsNothing` | c8371ff |
| With a revoked voter's key, any laptop could write in any name | a voter's signature was good for any stream, for ever; see [revocation](../revocation.md#what-a-stolen-voter-has-vouched-for) | review, then `TestStolenVotersKeyVouchesForNothingThroughALaptop` | 081218c |
| A `where` of a few hundred bytes could exhaust a replica's memory, and in a thief's signed write every primary's (P6, P7) | CEL's type checker ran before our limits did, and has none of its own; see [bounding a merge](../state-in-memory.md#the-type-checker-had-no-bound) | review, then `TestCompilingIsBounded` | a667a9d |
| A valid write took 1.9 s of a budget that stands for 0.1 s | CEL charges for comparing lists by their length, whatever is in them | the same review | a667a9d |
| A laptop could make a new replica's list of voters' certificates too large for any peer, for good (P7) | Go's X.509 parser ignores what follows the signature, so a relay could pad a certificate | review, then `TestRelayCannotSwellACertificate` | 658f953 |
| A token for a name and a site of 64 bytes each was issued, but could never write | with the `@` that is one byte more than a write's author may have | review, then `TestLongestNamesCanWrite` | 658f953 |
| Whoever had an invitation could have another machine's key remembered under his name, and so revoked in his place | a newcomer sent a public key, and never proved that it was its own | review, then `TestNewcomerCannotEnrolAnothersKey` | a4b9cf7 |
| One message of rumours made a laptop pass on more than its peers would decode | each later record of one name was news again | review, then `TestNewsHasOneRecordForEachName` | fe0e243 |
| A stolen camp server could hide the voters from each other for good (P7) | its word on their addresses was fact, and the highest date can't be outbid | review, then `TestCampServerCannotHideOneVoterFromAnother` | dba594d |
| A thief could keep a whole camp from the voters, for as long as he liked (P7) | a rumour gave a linked laptop a server's rank, so the real server took it for its hub and stopped dialing | [the simulation's thief](../stolen-laptop.md#a-thief-in-the-simulation), then `TestRumourCannotRaiseTheRankOfALinkedLaptop` | 0acbeab |
| The same, by another way (P7) | rumours put neighbours at the voters' addresses. Those links were hung up at the Hello, having kept the real ones out | likewise, then `TestNoNeighbourIsSoughtAtAVotersAddress` | 0acbeab |
| A false haul idled each new uplink for 30 s; a laptop hub that reported no way out was never doubted; a laptop could claim the address that a newcomer joins | none of these claims was on credit | reading, while writing that thief; a test for each | 0acbeab |
| A camp whose uplink came in short spells uploaded nothing: on a `thin` link that was up for 8 s in 34, none of 40,000 writes committed in four spells | a prelude counts only when all of it has arrived, its link waits behind it, and each absence had a new one. Now a backlog has one, and the same four spells commit 36,000 | review, a run with real processes, then `TestBacklogThatOutlastsASpellHasNoSecondPrelude` | 27d87ec |
| With a long tail, a read could time out, or a write be answered `pending`, though the view had what it waited for | only a slice of replay woke waiters, and another reader's look could leave that slice nothing to do. 120 large batches, four at a time, did not hit it | review, then `TestWaitingReaderIsWokenWhenAnotherReaderFinishesTheReplay` | 482fc28 |
| A thief's parked streams slowed a replica for good, also once given up and after his revocation: 100,000 cost 67 ms at every block, on a busy machine (P7) | each block and each message of writes had them all sorted and looked at. Now only those that have moved are | review, then `TestStreamsThatStayParkedAreNotGoneThroughAgain` | 481108c |
| With its server dead and its voters replaced, a camp's writes stayed behind a lying hub for good (P7) | the laptops' [roster was old](../stolen-laptop.md#an-old-roster). They hung up on a new voter with an old name before it could say so, and dialled none with a new name | `sim --thief`, one seed in 8,000, then `TestAnOldRosterDoesNotTieALaptopToALyingHub` | 9bb89a7 |
| After a suspend of 30 s, later writes could overtake a parked one (P2), and its honest origin was a defaulter for good | the replica's own pause counted as waiting; see [parked writes](../stolen-laptop.md#parked-writes-that-follow-nothing) | reading, then `TestOwnPauseIsNoWaitForAParkedWrite` | ee818e8 |
| A thief who withheld a write could make its origin a defaulter for good, and `retire` would then not wait for that origin's parked writes (P1) | the verdict was never reviewed, and `retire` took it for one on the write | reading, then `TestOriginWhoseWriteWasWithheldIsAcquitted`, `TestNoWriteIsBogusWhileCommitsMayBeMissing` | ee818e8 |
| A replica whose history took over 2 s to load (a server's, 4 s) served reads from what might be an old disk, before it had dialled anybody | its search for peers was timed from the start. Now half of it must come after loading | reading, then `TestTimeSpentLoadingIsNoSearchForPeers` | ee818e8 |
| A camp on a `thin` link never caught up with a history of long notes (P7): no commit in 500 s | a range is one frame, and a frame had two minutes. After 10 s the standby was also asked for it, and the two shared the link. Now only a pause counts against a frame, and its voter is not left; see [uneven traffic](../uneven-traffic.md) | review, a run with real processes, then `TestAFrameMayTakeAnyTimeWhileItMoves` and `TestAVoterIsNotLeftInTheMidstOfALongMessage` | 1cb4f30 |
| 10,000 retries of old writes in one batch froze a replica for 5.4 s, and cost the primary its lead (P6) | under the lock, each decoded a range of the 800,000 commits. Now each range is read once, beforehand: 0.3 s in all, on a busy machine | review, a run with real processes, then `TestRetriesOfOldWritesHoldNobodyUp` | b6591df |
| After a restart or a suspend, a cut-off replica gave the age of its answers in seconds, however long it had been away | `out_of_touch_s` went by the monotonic clock alone | review, then `TestAgeOutlastsRestartsAndSuspends` | 8b4dded |
| With offices on uplinks of 10 or 20 Mbit/s, a backlog of 5,000 long notes caused 5 to 11 elections, and took up to 21 s on a busy machine | heartbeats waited behind blocks of a megabyte. At a quarter of that there was no election, and it took up to 9 s. Ordinary blocks were smaller already | review, a run with real processes, then `TestLongNotesAreProposedInSmallBlocks` | 61c381a |
| With two of three voters revoked, a revoked server's laptop could take over 40 s to say so | it waited 10 to 20 s after each voter that it [would not believe](../revocation.md#voters-that-are-of-no-use) | the independent check, then `TestVotersThatAreOfNoUseDoNotHoldAnInquiryUp` | ca9c3c7 |
| Of two laptops that hid commits from an idle neighbour, only the first was discredited (P7) | the evidence was dropped with the first, in case it was a boast; see [doubting a hub](../stolen-laptop.md#one-way-to-doubt-a-hub) | reading, then `TestHubsThatHideCommitsAreFoundOutOneAfterAnother` | ca9c3c7 |
| A laptop that had missed 190,000 commits, made one at a time, took 18 s and 221 bytes a write to catch up on a LAN, and not 0.6 s and 20 | each block came alone, with a seal to check; see [a trickle](../a-trickle.md) | a run with real processes, then `TestANeighbourThatMissedATrickleGetsItInFewMessages` | c743d9b |
| Six camps that returned with long notes held an office's bookings up for 11 s, and took a voter to 900 MB | a voter knew a backlog by its count of writes alone | review, a run with real processes, then `TestABusyVoterHoldsOffBacklogsOfManyWritesOrOfLongOnes` | 84a8c4d |
| In short spells of uplink, a backlog of long writes never went up: none of 20,000 in five spells of 5 s on `geo` | a message could be a megabyte, and while the camp was catching up each link began with writes that the voter had; see [short spells](../short-spells.md) | a run with real processes, then `TestLongWritesGoUpInShortMessagesWithoutAPause` and `TestUploadDoesNotStartOverInEachSpellOfADownload` | e6455b1 |
| A return on a `leo` link that was up for 3 s and down for 5 moved at a tenth of the link's rate | the old connection sat out each spell in TCP's back-off, and was never silent for long enough to be given up | a run with real processes, then `TestAHaulerSoonGivesUpASilentLinkIfANewOneIsCheap` | e6455b1 |
| A store that was read just behind its end kept 16,384 more entries decoded than before | ranges that now wait packed were decoded into the cache, and stayed there | [a second reader of its test](../checking-the-checks.md#after-ba85edf) | 56b4979 |
| A replica with a long tail that was paused during a rebase refused reads that needed the next for as long again, and a voter put off its replay for three times the pause | the pause counted as work to rest from | review, then `TestOwnPauseDuringARebaseEarnsNoRest`; the voter's rest by reading alone | fcfda9a |
| With no server, long notes and a `thin` link, ten idle laptops discredited one another in turn, and after 600 s two had no new commit. They now settle in 508 s | each asked a voter after [every hub](../stolen-laptop.md#one-way-to-doubt-a-hub) that it gave up, and each new hub fetched the same range | review, then a run with real processes | ffa12f1 |
| A replica wrote a note each minute, even to a full disk, where a failed sync would have stopped it | the time of its last contact was saved whatever the space | review, then `TestAgeIsNotNotedOnAFullDisk` | cb5d0e7 |
| A camp server that restarted just as its link returned served reads 300,000 commits behind, in 4 of 12 tries | it waited for what its laptop had when their link opened, and took that laptop's later contact with the primary as proof. Nor did it wait for voters that it had dialed and that were about to speak | the independent check | 7bc7bdf |
| `out_of_touch_s` was 6 or 7 s too low | it counted from when the link was given up, and not from its last word | the independent check | 7bc7bdf |
| A start could still answer early: when a neighbour learnt of many more commits without ever having lost the primary, when a peer had dialed it and not yet answered, or when a server had dialed a cut-off laptop | the first fix followed the one trace, and not the rule | review of that fix | 482882f |
| A write committed before one that its origin had held (P2) | a laptop that had lost its history sent its parked writes ahead of all others. Its neighbour had the missing commits, and passed them to a voter before it read the next message. We had thought only of what depends on a parked write, and not of what that depends on | simulation seed 23002331 | d8731cd |
| In the first fix for that, a short write could overtake long ones, and 4,000 writes in 2,000 parked streams took 3.5 s to offer | each stream was cut at the quota by itself, and every change between parked and other writes looked at all streams again. It now takes 4 ms | review of that fix | ea52eb7 |
| A machine enrolled under the name of a cluster's only voter had a link for 50 ms in every 30 s (P7) | a record under a replica's own name is kept apart from those that it dials, so it waited to be dialed | simulation seed 26002332, with a thief | 1ab1759 |
| An amend that got no answer, and was sent again at a second replica, could undo a later amend made at a third | the session knew only the second copy. While the later amend's fence stands, the first copy is now [known by its id](../unanswered-copies.md) | review, then `TestAnUnansweredCopyDoesNotUndoALaterAmend` and the simulation's check of each session's last word | |
| A revoked server with a hoard of beacons could hold its laptops' writes back for 3 hours | in the rebuilt core a server owed only beacons and commits. Writes that wait for 20 s now make a laptop try a voter, as they did before | comparing [security.md](../../docs/security.md) with the new code, then `TestLaptopWhoseWritesDoNotCommitTriesAVoterThoughItsServerBringsBeacons` | |
| A thief could fill the voters' memory and disks for good, even past his revocation | voters had begun to park writes, and one that follows nothing never commits. A voter now drops it when it is set aside | the same comparison, then `TestAVoterKeepsNothingOfWritesThatFollowNothing` | ba7c4a4 |
| The first copy of an unanswered amend could still undo a later one | a row remembered only the last write that had set a fence on it, which might be another client's, or have less to wait for. It now keeps each for as long as its fence stands | simulation seeds 201458, and 500824 with a thief, at 71876de | |
| A thief could have a write that he never relayed commit before one that its origin had held (P2) | he left a write parked at a voter, which passed it on. The receiver concluded that the voter had all earlier writes of that stream, and never sent them. It now concludes that only from a write that follows on from what the peer is known to hold | seeds 402785 and 500302, with a thief, at 71876de | |
| A laptop whose hub was stolen, and reported no way out, never tried a voter (P7) | the thief's rumours sent other camps' replicas to it, and each was a way to the primary for the moment before it hung up. That started the 6 s again. An outage now ends only with a way that lasts 6 s | seeds 401409 and 402222, with a thief, at 71876de | |
| A laptop that had just started followed a thief, and was out of touch for good (P7) | he claimed a way to the primary but named none, which passed for an election. Unless it is a voter, such a peer is now the last choice, and no reason to give up an uplink | seed 501551, with a thief, at 71876de | |
| A replica that had just started never served reads (P7) | it waited for each new link to answer, and a thief's rumours kept up a stream of dials to the wrong site, so one was always open. Links that have not answered now hold reads for 10 s together | seeds 26957, 47156 and 49919, with a thief, at 90fdbcc | |
| A laptop whose old folder lacked a write that was gone for good never served reads (P7) | it waited to catch up with a peer that serves, and its stolen hub passed every commit on but never answered its Hello. A laptop that is the way to the primary now counts as such a peer once its time to hold reads is up | seed 4343, with a thief, at 90fdbcc | |
| An urgent booking was shown as covered, and then rejected | it passed the waiting cancel that had freed its slot. The test for that decided the write without its site, so inside a hold it found no slots; and it looked only at committed bookings, though a waiting one may commit before its cancel does | the simulation, six seeds in 42,000, then `TestAnUrgentWriteQueuesForTheWriteThatFreedItsSlot` | with that test |
| To make a covered booking urgent could lose it | at a replica that was behind the session the copy was shown nothing, so the site's own hold kept it out | review, then `TestACoveredWriteGetsNoUrgentCopyWithoutAnAnswer` | with that test |
| An earlier amend undid a later one of the same session | a session that had lost writes at more than 64 starts named too many streams for an amend to carry, and those with the lowest numbers were chosen. It now carries those that were used last | 30 minutes of `torture` |
| The replicas of a cut-off camp showed different bookings for good | receipts went only down from the hub, so those that had come while a laptop was the hub, or with one from another camp, never reached the server. They now spread in every direction | seeds 100580, 130252 and 131345, and 124257 with owners, at 5cb344f | |
| A laptop that was behind its hub could miss receipts for good | the hub had dropped earlier ones, as its log had caught up with them, and sent the later ones before those commits | counting the receipts that left a gap: 92 messages in 200 seeds | |
| A crew's cancel was final in its camp, and the booking was still shown as active there (P9) | somebody else had cancelled first, in a commit that the camp lacked, so the receipt had no effect. At level 2 such a result now names the booking | seeds 124777, 125292 and 139771, with owners, at 5cb344f | |
| A voter answered a batch from a view without the session's earlier writes (P5) | it had just found the primary, and so replayed only its own writes. One of those belonged before a wild stamp, and the rollback dropped the others. A rollback now always redoes what it undid | seeds 118886 and 118919, with a thief, at 5cb344f | |
| A book was left `pending`, and no change ever followed (P9) | another name had committed under its id while it waited, and the laptop said that it couldn't tell them apart, though the write recorded an answer. The result's author now settles that, as it did for a new write | seed 124881, with owners, at 5cb344f | |
| A camp showed an earlier amend over the receipt of its session's later one | the earlier had already committed, so the later result had no fence, but the camp had neither that commit nor its receipt. At level 2 a fence names all that the write waited for | seed 126166, with owners, at 23fd6e6 | |
| A stale `seen` ended the change that a later amend had begun (P9) | marks were ordered by commits, and the mark's own amend had committed after the later one | seed 139639, with owners, at 23fd6e6 | |
| A laptop lost receipts that it had saved (P4) | their signer's certificate was new, and was in the history, which had not been flushed. A site now keeps such certificates beside its receipts too | seeds 204453 and 218136, with a thief, at a84a693 | |
| A cut-off laptop refused a session's reads although it had the write | a `duplicate`'s receipt had come before the write itself, and nothing rebuilt the view when that followed | review, then `TestAWriteIsRevealedOnceItFollowsItsReceipt` | |
| A camp relied on a hold that was not yet in force | the only voter had restarted, and counted the 30 s anew; see [holds](../holds.md#a-voter-that-has-just-started) | the simulation, then `TestARestartOfEveryVoterDoesNotPutAHoldOff` | with that test |
| A crew was never told its booking's result (P9) | the first answer was lost, and the retry met a replica that could only say `pending`. The first copy still said that the crew had been shown a result. Such a retry is now stored as a second copy that was shown nothing | 6 minutes of `torture`, then `TestARetryThatIsAnsweredAsPendingIsRecordedSo` | with that test |
| Any link could sign a crew out, or in under another's name, who would then own its bookings | the page took a token or a code from its address without asking | review, then `TestALinkReplacesNobodysTokenUnasked` | ea12cf7 |
| Any web page could shut sign-in for whoever opened it | a form's POST needs no preflight, and its wrong codes counted against the visitor's address | review, then `TestOtherSitesCannotUseUpSignInGuesses` | ea12cf7 |
| An import at a cut-off replica returned a unit to service by moving it | it sent all of the resource; it now sends a `move` | review, then `TestImportThatMovesAResourceUndoesNoChangeOfService` | 37c94fb |
| An earlier amend or put undid a later one of its session | the session had more streams than a write has room to name; see [numbered sessions](../numbered-sessions.md) | three of four 30-minute `torture` runs, then `TestALastWordStandsAgainstAnyNumberOfStreams` | with that test |
| The first copy of an unanswered amend undid a later command's | each run of the command line, and each tab, had a new `CLIENT` in its ids; see [unanswered copies](../unanswered-copies.md) | review, then `TestAnUnansweredCopyDoesNotUndoALaterCommand` | with that test |
| With six tabs open on plain HTTP, the page said that the replica was not answering | each tab's event stream took one of the browser's six connections. One tab now listens for all | use, then `TestManyTabsShareOneStream` | with that test |
| A laptop answered a new write from a view that then lacked it, so one batch could be shown the same slot twice (P5) | after a thief's stamp beyond 2^62, the write belonged before more writes than a reader can wait to have redone, and the view left it out. Such a write is now answered `pending` | seed 425578, with a thief, at 37e624f | with `TestAWriteThatBelongsTooFarBackIsNotAnswered` |
| A session could be served from a view without its write (P5) | the view had left that write out in the same way, and a later one of the stream came last, and moved the stream's cursor past both | reading, then `TestAWriteDoesNotPassOneThatTheViewLeftOut` | with that test |
| After such a stamp, a batch of 1,000 writes ran the rules 2 million times under the replica's lock | each of its writes had the thief's 2,000 redone, and that was not charged to the batch | reading, then `TestABatchPaysForTheWritesThatAreRedoneAfterIt` | with that test |
| A laptop refused receipts that its server showed, and so all later ones too, and the camp's views differed until the log came | their signer had been revoked and removed since the server took them. They are now [believed from the server](../receipts.md#receipts-of-a-revoked-voter), as that voter's seals are | reading, then `TestARevokedVotersReceiptsAreBelievedOnlyFromTheServer` | with that test |
| A crew whose retry was answered `pending` was never told its result (P9) | the second copy recorded the first one's result as shown, but its answer was looked up only once it was on disk, when the view might have fallen behind. [The answer is now the one that is recorded](../shown.md#retries) | simulation seed 332598 with owners, at b603f80, then `TestARetryIsGivenTheAnswerThatItsCopyRecords` and `TestARetryThatMeetsOnlyItsResult` | with those tests |
| A returning camp showed a booking as rejected, and listed no change (P9) | the receipt of a `seen` says only that the owner knows the booking as it stands. The book was another site's, and was replayed after that receipt with another result. Such a notice is now unsure until the log comes | simulation seed 443385 with owners, at 28f1218, then `TestASeenThatComesAheadOfTheLogHidesNoChange` | with that test |
| A stale `seen` ended a change that the crew had never been told of (P9) | its mark was of an amend that was booked, and committed after the crew's later amend, which was rejected. The state knew the author only of a rejected amend. A mark now says whether the owner's last word was an edit | reading, then "the same, if that amend is booked" in `booking.TestChanges` | with that test |
| An urgent write was not final after 12 s on `thin` | after a short cut the hub had changed voters, and kept the old link as its standby, with its sockets full both ways. It now [closes a link that it has left](../receipts.md#the-standby-must-be-empty) | the drill "crews first", then `TestAnUrgentWriteIsQuickAfterTheHubHasChangedVoters` | with that test |
| A voter grew to 5.5 GB, and was killed | sessions named dozens of writes that were lost with their disks, and each amend then left three map entries for each of them, for good. Fences took 460 of a voter's 650 MB after 15 minutes. A fence is now only its list of positions, and waits for one at a time | 30-minute `torture`, a heap profile, then `TestAFenceAgainstLostWritesWaitsForOneAtATime` | with that test |
| A cancel that was answered `rejected` was applied, or one that was answered `applied` was rejected, and the crew was not told (P9) | a cancel recorded no answer, and was taken to know its result. It now records a rejection | two independent checks, then the cancels in `booking.TestChanges`, and `TestACancelRecordsOnlyARejection` | with those tests |
| A booking from a camp that was dark while the level was raised moved or was lost, untold (P9) | a write that records no answer was taken to know its result. It now counts as `pending` | an independent check, then "a write from level 1" in `booking.TestChanges` | with that test |
| The result of a write of nearly the largest size was never told (P9) | it had no room to record `pending`, and so passed for a write from level 1 | an independent check, then `TestAWriteWithNoRoomForItsAnswerIsAChange` | with that test |
| A wait that ran out answered with slots that `keep` did not protect | the write had recorded `pending`, and the answer was looked up after the wait. It is now `pending` too | an independent check, then `TestAWaitThatRunsOutGivesNoAnswerThatIsNotRecorded` | with that test |
| The retry of an earlier amend undid the session's later one, and the crew might not be told | the retry's fence named all that the session had written by then; see [unanswered copies](../unanswered-copies.md#the-retry-of-an-earlier-change) | the independent check, then `TestTheRetryOfAnEarlierAmendDoesNotUndoALaterOne` | with that test |
| On an overloaded machine, acknowledgements took 1.7 and 2.3 s beside others that took under 0.3 | a write could wait half a second for a replay twice, and now does so once in all. A profile also gave a tenth of the time to `Status`, under the lock, for callers that wanted one number of it | `TestShortRunKeepsThePromises`, at a load of 200 | we could not repeat the failure, so this is the likely cause and not a proved one |
| Any crew could keep every dormant hold from coming into force, while its camp said "covered" | the primary's own writes had ids that could be worked out and taken first. After a failure to submit one, it also waited for a write that it had never made. The ids are now random | an independent check, then `TestTakingIDsDoesNotPutAHoldOff` and `TestASwitchThatFailedIsTriedAgain` | with those tests |
| Any crew could have a replica refuse others' writes that had no id (P6) | it took the next ids of the replica's series. A replica that finds one taken now starts a new series | the same check, then `TestAWriteWithoutAnIDGetsOneThatIsFree` | with that test |
| An urgent write passed the write that had ended a hold or an outage, or added its resource, and was rejected | the test of dependence knew nothing of holds, and was skipped for a divert. The rules themselves now fill the needs on the committed state too | the same check, then `TestAnUrgentWriteQueuesIfItWouldFareWorseAhead` | with that test |
| A booking was covered by a hold that the camp knew only from a receipt, and was lost to an older one | the commits before the hold were missing. The breach was `same_site`, which stood for [all that had no explanation](../holds.md#telling-the-causes-apart) | the same check, then `TestAHoldThatIsKnownOnlyFromAReceiptCoversNothing` and `TestABreachBlamesNobodyWithoutProof` | with those tests |
| A covered booking that was lost to its own retry at another site blamed `same_site` | the loss [can't be avoided](../holds.md#a-retry-at-another-site). Its breach and its change now say `retried` | an independent check under load, then `TestACoverThatIsLostToItsOwnRetrySaysSo` | with that test |
| A session's own committed write was missing from its view at a returning camp (P5) | a receipt's hold named a resource that the camp lacked, and that effect was skipped; or it amended a booking that the camp lacked, which then read as 404 and as the amender's. A receipt is now shown whole, with stand-ins, or not at all, and a read of such a booking waits for the log | the independent check, then `TestAnEarlyHoldMayNameAResourceThatIsNotKnownYet` and `TestABookingKnownOnlyFromAReceiptIsNotDenied` | with those tests |
| One malformed write from a stolen laptop stopped every later audit | the audit held each write to what a replica asks of its clients, though the log may have worse. It now leaves that to the rules, and `/v1/log` shows no malformed body | the independent check, then `TestAThiefsWriteDoesNotEndTheAudit` | with that test |
| One request at a laptop of release 0.1.0 locked a session out of a returning camp | that release drops the part of a token that says which results came ahead of the log. The clients now keep their own token when an answer shows nothing | the independent check, then `TestAnAnswerThatShowsNothingLeavesTheSession` and its twins in TypeScript and Python | with those tests |
| A retry at a second replica was answered `pending`, and got no change afterwards (P9) | its first copy, never seen there, committed while the second was being saved with another answer. The write is now submitted again, which records `pending` | the simulation, whose owners no longer excuse it, then `TestAnAnswerThatIsWithdrawnIsRecordedAsPending` | with that test |
| An amend's retry was answered `pending`, and no change followed (P9) | its unanswered first copy had committed before the booking. The book then counted as the owner's later word, and so the retry as outdated | 5 minutes of `torture`, seed 1615 at 2fa7524, then `booking.TestChanges` | with that test |
| An amend that was answered `booked` was rejected after its owner's cancel elsewhere, and nobody was told (P9) | a cancel was taken for the owner's last word, wherever it stood in the log. It now is so only if nothing shows a later answer with slots | the independent check, under load, then two stories in `booking.TestChanges` | with those |
| After `session/reset`, the write that was given up undid the session's later one | the reset took it out of the token, so the later one left no fence. It now stays there for fences, and not for reads | the independent check, then `TestAWriteThatWasGivenUpDoesNotUndoALaterOne` | with that test |
| A voter that had just started refused to remove a lost one, whatever the `timeout` | it answers clients after 300 ms, and has no commit group until it has read its disk. A change of the group now waits for that | the independent check, then `TestAChangeOfTheGroupWaitsForTheDiskToBeRead` | with that test |
| A laptop executed the retry of a write that an archive had made it forget, and showed a tentative result after the final one (P4) | a crowded sketch could not tell UUIDs apart, and even a retry that it knew only had its answer held back. [The sketch](../seasons.md#retries) is now exact for every write that could take effect again, and the view leaves those out | an independent check, then `TestARetryOfAForgottenWriteIsNotExecuted` | with that test |
| After an archive, one write by any crew made all of another client's writes `pending` | the sketch took every counter below a client's highest for a retry | the same check, then `TestManyLooseIDsDoNotMakeNewOnesSeemOld` | with that test |
| After an archive, a laptop listed a committed revocation as tentative (P4) | a base kept the revocation, but not its write | the same check, then `TestABaseKeepsTheWritesOfRevocations` | with that test |
| After an archive, a laptop called archived time free, and listed no bookings there | nothing told a forgotten calendar from an empty one. Such a list now has a header or is a 410, and closed time is never offered | an independent check, then `TestArchivedBookingsLeaveLaptopsAndStayAtVoters` and `TestArchivedTimeIsNotOffered` | with those tests |
| At a laptop, a change about a forgotten booking had no crew, or never became past | the state took both from the booking. The result now has the labels, and a forgotten booking's time is the closed one | the same check, then `TestAChangeOfAForgottenBookingHasItsCrewAndItsTime` | with that test |
| With UUIDs, the retry of an earlier amend still undid the later one, untold (P9) | only counters showed the order. [The first copy now does too](../unanswered-copies.md#the-retry-of-an-earlier-change), and without proof the crew is told | the same check, then `TestAFirstCopyLiftsItsRetrysFence` and `TestASupersededAmendIsToldUnlessCountersShowItEarlier` | with those tests |
| An old mark ended a change after the retry of its owner's cancel, so a crew held a slot that it took to be gone (P9) | the owner had been shown no slots before either, so the retry seemed to say nothing new, and outdated no mark | simulation seed 710055 with `--owners --holds` at bca745c, then a story in `booking.TestChanges` | with that story |
| A camp that was catching up showed a booking which its owner rightly took to be gone, and listed no change (P9) | the receipt of the owner's cancel or `seen` said "no change", and the commit that had ended the booking was missing. Such a result now says that the booking is gone, and the view takes its slots | seeds 780615 with `--owners` and 810175 with `--owners --seasons` at bca745c, then `TestAReceiptOfAnOwnerWhoKnowsABookingGoneEndsItInTheView` | with that test |
| After an archive, a camp did not list a booking whose cancel had been rejected, though its retry was answered `pending` (P9) | a view left out the retry of a forgotten write altogether, and so what it was answered | seed 650470 with `--owners --seasons` at bca745c, then `TestARetryOfAForgottenCancelIsTold` | with that test |
| The simulation's model asked for a change that its owner had acknowledged | the model was at fault: a `seen` without its session had committed before the `pending` amend whose result it acknowledged | seed 780044 with `--owners` at bca745c | with that seed only |
| After an archive, a laptop listed no change for an amend that had been answered `booked`, and whose booking had been archived since (P9) | it had forgotten the booking, and took its book to be yet to come. So it said nothing until the amend committed. An owner who counts on open time under a forgotten id is now told at once | seed 1540174 with `--owners --seasons` at f4b4bf0, then `TestAnAmendOfAForgottenBookingIsTold` | with that test |
| A voter that lost its history served reads from before a commit that it had once synced (P5) | a sync that ended during a start had set its mark back, to the last commit that had been read by then | simulation seed 1010465 at f4b4bf0, the only failure of 50,400, then `TestASyncDuringAStartDoesNotSetTheMarkBack` | with that test |

## Known, and not fixed

The open bugs are in [the manual](../../README.md#known-issues). The [limits of the promises](../../spec/limits.md) can't be avoided, or only at a price that they state. These are left besides.

- **Two runs are still not clean, or not repeated.** [Twenty camps](../separate-machines.md#600-replicas-with-the-second-core) among 600 replicas took 88 s to settle before the fixes. No 30-minute run of `torture` has been clean. [The sixth](../fault-runs.md#the-sixth-run-of-30-minutes) missed P7 and showed moved-1, and in [the fourth](../fault-runs.md#the-fourth-run-of-30-minutes) a laptop paused for 1.5 s. We infer that pause-1 caused that, but can't show it.
- A stolen hub or server that has hoarded beacons can keep laptops that have no write waiting on old results for up to 3 hours. A beacon has the primary's time, but a laptop's own clock is too unreliable to judge it by.
- A thief can name any site in his writes, and so use up another site's turn at the primary, and book inside its hold. A check against his certificate would not do: a laptop's has no site, because an honest laptop
  that is moved to another camp uses that camp's hold. A camp server's has one, but a stolen server can enrol a laptop. A visitor would need a pass from the camp's server, which may be dead when it arrives.
- A fence against writes that never come, as after a lost laptop, stays in every replica's memory, and so does that of a [numbered session](../numbered-sessions.md). Each row's fences have a ceiling.
- A voter replays its own clients' tentative writes under its lock, and one write can't be interrupted. The costliest takes 0.15 s, so a primary that gets a fifth of a core or less can lose the lead to it.
- Other [long steps](../fault-runs.md#the-fifth-run-of-30-minutes) hold every request at a replica up. With a very large backlog on a starved machine, a start took 1.3 s, and a replay 0.55 s at a laptop and once 1.7 s at a voter.
- A camp's replica that is starting over from the base of an archive may refuse a read with "the replica has stopped", which sounds worse than it is.
- The simulation's model of what an owner knows has [known false alarms](../simulation.md#the-model-against-its-older-self), so a rare seed can fail though the product is right.
- Compiling a condition is charged as 5 ms, and has been seen to take 18 ms on a busy machine.
- `emberlab bench --binary` can't run the `baseline` build, whose voters need a flag, folders and tokens that the harness no longer gives. Its own `emberlab` can.
