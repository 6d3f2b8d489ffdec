# One waiting receipt has a video refused at an empty gateway

Found by the tester `third`, a model. **It is open, and no fix has been tried,** for lack of time.

**How it showed.** A gateway of 16 MiB held 460 B, and refused a video of 7 MB for lack of room, with a retry in five minutes. 85cb530 does so too.

**Cause.** `is_fair` lets a file exceed a share only if its sender holds nothing at all there.

**Test.** The script, which is expected to fail.
