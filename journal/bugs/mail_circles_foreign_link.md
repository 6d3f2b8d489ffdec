# An emergency circled over a `foreign` link, and never took the way that was up

Found by the tester `second`, a model.

**How it showed.** A quay had `foreign` links to an isle and a hall, and each of those a link to a rock. The isle's was cut. An emergency went to and fro between quay and isle, and the hall never saw it. Texts stayed too, and `export` said that the healthy rock did not answer. 85cb530 has it too.

**Cause.** No link state crossed a `foreign` link. So the quay never learnt of the cut, while the isle knew of it and routed back through the quay.

**Fix.** Facts now cross. They are numbered, so a relay that delays, repeats or reorders them does no harm. One that is lost would, as a stale "down" strands mail for good. So they go a batch at a time, and a batch is owed again until the far end confirms it.
The search counts what lies behind the link as seen, or the two ends would still disagree about doubtful fiber and failing disks. The node's own reach still stops at the far end, as news of residents doesn't cross. News is also asked for within the relay's largest transfer, which it had ignored.

The relay is asked to keep facts for a week, or ends that once met during a cut, and then call hours apart, would never hear that it is mended.

**Tests.** `crates/node/routing/tests/routing/foreign.rs`, and the script.

**Rejected.** Learning from a bundle that comes back needs a timer to forget it, and teaches only the last node. Comparing digests never ends between two plans. Having the carrier resend all news would repeat for ever what a relay refuses.

**Cost.** Two small bundles for each change of link state. Two fields in the router's news on IP links, within this release's wire version. Loads and clocks still don't cross, as a delay would falsify them.
