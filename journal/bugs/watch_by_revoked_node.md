# A revoked node could still watch the network

Listed as a limit by the models that wrote the watch.

**How it showed.** `harbor watch` with a revoked node's key file got every node's report from any gateway.

**Cause.** The asker proved only the key that all nodes share, which is never replaced.

**Fix.** The asker proves its own key too. Reports go to a node that the gateway's plan trusts, and to the present operator. The operator's question carries their plan's handovers, so a new key can watch its own plan spread.
Any other holder of the shared key still gets the plan, as a wrongly revoked neighbour must.

**Test.** `reports_go_to_nodes_and_the_present_operator_and_a_revoked_key_gets_only_the_plan` in `harbor-status`, and the script `revoked_node_watches`.

**Cost.** Version 3 of the question. A node with a new key can't watch through a gateway that lacks the plan with that key, nor can a folder whose operator's key has been replaced.

**What can't be closed this way.** A captured modem still overhears the reports that are sent in its range. Each is one broadcast under the shared key, and sealing it for each neighbour would multiply its air by their number.
