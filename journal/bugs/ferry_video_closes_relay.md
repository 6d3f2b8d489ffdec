# A video that waited for a ferry closed its pier to other files

**Found by** a tester, which is a model, on real processes.

**How it showed.** A relay of 12 MiB held a video of 8 MB for a ferry that was 12 hours away, and refused a photo that only had to pass by Wi-Fi.

**Cause.** The first fix for [empty_ferry_refuses_video](empty_ferry_refuses_video.md) let the video in as the one file that may pass at a time, at any node with a closed window.

**Fix.** Only a node with several windows takes such a file early, and the file is no longer that one.

**Tests.** `ferries.rs` in `harbor-faults`, and the script.
