# The Python client misread a session and a tag

**Found by** the review of the clients at f0f7bf1d.

**How it showed.** A saved session with a final newline made every call fail, and `tags="4x4"` found nothing.

**Cause.** The session went into a header as it was, and a string was taken for a list of letters.

**Fix.** The session is stripped, and a string is one item.

**Test.** `test_another_process_gets_its_own_ids_and_keeps_the_session`, `test_one_tag_is_not_taken_for_its_letters`.
