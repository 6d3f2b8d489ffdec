# A photo stayed on a slow backup link after the fiber was back

**Found by** the tester `ledger`, a model.

**How it showed.** While a relay restarted, a photo of 4 MB took a link of 64 kbit/s. It stayed there for over eight minutes, and a later one passed it by fiber.

**Cause.** A change of routes took back only what was on the air. It would not have helped to take back more, as the link went on sending a void ticket (`cancelled_file_holds_slow_link`).

**Tried, and undone.** A change of routes also took back a bundle that needed 30 s or more on its link, if another way was eight times as quick. That way could be a full relay, and the photo then [never came](photo_recalled_to_full_relay.md), which is worse than late. The router would have to know that the quick way has room.

**Fix.** The same recall, with two changes. It stuck because a crowded relay cost a file only five minutes more, so a backup that needed longer was never taken. That also stranded any photo that was sent while the relay was full.
Such a relay now costs, beside those minutes, the file's time on all of the plan's lasting links together, which is more than on any path of them. That stops at 8 ms a byte, about the slowest link that a plan may have, and under a third of what a usual radio costs.
And a node recalls each file once. A relay forgets that it is crowded when it restarts, or ten minutes after its last refusal, and each time would else begin the crossing again.

**Rejected.** Sending by both ways at once. The first quick hop may take the file and the second be full, so routes would still have to lead it back.

**Tests.** The script, `photo_recalled_to_full_relay`, and `a_photo_leaves_a_slow_link_when_the_fiber_is_back` and `a_photo_gets_across_a_slow_link_although_a_full_relay_keeps_coming_back` in `node/core/tests/node/large_files.rs`.

**Cost.** A file that is recalled for a full relay loses about half a minute, and what it had sent. A relay is crowded for files of every size, so a smaller one that would have fitted may now take a slower link than before.
