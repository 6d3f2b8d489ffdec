# A CAP file with no expiry was issued again after two days

Found by the tester `apps`, a model.

**How it showed.** A script that polled a feed sounded the siren again for an old file.

**Cause.** The app forgot a file once its alert was no longer listed.

**Fix.** It remembers a file for two weeks, and refuses one with no `expires` that was sent over a week ago.

**Test.** The script.
