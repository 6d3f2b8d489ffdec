# The app offered to call through a page that makes no call

**Found by** a tester, which is a model, in a browser.

**How it showed.** At a gateway of 0.4.0, the app offered to call through the gateway's page. That page opened, made no call, and nothing said so.

**Cause.** The app took every other version for one whose page reads its link.

**Fix.** The engine reads the gateway's version. For an earlier one, the choice says that the call must be written again on that page. No change to this release can make an older page call.

**Tests.** `a phone says that a call must be written again on the page of a gateway that reads no link` in `phones/visits.test.js`.

**What failed.** Nothing else was tried.

**Cost.** None is known.
