# A text that was brought from another gateway lost its copy at a restart

**Found by** a tester, which is a model, in 0.5.0.

**How it showed.** Ana brought a saved text from a destroyed gateway. Her new one was restarted and later wiped, and the text was lost.

**Cause.** Its record had the flag that says another node has it, and only memory said that it still needed a copy.

**Fix.** Its record now says that it stands alone, so a restart finds it exposed. A ward also keeps the copy of any resident's message that its mirror hands back.

**Test.** `a_text_that_was_brought_from_another_gateway_keeps_its_copy_through_a_restart` in `crates/node/core/tests/node/mirrors/second_copies.rs`, and the script of this name.

**What failed.** The first fix left such a record unflagged. Each restart then sent it by radio as a repair.
