# After an update, two tabs both said "open in another tab"

Found by the tester `porch`, a model.

**How it showed.** An update waited, and the app was opened twice within a second. No tab ran it until **Use it here** was pressed.

**Cause.** The update reloads both tabs at once. Each then claimed the store after the other had begun to listen, and each obeyed the other. A tab that had given way while it waited for the update still made its claim.

**Fix.** A claim says when its tab opened. A tab ignores one that is up to 10 s older than itself, and makes none once it has given way.

**Not chosen.** To ignore every older claim. After a clock was put back, no new tab could take over.

**Test.** The script of this name.
