# A mark that was sent again listed an acknowledged outage again

disk-18. An outage doesn't change a booking's version, so marks from before and after it have no order. A `seen` replaced the acknowledged outages by those of its mark.
An old mark that came again, as from a second device, therefore took a later acknowledgement back, though the documents call that harmless.

A mark of the state that is already acknowledged now adds its outages to those that are there, up to 64. `TestAMarkThatIsSentAgainTakesNoAcknowledgementBack` shows it.
It costs four bytes in the notice for each outage that has been acknowledged since the booking last changed.
