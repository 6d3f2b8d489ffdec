# A press on "Take the call" is lost if the call's age changes meanwhile

Found by the tester `second`, a model. **It is open, and no fix has been tried,** for lack of time.

**How it showed.** The panel went from "just now" to "1 min ago" between the press and the release. The call stayed new, and nothing was said. A real click is short, so this is rare. 85cb530 has it too.

**Cause.** `showPrompt` replaces its buttons whenever its look changes, and [the earlier fix](redrawn_row_loses_click.md) helps only where the button stays. By reading, the same holds for the banner of emergencies and for a row's mark.

**Test.** The script of this name, which is expected to fail.
