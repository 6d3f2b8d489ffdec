# A text was lost in a reload just after it was sent

**Found by** the tester `phones`, a model.

**How it showed.** A phone sent a 7.8 MB file, then a text, and was reloaded 0.2 s later. The text had no bubble and no draft. It could also be sent, and come back as a draft.

**Cause.** The page emptied the draft at once, and the text then lived only in a command that the busy engine had not read. If the app was lost before it answered, the page gave the text back, without knowing whether it had gone.

**Fix.** The tab keeps each text with its label until the app answers, and sends it again after a reload. The label makes that one message. A text that is given back keeps its label too: sending it again is that same message, and after a reload it leaves the draft if the app proves to have it.

**Test.** `crates/resident/page/browser/drafts.test.js`.

**A tab that was closed for good** in that moment left only the draft of the last pause in typing, as a tab's storage goes with it. A phone's tab now copies its unanswered texts to the site's storage as it leaves the screen,
and the next tab of that identity sends them under their labels. To copy each text as it is sent would leave all of them in one more file of the browser's. The test is `crates/resident/page/phones/leaving.test.js`.
A browser that crashes in that moment still keeps only the draft.
