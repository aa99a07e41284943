# A printed sheet didn't say that its machine was catching up, or too old

page-6. The sheet warned only of a machine that was cut off or stale. One that had thousands of commits still to fetch, or had stopped at an effect that it didn't know, printed old assignments as the present ones, and paper has no banner.
The sheet now gives those two reasons too. `TestSheetSaysWhyItMayBeOutOfDate` shows it.
