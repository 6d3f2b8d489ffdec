# A waiting call never goes once a temporary identity has taken over

Found by the tester `second`, a model. **It is only partly mended.**

**How it showed.** A walk-up phone held a call while its gateway was off, and its disk filled to within 20 kB. When the gateway returned, the page changed to [its temporary identity](walk_up_on_full_storage.md). No desk got the call, and the screen still said "It goes by itself while the app is open".
If the call had arrived first, the desk's take and replies never showed. 85cb530 has no temporary identity, and its page stops on such a disk.

**Cause.** That identity takes over the name, but no waiting or open call, and the old conversation stays drawn. It should make the call again, or close the conversation and tell the resident to. [Later words](stand_in_refuses_later_words.md) fail for the same reason.

**Fix so far.** The old conversation is closed, so nothing false is shown, and the page asks anyone who needs help to call again. Making the call again by itself needs the tab to know which calls are still waiting, as a closed one must not return. That has not been built.

**Test.** The script of this name, which now demands that the call arrives, and is expected to fail.
