# The silence of `watch` and of an acknowledgement passed for good news

cli-3, cli-4, cli-5. `watch` said nothing while no replica answered (cli-3). It read the rules level only once, and so never followed changes after an upgrade (cli-4). All three libraries took a rejected `seen` for an acknowledgement (cli-5).

`watch` now says when it is out of touch, and at the next event that it is watching again. Below level 2 it asks for the level every two seconds. A rejected acknowledgement is an error.

`TestWatchSaysThatItIsOutOfTouch`, `TestWatchFollowsChangesOnceTheLevelIsRaised` and, in each library, `TestARejectedAcknowledgementIsAnError` show it.
