# A waiting call never goes once a temporary identity has taken over

Found by the tester `second`, a model.

**How it showed.** A walk-up phone held a call while its gateway was off, and its disk filled to within 20 kB. When the gateway returned, the page changed to [its temporary identity](walk_up_on_full_storage.md). No desk got the call, and the screen still said "It goes by itself while the app is open".
If the call had arrived first, the desk's take and replies never showed. 85cb530 has no temporary identity, and its page stops on such a disk.

**Cause.** That identity takes over the name, but no waiting or open call, and the old conversation stays drawn. It should make the call again, or close the conversation and tell the resident to. [Later words](stand_in_refuses_later_words.md) fail for the same reason.

**What failed.** Closing the old conversation showed nothing false, but left it to the resident to notice and call again.

**Fix.** The tab keeps the commands of its calls until a gateway has saved them, and gives them again whenever an engine starts. The identity that made a call knows its label and does nothing. The other one makes the call, in either direction of the change.

**Test.** The script of this name, which also demands that the call comes once and that its take is shown.

**Cost.** The first identity still has the call, so a desk gets it a second time once there is room again, [unless it was closed](stand_in_doubles_waiting_call.md).
The answer to a call that had gone before the disk filled waits at the gateway until then. Reading it from memory would confirm what isn't stored, and use the ratchet's keys twice after a reload.
