# A small picture crashed the app

**Found by** the tester `review`, a model.

**How it showed.** A picture with four corner squares close together made the app exit.

**Cause.** The decoder, `rqrr`, asserts that a perspective maps to a finite point, and has other assertions that a picture can reach.

**Fix.** A laptop catches the panic. WebAssembly can't, so a phone reads pictures in a second engine, with no store, which it throws away if that crashes or hangs. Checking the picture first would need the decoder's own geometry.

**Tests.** `corner_squares_that_make_no_code_are_no_code`, in `crates/resident/engine/src/card/mod.rs`, and `crates/resident/page/phones/tabs.test.js`.

**Cost.** A phone starts a second worker for the first picture.
