# Freezing a full prepared phone's page ended its temporary identity

Found by the tester `third-look`, a model.

**How it showed.** The page was frozen for 3 s after a call, as in the background. The take and the reply never showed. 85cb530 has no temporary identity.

**Cause.** As for [a second tab](second_tab_ends_stand_in.md): a frozen tab ends its engine, to give up a store that this one doesn't have.

**Fix.** The same.

**Test.** `crates/resident/page/phones/full.test.js`, in Firefox. The tester's script passed six times, and is not kept, as Chromium needs that identity only by chance.
