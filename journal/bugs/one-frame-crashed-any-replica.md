# One frame from any laptop crashed any replica

security-2. A frame of 61 bytes ended any replica that it was sent to, voters too. Its head said that a revocation had needs and had been shown slots,
and the column decoder then indexed a list that only books and amends fill. Nothing recovered on the goroutine that decodes.

The decoder now refuses such a head. For the class, a panic in decoding or checking what a peer has sent, on a link or in a carried file, ends only that link or file, and is logged with its stack.
The recovery is in `node` and not in `wire`, so that the fuzz tests still see panics. `TestRandomSymbolsNeverPanic` draws symbols where the fuzzer changes bytes, and finds the frame.
`TestAPanicInReadingAPeerEndsOnlyItsLinkOrFile` shows the class. It cost nothing.
