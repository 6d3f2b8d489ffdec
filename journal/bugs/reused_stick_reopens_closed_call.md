# A stick in regular use brings a closed call back as a new one after 14 days

**Found by** a tester, which is a model, on real processes. These are its notes.

- **Class:** WRONG.
- **Trigger:** one stick serves a cut-off place for over two weeks, and nobody deletes its files, which the manual never asks for. One trip has nothing new.
- **Effect:** `import` takes the whole stick again by itself. A dispatcher whose app never had the call is shown it as open.
- **Cause (read):** `import` in `crates/harbor/src/stick.rs` repeats everything when nothing is new. A file holds each bundle's age at its export and no date (`crates/carriers/file/src/format.rs`), so a 15-day-old call has its whole 72 hours ahead of it, and the gateway has forgotten the close.
- **Repeats:** 3 of 3 on 867559bb, and the control passes. 0.5.0 shows it too. Time passes by the rig's `later_clocks`.

**It is open,** and no fix has been tried. Its script is expected to fail.
