# A call that a stick has carried, and that is closed, stays listed as a stuck emergency

**Found by** a tester, which is a model, on real processes. These are its notes.

- **Class:** WRONG.
- **Trigger:** plain use. A call from a node that only a stick serves, to a desk that lists two dispatchers, of whom one is off shift.
- **Effect:** after the caller sees "closed", and three more round trips, her gateway still says "emergency for town: it can't leave, because no link or radio leads there". In a run with `later_clocks` it was there at 50 hours, and gone at 100. A real stuck emergency for town would show the same words.
- **Cause (inferred):** the gateway makes a copy for the second dispatcher (`crates/node/core/src/apps/calls.rs`), and the caller's release frees only the first. With one dispatcher nothing is listed.
- **Repeats:** the script and two longer stories on 867559bb, and the control passes. 0.5.0 shows it too.

**It is open,** and no fix has been tried. Its script is expected to fail.
