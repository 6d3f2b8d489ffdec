# Letters were routed onto a foreign link, and dropped

**Found by** a tester, which is a model.

**How it showed.** An untaken call did not go on to the next desk, although every link was up.

**Cause.** Nodes chose letters because their own links joined them, but sent each by the cheapest route for mail. A foreign link takes no letters.

**Fix.** Letters follow the quickest way of the very links that were counted. Letting them cross the relay would have let it replay a mirror's old letters.

**Tests.** `letters_keep_off_a_foreign_shortcut_that_mail_takes` in `node/routing/tests/routing/foreign.rs`, and the script of this name.

**Cost, and what is left.** A node that sends letters works out one more tree of routes after each change of links.
