# A gateway whose open calls filled their room forgot each close at once

**Found by** a tester, which is a model, on real processes.

**How it showed.** With a store of 0.15 MiB and 20 open calls, a colleague who came back still had a closed call as taken, and gave it back to the gateway so.

**Cause.** To leave room on the disk for open calls, the gateway dropped closed ones from its memory too, however fresh.

**Fix.** A call that was closed in the last 72 hours gives up only its record on the disk, unless memory is short too.

**What was rejected.** Having a colleague's app answer with what the gateway's copy lacks. It needs that app to run, and the two would answer each other for ever over a mark that the gateway can't believe.

**Tests.** The script of this name, and `a_colleague_hears_of_a_close_though_open_calls_fill_their_part_of_a_small_store` in the engine's `calls`. Both failed without the fix.

**Later.** Such a gateway forgot the close when it restarted. The call's marks now stay on its disk, in a room of their own, and the same test restarts it.
