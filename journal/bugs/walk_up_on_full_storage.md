# A walk-up phone whose storage was really full could not call

Found by the tester `pocket`, a model.

**How it showed.** With 100 kB left on the disk, and not only in the site's quota, Chromium's page said that its data was erased. After a reload it didn't start. In Firefox each call failed with a disk error.

**Cause.** The reserve is a record in the same database, and deleting it is a write. Chromium closes the database when that fails, which the page took for an erasure.

**Fix.** A closed database is opened again, and counts as erased only if it is then empty. If it can't be opened for lack of room, or refuses a call, the page leaves it alone and calls from an identity in memory. That has the resident's name if the tab still knows it, and the page says what has happened.

**Test.** The script.

**Cost.** Until a reload, the page then shows only that call, and its answer is lost if the page closes.

The tester also saw [two faults of prepared phones](prepared_on_full_storage.md).
