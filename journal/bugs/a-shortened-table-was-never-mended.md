# A history table that was cut short was never mended

**Found by** the review of one replica's storage at 28fc2a94.

**How it showed.** Old results got 503 until a restart, with no alarm.

**Cause.** The `io.EOF` of a short read was not counted as damage.

**Fix.** It is now.

**Tests.** `TestATableThatIsCutShortWhileOpenIsDamage`.
