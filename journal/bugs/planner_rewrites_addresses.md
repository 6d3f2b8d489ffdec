# The planner rewrote a built region's addresses

Found by the tester `tools`, a model.

**How it showed.** `plan --write` gave nodes that only dial out an invented address, and opened `apps` on every interface.

**Cause.** Every region was filled in as if it were a fresh list of sites.

**Fix.** Only a draft with no address at all is filled in so. In any other region `apps` and all stated addresses stay. A new link dials the end that has an address. One is made up only for a node that a link must dial, and the command says so.

**Test.** `a_built_region_keeps_its_addresses_and_a_new_link_dials_the_end_that_has_one` in `harbor-planner`, and the script.

**Cost.** In a list that states some addresses, the other sites keep `apps` on their own Wi-Fi.
