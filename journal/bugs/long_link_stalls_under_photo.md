# A link with seconds of delay keeps ending while a photo crosses

Found by the tester `ferries`, a model. **It is open,** and no fix has been tried.

**How it showed.** With 3 to 10 s of planned delay, the receiver ended each session as stalled while pieces still came. At 5 s, 768 KB had not crossed after 400 s.

**Cause.** By reading, the receiver's watchdog doesn't count arriving pieces as progress (`stream/src/session/watchdog.rs`).

**Test.** The script, which is expected to fail.
