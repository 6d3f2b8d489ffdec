# A press on "Take the call" is lost if the call's age changes meanwhile

Found by the tester `second`, a model.

**How it showed.** The panel went from "just now" to "1 min ago" between the press and the release. The call stayed new, and nothing was said. A real click is short, so this is rare. 85cb530 has it too.

**Cause.** `showPrompt` replaces its buttons whenever its look changes, and [the earlier fix](redrawn_row_loses_click.md) helps only where the button stays. By reading, the same holds for the banner of emergencies and for a row's mark.

**Fix.** One rule in `presses.js` covers every button. If the pressed one has left the page, and the mouse is released over an equal one, the first is clicked. So the press marks only what the dispatcher saw. A tap needs nothing, as browsers find its target at the release.

**Test.** The script of this name.
