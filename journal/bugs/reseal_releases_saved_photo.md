# A saved photo was released before its resealed copy had gone up

Found by the tester `clients`, a model, and shown by `leads`, another.

**How it showed.** A photo was saved for a recipient who then restored a backup. Its sender opened her app for 5 s on slow Wi-Fi. The gateway deleted its only copy, and the photo never came.

**Cause.** On news of a restore the app seals its unsettled messages anew. It released each old envelope in the same breath, and a short `Release` overtakes a long upload.

**Fix.** An envelope that was ever saved is released only when its replacement is saved, settled or given up. The app keeps that in its records (`client/releases.rs`), so it holds across a restart. The old envelope may well open, and the recipient shows only one of the two.

**Test.** `releases::a_saved_envelope_is_released_only_once_its_replacement_is_saved` in `harbor-client`, and the script of this name.

**Cost.** A gateway holds both envelopes for a moment. The app's records have one more table, which older ones simply lack.
