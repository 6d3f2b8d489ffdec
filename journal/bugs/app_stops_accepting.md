# After one failed `accept`, the app took no more pages or scripts

**Found by** the tester `review`, a model.

**How it showed.** The app had no file descriptor to spare for a second, and no command worked after that.

**Cause.** A failed `accept` only disabled its branch of a `select!`, which then waited for a session to end. The page's own session never does.

**Fix.** A failure is handled in the branch: a pause, and another try.

**Test.** `the_app_takes_scripts_again_after_it_had_no_file_descriptor_to_spare`, in `crates/harbor/tests/app.rs`.
