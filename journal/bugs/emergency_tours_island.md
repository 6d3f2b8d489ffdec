# One unconfirmed emergency kept an app going round its island's gateways

Found by the tester `porch`, a model. The second fix of [roaming_restarts_download](roaming_restarts_download.md) made it.

**How it showed.** Eight gateways were cut off together, and Ana sent an emergency to a phone that was off. Her app moved every 12 s, and a photo that needed 25 s never arrived.

**Cause.** Each address was forgotten on its own after 60 s, and a look takes 11 s. So the first counted as untried before the last was seen. With no emergency, 55 gateways did the same.

**Fix.** While its gateway falls short, the app forgets nothing until the pause has passed since the end of the round, which is 30 s after its last find.

**Not tried.** Skipping gateways that the present one reaches by IP. It would spare whole rounds, but the dialler knows an address's node only after the proof.

**Tests.** The script of this name, and `the_app_rests_between_rounds_of_looks_however_many_gateways_are_cut_off` in the dialler's tests.

**Cost.** Two looks at one gateway are now a round and a pause apart. An emergency that is written just as a round ends waits up to 90 s for the next.
