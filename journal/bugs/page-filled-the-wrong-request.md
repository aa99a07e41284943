# The form filled a request that was not meant, or missed the one that was

**Found by** both reviews of the page at 28fc2a94. An hour of a helicopter took a refused tender off the list of unfilled requests. Typing an incident under *Choose…* left the request listed, and it got a second unit.

**Cause.** The form took any booking that overlapped an earlier refusal for another try at it. And a request is named by its incident and its number, both of which the form let the user edit.

**Fix.** After a refusal the form asks whether the next booking is in its place. While it fills a request, the incident and the number are read-only.

**Other options.** Never linking two tries would leave every refusal listed after the crew had found another unit, and dispatch would send a second. Linking by kind still guesses wrong for a crew that needs two tenders. From level 4 a replica can move a request to a typed incident, but the read-only field works at every level.

**Test.** `demo.TestBookingAfterARefusalIsARequestOfItsOwn` and `TestChooseFillsTheRequestWithAWiderSearchAndItsCondition`.
