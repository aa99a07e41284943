# The Python client sent local calls to the web proxy

Found by the check of users' reports at 28fc2a94. With `HTTP_PROXY` set, calls to the laptop's own replica went to the proxy, with the token, and failed when that was out of reach.

**Cause.** httpx makes no exception for loopback.

**Fix.** The default transport goes straight to each replica whose address is this machine's.

**Test.** `test_calls_to_this_machine_pass_no_proxy` in `client/python/tests`.
