# Five small faults of the page

**Found by** the tester `phones`, a model.

| how it showed | cause | fix |
| --- | --- | --- |
| **Use it here** did nothing while the older tab was suspended | A frozen tab holds the store's lock and files, and hears no other tab | A prepared tab ends its engine as it is frozen, and starts it again when it resumes |
| It overwrote the other tab's draft | A tab saved what it had left unsaved, whatever had been written since | It remembers which texts it has seen in the app. If there is another, it keeps both |
| Emergency opened nothing in the first moment of an update | The press waited in memory, and the update reloaded the page | The tab keeps the press |
| Agreements that crossed were shown twice | Each app answered the other's offer | An app doesn't answer while its own agreement is on its way |
| A stored app said "Storing" while its site hung | Registering the service worker again waits for the browser's look at the site | It asks whether one is active first |

The first fix at first left a page dead. A command that was written while an engine restarted was written again once it was ready, and the second answer went to the next command. A full walk-up phone restarts its engine the same way. Commands now wait until it is ready.

**Tests.** `crates/resident/page/phones/tabs.test.js`, the last step of `crates/resident/page/browser/drafts.test.js`, and `agreements_that_cross_are_each_shown_once`, in `crates/resident/desktop/tests/app/walk_up.rs`.

**What remains.** Only Chromium tells a tab that it is being frozen. Elsewhere a suspended tab must be closed by hand. It runs no code, so it can't let go, and a Web Lock can be stolen but an open file of the private file system can't.
Two ways round were weighed and not built. To copy the files can't tell a suspended tab from one that is in the middle of a write, and a torn copy would lose the identity. To let go whenever a tab is hidden would end calls and alerts in
the background, where they work today. The test is the `known_issue_` in `crates/resident/page/phones/leaving.test.js`.
