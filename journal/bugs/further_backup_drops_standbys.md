# A backup that has gone further makes a node forget open calls and deposits

**Found by** a model, from reading. It is still open.

**How it shows.** Two copies of a node's folder have both run. The one whose log has gone further is copied over the other. The node takes in the other's mail, alerts, plans and residents, and deletes the open calls and deposits that apps had left there.
Apps leave both again when they attach. Until then a call doesn't go on if its desk stays off, and a restored app doesn't learn whom it has forgotten.

**Cause.** The log that has gone further becomes the store, and the other an orphan. `Node::handle_orphan_record` reads only residents' records. Any other orphan, as after a late mount, passes through the same code.

**Test.** `known_issue_a_backup_that_has_gone_further_leaves_the_folder_its_open_calls_and_deposits` starts a node on such a folder, and finds both records gone.

**Weighed, and not built.**

- Taking in every orphan's open calls. The usual orphan is an older backup, which is read without the later removals, so calls that have since been closed would be open again.
  What became of a call is remembered only if the word had a letter, for 14 days and within a 64th of the quota, so that guards only some. An old deposit would likewise stand beside the one that replaced it.
- Keeping the folder's own log as the store. Nothing in the folder says which that is, since the backup brings a roll too, and its calls would be dropped instead.

**Left to try.** Take in an orphan's outcomes first, and then only calls that have no later outcome here, dated anew by this store's clock. It needs a record of every closed call, with or without a letter.
