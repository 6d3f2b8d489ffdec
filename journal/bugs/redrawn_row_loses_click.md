# A click was lost if its row changed while it was pressed

Found by running the phones' tests on a busy machine.

**How it showed.** A conversation didn't open. A page of one button then showed the same in Chromium and Firefox, every time.

**Cause.** A row's contents are replaced when mail comes, and a browser sends no click if what was pressed has gone. At a busy desk that can be any press.

**Fix.** The pointer meets only the button itself, which stays.

**Test.** `crates/resident/page/browser/redraw.test.js`.
