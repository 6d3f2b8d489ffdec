# A browser test's press sometimes missed its button

Found by running the phones' tests again and again on a busy machine.

**How it showed.** In Firefox, a prepared phone of 0.2.0 never opened the conversation that the test had clicked.

**Cause.** The driver presses and releases in two steps. As a prepared phone starts, notes above the list come and go, and one moved the row in between, so there was no click. That happened in 9 of 48 runs under load. A finger's tap is one event, and doesn't miss in that way.

**Fix.** `Screen.click` presses again, up to three times and with a warning, but only if the same button is still there, has moved, and didn't get the release. A press that the page loses in any other way still fails its test. All 48 runs then passed.
