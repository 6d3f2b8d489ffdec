# An import on a failing disk hung every later export

Found by the models `operator` and `review`.

**How it showed.** An emergency was imported at a node whose disk took no writes. The import never ended, and no later `export` was answered.

**Cause.** The import waited for a sync that never came, and the socket, which serves one command at a time, waited for the import even after its command had gone.

**Fix.** A failing store gives its verdict on what waits for it. Whatever has none after 20 s counts as left out, and the command says that the store is failing. The node tells a waiting command each second that it is working, and so learns when that has gone. A new request voids the answer to the last. Alerts and plans count as imported only once they are on disk.

**Test.** `sticks::an_import_at_a_hung_disk_says_so` in `harbor-node`, the second test of `stick` in `harbor-daemon`, and the script.

**Cost.** `files.sock` is of version 4.
