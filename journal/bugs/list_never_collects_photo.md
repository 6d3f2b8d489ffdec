# `list` never collected a photo that took over 300 ms

**Found by** the testers `clients` and `reports`, both models.

**How it showed.** On a Wi-Fi of 10 Mbit/s, ten runs of `list` in a row printed no photo, and exited with 0.

**Cause.** A script that starts the app took 300 ms without a change to mean that the gateway had no more.

**Fix.** After that lull it asks the gateway, until the gateway says that the app has all. Watching for a file that is half here would miss one that waits its turn behind other residents'. What the app leaves with the gateway on purpose doesn't count. If the gateway is lost meanwhile, or 10 minutes pass, `list` prints what there is and exits with 6.

**Test.** `list_waits_for_a_photo_that_comes_slowly`, in `crates/harbor/tests/app.rs`.

**Cost.** The app link has a new question and its answer. `list`, `calls`, `mark` and `alert list` take as long as the waiting mail does, unless the app is running.
