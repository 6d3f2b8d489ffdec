# A renumbering loses the address at which a link last came up

Found by the tester `plans`, a model.

**How it showed.** A hub has moved once. One plan removes an unrelated link, and mistypes the hub's address. The neighbour never dials the last good address again, and the mending plan can't reach it.

**Cause.** `node/daemon/src/setup/worked.rs` keeps addresses by link number, and drops one whose number has passed to another link.

**Fix.** With each plan, an address whose number has passed to another link moves to a link with the same other end. The file's format is the same.

**Tests.** `the_address_that_last_worked_follows_its_link_to_a_new_number` in `crates/node/daemon/tests/node/plans.rs`, and the script.
