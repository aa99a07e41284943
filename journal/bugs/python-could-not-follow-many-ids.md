# The Python client could not follow as many ids as the API allows

cli-8. `events` with 1,000 writes and 1,000 bookings raised `httpx.InvalidURL`, because the escaped colons and commas took the URL past that library's 64 KiB.

They are no longer escaped, so 2,000 ids of up to 31 characters fit. A longer query goes beside the URL, as the request's target, which doesn't work through a forward proxy without TLS.

`test_a_stream_can_name_as_many_of_our_ids_as_the_api_allows` and `test_a_stream_can_name_the_longest_ids` show it.
