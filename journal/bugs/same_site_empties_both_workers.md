# An upload that empties both copies of the service worker stops a prepared phone from opening

Found by the tester `pocket`, a model.

**How it showed.** The same version is uploaded again, both files of its worker are empty at once, and a phone opens the app. With no internet it then shows the browser's error page. 85cb530 needs only one empty file.

**Cause.** A browser looks at its worker's address by itself at each visit, and an empty script is a valid worker. A page can't refuse that update. It can only replace it with another script of the site's.

**Fix.** The two files are neighbours by name, so a tool that sends a few at a time has both under way. There is now [a spare](cleared_site_empties_worker.md) that is far from them. That narrows the fault, and doesn't remove its cause.

**Test.** The script of this name.

## Left

If all three are empty or missing, and the one that the phone runs is empty, the phone still loses its worker. `same_site_empties_every_worker` is expected to fail. No number of copies ends that,
as browsers take a worker from no address but the site's own, and check no hash. These were considered, and not built:

| way | why not |
| --- | --- |
| A small worker that imports the real one | It is a file too, and can be as empty |
| `updateViaCache: "all"` | It rests on the host's cache headers, and browsers pass the cache by after a day |
| A second registration that no visit updates | The app's address would have to change, and the next visit would empty that one too |

**Why no page can cure it.** At each visit the browser fetches the worker's address, past the worker itself. An empty file is a valid worker, and takes over once the app is closed. Until then the page can only register another of the site's scripts, and here none is whole.
From then on, the browser runs none of our code with no internet. Only the upload can prevent it, by writing each file under another name and renaming it.
