# A prepared phone could not start on a full disk

Found by the tester `pocket`, a model.

**How it showed.** After a reload with 100 kB left, Firefox said "open in another tab", and no call could be made. A Chromium that was started with no byte left had lost its service worker, also once there was room.

**Cause.** Firefox opens no private file on a full disk, and the page took every such refusal for another tab's lock. So it never gave up the reserve. Chromium seems to delete its register of service workers when it can't open that.

**Fix.** Only the lock's own error is waited out. The reserve is removed by name, without opening it. If the store still can't open, the page calls from [a temporary identity](walk_up_on_full_storage.md).

**Rejected.** Giving up the reserve was enough with 100 kB left, but not with none.

**Test.** `crates/resident/page/phones/full.test.js`, on a real file system in both browsers.

**Left.** Chromium's loss stays open, and `known_issue_a_browser_that_has_started_on_a_full_disk_opens_the_app_offline` shows it. The browser drops the worker before any of our code runs, and with no worker and no internet none can. The identity is there at the next visit with internet, and a gateway's own page can call meanwhile.
