# Withdrawing a diverted request cancelled a live booking

**Found by** a tester, a model, on real processes.

**How it showed.** A dark dispatcher diverted a unit, and withdrew the request which that left. At the office the crew had moved the booking to another unit. The divert rightly took nothing, and the withdrawal then cancelled the final booking.

**Cause.** A withdrawal is a cancel of the listed booking, and it had no check.

**Fix.** The page's *Withdraw* of another's request gives `if_version`, and so does `cancel` of another's booking that its replica shows as diverted.

**Cost.** Each takes one more read. So a dispatcher's page can't withdraw while no replica answers.

**Test.** `TestWithdrawEndsNoBookingThatADivertHasMissed`, `TestWithdrawingADivertedRequestEndsNothingElse`.
