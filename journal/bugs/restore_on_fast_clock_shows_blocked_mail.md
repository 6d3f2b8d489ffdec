# Mail from a block is not folded after a restore on a fast clock

**Found by** a later tester, which is a model, on real processes. It is open.

**How it showed.** A phone was an hour fast when it was restored, and its roster was slow. A text from a contact who had been blocked after the backup was shown, and not folded when the roster came.

**Cause.** The engine's store finds the lines to fold by comparing times from the device's clock.

**What is left to try.** Choose them by their place in the history since the restore. No fix has been tried.

**Test.** The script of this name, which is expected to fail.
