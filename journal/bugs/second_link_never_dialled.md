# A link that was added beside a renamed one was never dialled

Found by the tester `steward`, a model.

**How it showed.** The dialling node listed "no address to dial" for one of two links between the same nodes.

**Cause.** `same_link` looked for each link by itself, so both new names led to the one old link. Both were then taken to have their address in the node's file.

**Fix.** It pairs all links between two nodes at once, by name, then by carrier, then by place, and uses each once.

**Test.** `crates/common/region/tests/likeness.rs`, and the script.
