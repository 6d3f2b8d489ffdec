# No upgrade kit could be made once the operator's copy of a key was deleted

Found by the tester `operator`, a model.

**How it showed.** The guide lets the operator delete `node.key` once it is installed. `harbor pi` then refused the folder, and an upgrade needs a new kit.

**Cause.** The kit always held the key, and took the node's name from it.

**Fix.** Without the key, the folder's name says which node it is, and the kit leaves the Pi's own key alone. Its script stops, before it changes anything, on a machine that has no key or another node's.

**Tests.** `a_kit_made_without_the_key_keeps_the_machines_own_and_names_whose_that_must_be`, and the script. No Pi has run it.
