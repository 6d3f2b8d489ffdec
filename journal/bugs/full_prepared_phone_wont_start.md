# A prepared phone didn't start in a Chromium that was started on a full disk

Found by the tester `handset`, a model.

**How it showed.** With 100 kB left the page said "This browser can't keep the app's data. Leave private browsing", and nobody could call. 85cb530 fails too.

**Cause.** Chromium can't open its own records then, and the page took any such failure for a browser that has no storage.

**Fix.** That error starts [the temporary identity](walk_up_on_full_storage.md).

**Rejected.** Asking again for 6 s opened the resident's own store in 34 of 36 runs. But in one the browser erased the site's files, which none of 84 runs without it did.

**Test.** The script of this name.

**Cost.** In about two of three such starts the resident has only the temporary identity, until a reload.

**Left.** A browser that has not granted lasting storage may evict the site when the disk is full. A page can only ask for that, and does.
