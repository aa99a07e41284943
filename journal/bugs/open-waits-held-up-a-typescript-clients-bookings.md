# Open waits held up a TypeScript client's bookings

**Found by** the review of the clients at f0f7bf1d.

**How it showed.** With 300 final results awaited at a dark camp, an urgent booking was not sent until those ran out.

**Cause.** Waits and writes shared 256 turns.

**Fix.** Calls that wait for a commit have turns of their own.

**Test.** "open waits hold up no write" in `client.test.js`.
