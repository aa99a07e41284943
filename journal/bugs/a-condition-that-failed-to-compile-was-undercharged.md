# A condition that didn't compile cost several times what it was charged

disk-17. Only a stolen replica can send such a `where`. CEL goes on after an error and words each one, so 512 bytes with two hundred undeclared names took 10 to 22 ms on a busy machine, where the rules counted 5.
Among 4,000 random conditions, all of the thirty slowest were ones that don't compile. A thief's write could so hold the primary for several times the stated 0.15 s.

A condition that doesn't compile is now charged six times as much, both to the write's budget and to its site's turn. No result of a sound condition changes.
`TestAConditionThatDoesNotCompileIsChargedForItsErrors` shows it, by memory for each unit of work: 111 bytes before, against 23 for a sound condition.
