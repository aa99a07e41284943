# The users' manual goes by task

**Decision.** Each user's page gives the steps of a task first, in the order of a working day, and links to `spec` for the exceptions. There is one glossary, of the words that users meet. The specification of writes has one page for each operation.

**Figure.** The README and the six users' pages had 79 KB, and the only glossary was in the developers' page. With the new glossary they have 45 KB. About 26 KB of what was cut has moved to `spec`.

**We would undo** a cut if a reader of the guide alone came to harm by it. So the warnings that prevent harm stay in the guides: only *For* reaches a crew, a dark camp can't hear of a divert, and dispatch can't see a dark camp's requests.

## The problem

A trial of 027dbb4e by the documents found that the dispatcher's guide opened with holds, and gave eleven exceptions before it said how to book for a crew. It taught the command line, and left the page to its last section. The crew's page used *Stop waiting* without saying what that is. No page mentioned *Sites* or `bookingsSince`.

[The first split](manual-and-specification.md) had moved the rules of writes out. But the command line, the libraries and HTTP had no page in `spec`, so each later mend added its exception to a guide. They now have one each.

## Options

| | |
|-|-|
| Delete the exceptions | No. The independent check and the promise to old programs both rest on them. |
| Fold incidents into the dispatcher's day, and tracking into the integrator's page | No. Tests type those two pages as they stand, against clusters of their own. They keep every command, and have lost only prose. |
| One page of `spec` for each of `amend`, `release` and `cancel` | No. Nearly all their rules are shared, so they are one page. |
| Keep the code's words in the glossary | No. It had 31 entries, many of which no user meets. |

## What following the steps showed

We clicked the steps in headless Chromium against the demo, with a camp cut off for real, and typed the commands and both libraries' examples. No result was wrong. The first draft was, in these places:

- It listed three kinds of change on a crew's page. It lacked *Gained*, which a crew sees whenever dispatch books for it.
- It named the fallback "any like it within", but that label becomes "any tender within" once a unit is typed.
- It sent a crew to the operator's page for its first code, and that page sent the reader back. The command had been cut from both.
- It told a dispatcher to agree on a request number with a crew that had booked without one. That prevents no double, since no edit changes a booking's request.
- `hold suggest` and the timesheet fail at the laptop that the demo's `export` lines point to. The guide now says to ask an office server.

The pictures are of that demo, with its switches hidden, in 64 colours.
