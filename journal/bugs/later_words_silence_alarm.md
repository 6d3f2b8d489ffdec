# A caller's later words sounded the alarm only once

Found by the tester `pocket`, a model.

**How it showed.** A dispatcher took a call and left her chair with its conversation open. "He has stopped breathing" made one burst, and the tab's title showed nothing.

**Cause.** The open thread marked the words as read, and the caller was hers and so not new. The page took those two to mean that nothing needed a person.

**Fix.** The status also counts her own callers whose later words nobody has taken. They keep the alarm and the title going until a touch takes them.

**Test.** The script, and the step "later words in the open conversation sound the alarm until somebody touches the page" in `crates/resident/page/browser/desk.test.js`.

**Cost.** None.
