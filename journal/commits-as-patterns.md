# Commits as patterns

**Decision.** From link version 4 on, commits cross far links through a coder of their own (`wire/pattern`). It works on numbers, and takes a result's remaining texts as patterns with holes.

**Figure.** A commit takes 1.4 µs to decode, spell and pack where it took 2.4, and 1.9 to encode where it took 3.1. It takes 8.15 bytes in place of 8.48.
