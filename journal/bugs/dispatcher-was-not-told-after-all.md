# A dispatcher was promised to be told, and was not

clients-19. The outbox left every amend that was booked after all to the list of changes, which has it under the booking's owner. It also had no words for a success, so a hold or a cancel that went through after all was not told either.

A dispatcher's amends are now told by the outbox, and any write that comes out as it was asked for, after another answer, says so. `TestDispatcherIsToldOfWhatWentThroughAfterAll` shows it. A dispatcher who amends a booking of its own may be told twice.
