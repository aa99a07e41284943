# `import` took a shift's hours for an offset

**Found by** the review of the clients at e9a4f496. A start of `2027-02-03 06:00-18:00` was booked from the next midnight.

**Cause.** Any sign and digits after a time were its offset.

**Fix.** That form is refused unless it has a `T`, seconds or a space before the sign, as programs write it. So is an offset that no zone has.

**Test.** Two more files in `internal/exchange/readings_test.go`.
