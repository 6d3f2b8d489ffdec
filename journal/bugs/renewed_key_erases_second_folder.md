# A renewed key erased the second folder

**Found by** a tester, which is a model, on real processes.

**How it showed.** A gateway with no links lost its data card, and the operator renewed its key in the same repair. Its start deleted the only copy of a saved text.

**Cause.** The folder was named by the node's key, and a start deletes another node's. But a renewed node is the same node.

**Fix.** The name comes from the region's gossip key and the node's name, which both stay. A start renames a folder of the old form.

**Tests.** The script of this name, and `a_log_under_its_owners_former_name_is_taken_up_and_renamed`.

**Cost.** 0.5.0 doesn't know the new name, and starts with an empty second folder.

**What is left.** A folder that 0.5.0 wrote is known only by the node's key. So start the upgraded node once before renewing that.
