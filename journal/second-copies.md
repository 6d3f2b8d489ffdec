# A second copy goes only on evidence

Testers, which are models, found ten ways in which a saved message of 0.5.0 stayed on one disk. Most had one root: a record of something that had once been true was read as if it still were.

## What was chosen

- One function sets the store's flag, and ends a message's exposure. One that is declined or reported as sent waits for repair unflagged, so a restart finds it exposed. A brought one is flagged, and its record says that it stands alone.
- A mirror's word that it has sent a copy deletes nothing.
- Whatever waits is exposed, whatever its standing.
- Second copies use all the room below 63% of a store, in place of a fixed eighth.
- Each row of a sync has a turn.

## Options that lost

These were weighed by reading, unless they say otherwise.

| option | why it lost |
| --- | --- |
| Delete the mirror's word altogether | A gateway that returns each morning would send its whole backlog by radio again. One test has 60 such texts, and allows 4 doubles |
| Keep deleting on that word, and mark one more kind of return | It mends trial 211004176, and leaves a deletion that rests on every path having set a bit |
| Leave a brought message unflagged too | Each restart sent it by radio. This one was built |
| Feed copies to the sync a few at a time, in order | A comparison after a restart queues every row inside the sync, so an emergency would wait behind those |

## Costs

A ward that returns sends other nodes' texts again, and its residents' after a further restart. Mirrors hold copies of repairs and of more files. The second folder may be as large as the store.

## The check

The fault simulator's kind `second-disks` reads every disk, and fails a trial in which a saved message stays on one while a sound mirror with room is in reach. Of seeds 1 to 120, 119 passed after these changes. Seed 41 is saved as `one_disk_41`. It has not been traced, so the fault may be the check's, and the kind is off by default.
