# The page said that a request was lost, but not which

clients-5. A write that was answered `pending` was shown no slots, so its change names none. The outbox, which knew what had been asked for, dropped its own notice because the change was listed.

The outbox now leaves a loss to the list only if the crew had been shown slots. Otherwise it names the unit and the time until the crew has pressed *OK*. `TestPageNamesALostPendingRequest` shows it. [Other devices have since learnt to name it.](other-devices-cannot-name-a-lost-request.md)
