# A renumbering loses the address at which a link last came up

Found by the tester `plans`, a model.

**How it showed.** A hub has moved once. One plan removes an unrelated link, and mistypes the hub's address. The neighbour never dials the last good address again, and the mending plan can't reach it.

**Cause.** `node/daemon/src/setup/worked.rs` keeps addresses by link number, and drops one whose number has passed to another link.

**Open.** `checks/bugs/operator/renumber_forgets_last_address.py` shows it.
