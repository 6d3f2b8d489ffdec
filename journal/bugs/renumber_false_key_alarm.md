# After `--renumber`, a node says for an hour that another machine has its key

Found by the tester `steward`, a model.

**How it showed.** A neighbour that was off sends under its old number, which is now this node's. The node advises revoking its own key.

**Cause.** A frame names its sender by place on the channel, and says nothing of its plan.

**Rejected.** Putting the members in the frames' key. A node that missed the plan could then not hear it. Waiting before the alarm only moves the fault to slow channels.

**Left.** Open. The alarm could be dropped when a summary from that place shows an older plan.

**Test.** The script, which is expected to fail.
