# An expired token went on reading events

security-10. An open event stream asked only whether its token had been revoked, so one that had expired was sent every result until the connection broke. A read that had waited did the same.

Both now judge the token as a new request would, before anything is sent. `TestAnEventStreamEndsWhenItsTokenExpires` shows it. It costs a look at the clock for each flush, and only for tokens that expire.
