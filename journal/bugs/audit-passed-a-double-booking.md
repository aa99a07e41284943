# `audit` passed a double booking, and raised an alarm at a true log

clients-17, clients-18. An entry without its write and with the cause `malformed` passed with any outcome and any slots. And in a truncated log, a dispatcher's cancel that was rightly rejected as `archived` counted as a mismatch.

Now only a result that is `booked` may have slots, and `malformed` or `above_level` must be a rejection. A dispatcher's cancel may be rejected for every cause that no rights can overcome.

`TestWhatEachKindOfCheckCatches` has cases for both.
