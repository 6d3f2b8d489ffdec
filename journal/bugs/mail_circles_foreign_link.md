# An emergency circles over a `foreign` link, and never takes the way that is up

Found by the tester `second`, a model. **It is open, and no fix has been tried,** for lack of time.

**How it showed.** A quay had `foreign` links to an isle and a hall, and each of those a link to a rock. The isle's was cut. An emergency went to and fro between quay and isle, and the hall never saw it. Texts stayed too, and `export` said that the healthy rock did not answer. 85cb530 has it too.

**Cause.** No link state crosses a `foreign` link. So the quay never learns of the cut, while the isle knows of it and routes back through the quay. A bundle that comes back teaches the quay nothing.

**Test.** The script of this name, which is expected to fail.
