# An upload that empties both copies of the service worker stops a prepared phone from opening

Found by the tester `pocket`, a model.

**How it showed.** The same version is uploaded again, both files of its worker are empty at once, and a phone opens the app. With no internet it then shows the browser's error page. 85cb530 needs only one empty file.

**Cause.** A browser looks at its worker's address by itself at each visit, and an empty script is a valid worker. A page can't refuse that update. It can only replace it with another script of the site's.

**Fix.** None, and **it is open**. [Two copies](half_uploaded_service_worker.md) cover any one cut file and every new version. More copies would only need more empty files, as browsers take a worker from no address but the site's own, and check no hash.

**Test.** The script of this name, which is expected to fail.
