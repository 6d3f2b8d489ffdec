# A file on the radio started again after each fade

**Found by** the tester `ledger`, a model.

**How it showed.** A file that needed 50 s of air never crossed a path that faded after each 35 s.

**Cause.** A neighbour that went down had its batches dropped. The bundle was then sealed under a new nonce, and the receiver threw its fragments away.

**Fix.** A large batch that is given up goes on a shelf. If the same bundle, for the same target, is the next in that lane, its batch goes on. If the receiver has lost its part, the bundle is sealed anew, with its true age.

**Tests.** `a_file_goes_on_from_where_a_fade_stopped_it_even_if_its_receiver_restarts` in `carriers/radio/tests/radio/files.rs`, and the script of this name.

**Tried.** Shelving every such batch kept one whose fragments a forger had spoilt for ever, which `altered_frames_deliver_nothing_altered` caught. One that has stalled is not shelved.

**Left.** A file still started again if another of its lane went first, or if either node restarted, until [a later fix](radio_file_across_restarts.md).
