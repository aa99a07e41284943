# A late answer took the keyboard away

page-8. `TestChangeFormUndoesNobodysChange` failed once, because its press on *Change* did nothing. We did not see that happen again, so this cause is inferred.

After *Got it*, a rebooking or a cancel, the page moved the keyboard to a heading when the answer came. The list may have emptied long before, and the user be about to press something else. Now the keyboard moves only if the user hasn't moved it.

`demo.TestALateAnswerToGotItLeavesTheKeyboardAlone` shows it. It cost nothing.
