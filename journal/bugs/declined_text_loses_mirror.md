# A declined text lost its copy

**Found by** a tester, which is a model, in 0.5.0.

**How it showed.** A neighbour with the same hint declined a text at its origin. The mirror dropped its copy, and one wiped disk lost the text.

**Cause.** The node let go of it in the same way whether or not an app had taken it, and its repair was never exposed again.

**Fix.** A text that nobody took stays exposed and unflagged, and a repair that waits is exposed.

**Test.** `a_text_that_an_app_has_declined_keeps_its_copy` in `crates/node/core/tests/node/mirrors/second_copies.rs`.

[The design](../second-copies.md) has the options and costs.
