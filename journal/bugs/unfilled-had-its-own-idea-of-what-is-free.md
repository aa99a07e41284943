# `unfilled` had its own idea of what is free

**Found by** a developer, a model, who was looking for copies of the rule for offers.

**How it showed.** FREE said "none" for a request for a type 2 unit while a type 1 was free, which `fill` then booked. It named one free unit for every request that wanted it.

**Cause.** The command made a search of its own for each need, with the tags taken literally.

**Fix.** It shows the replica's offers, from one call. Two slips were mended beside it: `limit put Flight-Day` made a second limit beside `flight-day`, and `export units.geojson` wrote the bookings as CSV.

**Cost.** FREE names one choice where it named three, and a crew sees it only for its own requests.

**Test.** `TestTheListOfUnfilledRequestsShowsWhatFillWouldBook`, `TestSlipsInALimitsNameAndAnExportsAreCaught`.
