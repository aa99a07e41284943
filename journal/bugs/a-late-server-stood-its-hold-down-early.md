# A server that started late had its hold stood down in the middle of the upload

**Found by** the review of cut-off camps at 28fc2a94. A laptop's covered booking was rejected as `released`.

**Cause.** A server noted a backlog only while it was out of touch. One that started with the link up said nothing, and the primary took that for a camp that was back.

**Fix.** [Keepers](../standing-a-hold-down.md). The switch names the laptops that are in touch without their server, and a server without notes calls on all of its site's.

**Test.** `replica.TestAServerThatStartsLateWaitsForALaptopThatCoveredWithoutIt` and `TestAHoldWaitsForALaptopThatWasShutWithACoveredBooking`.
