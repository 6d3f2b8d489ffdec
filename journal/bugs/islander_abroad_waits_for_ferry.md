# Mail for an islander who had fled to another county waited for her ferry

**Found by** a tester, which is a model, on real processes.

**How it showed.** Her note and her mail waited side by side at the same closed window.

**Cause.** A node at a window read only its own county's batches of notes, and sent a file only to a place in its own county.

**Fix.** It also reads rolls and proofs, and checks them as her keeper would. One that can't check her pass asks for her signature. A file follows her to a place abroad that links reach.

**Tests.** `ferries.rs` in `harbor-faults`, and the script.

**Cost.** One more copy of her mail.
