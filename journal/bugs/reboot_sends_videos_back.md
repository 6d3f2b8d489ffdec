# After an outage of over a minute, a mirror sends back every file that the gateway still has

**Found by** a tester, which is a model, on real processes with the fixes after 0.5.0. These are its notes.

- **Class:** HANG (a stall that ends). It breaks the rule "No mail waits while it has a way", and no numbered promise.
- **Trigger:** a gateway that holds files for absent phones is off for over 60 s, with its disk whole.
- **Steps:** Hall holds four videos of 5 MB, which School mirrors over 1 Mbit/s. Hall is off for 70 s. Ana at School then sends 40 kB to Ben, whose app is open at Hall.
- **Effect:** the photo is not delivered in 60 s. It takes 1 s after an outage of 20 s. The link is nearly full both ways (8.7 and 6.9 MB in 70 s). By arithmetic that lasts 3 minutes here, and 45 minutes for 40 MB at 128 kbit/s. Even after the short outage Hall fills its direction, apparently with copies that School has.
- **Cause (read):** `Ward::act` (`node/core/src/mirror/guardian.rs`) turns the copies into bundles and deletes them. They go to the returned home in their old places, ahead of newer files, and Hall copies each to School again. The logic is old, but files' copies were at most a sixteenth of the store, and 30 s of the link each.
- **Repeats:** 2 of 2. The control passes. **0.5.0 passes: a regression**, though it had made no copies.

**It is open,** and no fix has been tried. Its script, `reboot_sends_videos_back`, is expected to fail.
