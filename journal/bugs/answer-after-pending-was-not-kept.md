# `keep` didn't hold the answer to a retry after `pending`

rules-12, history-3. A write was answered `pending`, and its retry was answered with a tender. It committed with another, although that one was free. The first copy decides the id, and it had recorded no answer.

That answer can't be kept, so it is no longer given. If a write asks for `keep` and its first copy was pending, a retry is pending too, also at another replica that has that copy. One that lacks it is [check-6](keep-did-not-hold-a-retry-elsewhere.md). `replica.TestARetryThatAsksToKeepIsPendingAgain` shows it.
The cost is that such a client must read the result to learn how it stands.
