# A manual and a specification

**Decision.** `docs` says what a reader will see and what to do. The exact rules, with their exceptions, are in `spec`. A field's details are in the OpenAPI document, a flag's in `--help`, and the lab's beside its code.

**Figure.** At 757c0f1f `docs` went from 342 KB to 141, and the README from 6.8 KB to 3.6. About 130 KB of that was moved to `spec`, and not cut.

**We would undo** it if the two came to contradict each other.

A newcomer could not tell a rule from an exception, since both stood in the same paragraphs. The plain remedy was to delete the exceptions. But the independent check is written from the documents alone,
and the promise to old programs is a promise about the documents too. Without the exact rules, neither has anything to go by. The journal was no place for them either, since its entries belong to their commits and are not kept up.

`docs_test.go` follows every link and anchor between the pages, so a heading can't move without its readers.
