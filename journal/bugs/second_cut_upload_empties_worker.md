# Two cut uploads in a row stop a prepared phone from opening

Found by the tester `second`, a model.

**How it showed.** An upload of the same site was cut at `service-HASH.js`, and the retry at `service.js`. A phone that opened the app during both then showed the browser's error page with no internet. 85cb530 needs only the second cut.

**Cause.** After the first cut the page registers `service.js` itself, and so has [the old fault](half_uploaded_service_worker.md) until it next sees a whole site. When that file is empty, `newestService` doesn't go back to the copy, which is whole by then. The earlier script cuts the two files only in the other order.

**Fix.** The page registers `service.js` under an address that names the version, and so can go back to the copy when that is the whole one.

**Test.** The script of this name.
