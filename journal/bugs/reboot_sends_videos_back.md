# After an outage of over a minute, a mirror sends back every file that the gateway still has

**Found by** a tester, which is a model, on real processes with the fixes after 0.5.0. These are its notes.

- **Class:** HANG (a stall that ends). It breaks the rule "No mail waits while it has a way", and no numbered promise.
- **Trigger:** a gateway that holds files for absent phones is off for over 60 s, with its disk whole.
- **Steps:** Hall holds four videos of 5 MB, which School mirrors over 1 Mbit/s. Hall is off for 70 s. Ana at School then sends 40 kB to Ben, whose app is open at Hall.
- **Effect:** the photo is not delivered in 60 s. It takes 1 s after an outage of 20 s. The link is nearly full both ways (8.7 and 6.9 MB in 70 s). By arithmetic that lasts 3 minutes here, and 45 minutes for 40 MB at 128 kbit/s. Even after the short outage Hall fills its direction, apparently with copies that School has.
- **Cause (read):** `Ward::act` (`node/core/src/mirror/guardian.rs`) turns the copies into bundles and deletes them. They go to the returned home in their old places, ahead of newer files, and Hall copies each to School again. The logic is old, but files' copies were at most a sixteenth of the store, and 30 s of the link each.
- **Repeats:** 2 of 2. The control passes. **0.5.0 passes: a regression**, though it had made no copies.

**Fix.** The same bytes crossed for three reasons.

- Every piece had its ward's run as its print, so each restart sent all of them again. Now only a file's short label is compared, and the mirror answers with how many pieces it has.
- The mirror sent home what it had taken over. Now a node asks first about any file that has waited there (`mirror/duplicates.rs`). The question counts as the file's arrival, so it is a usual change of custody.
- The ward then copied each to the mirror again. Now the mirror makes that copy from the bundle that it holds, and the ward answers the question only after that.

**Not chosen.** A longer wait before a mirror takes files over would only have moved the stall to a longer outage.

**Cost.** A round trip, and one more reading of the file at each end, for each file that has waited. A restarted ward that gets another mirror than before still copies its files to that one.

**Tests.** `no_file_crosses_a_link_again_for_a_gateway_that_comes_back_with_its_disk` and `a_file_that_is_handed_back_is_not_copied_across_again` in `crates/node/core`, and the script of this name.
