# A failed read made a plan's condition false

**Found by** a review of the libraries (by a model), and shown on a real voter whose shelf was zeroed. A plan with `!stands('c:1')` became final with its second alternative, though that booking was cancelled. Nothing was logged.

**Cause.** A read of the shelf fails by a panic. CEL recovers every panic and returns an error, and an error counts as false.

**Fix.** A query keeps its panic, and `Evaluator.If` raises it again once CEL has returned. For the whole kind, a failed read of the shelf now ends the shell before it panics, so no step follows it whoever recovers.

**Tests.** `condition.TestAFailedReadIsNoAnswerToACondition`, `store.TestADamagedSpillFileGivesNoAnswer`.
