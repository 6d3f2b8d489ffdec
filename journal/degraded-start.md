# Starting with what is left

A node used to exit for want of one address or a writable disk, and went silent when DNS failed. Three scripts on the
real program showed it. Reading the start-up path for every `?` found more of the kind: a damaged `plan-serial`, a stray
file in the store, a limit on descriptors that can't be raised, and a data folder too deep for a socket's name.

One finding was worse than an exit. Linux syncs a deleted file without complaint, so a node whose folder had been
removed or mounted over went on acknowledging mail into files that no restart could find. Each sync now checks that
its files are still linked and as long as expected, and that the folder's path still leads to the folder.

## A folder that comes back

A node that started without its folder has an empty store in memory, whose keys and file numbers collide with those on the disk.

| option | why not, or why |
| --- | --- |
| Merge the two stores | Keys are small integers that every index holds. It would be a second recovery path, run once in years |
| Swap the node inside the driver | A sync of the old store could finish late, and be taken for the new one's |
| Exit, and leave it to systemd | A node started by hand would stay down |
| **Drop the runtime and start again in the process** | It is a crash, which the protocol already survives, and nothing in memory had been acknowledged |

Only the last was built. A folder that is merely read-only or full needs no restart: the store opens as failing.

## Unreadable files

Skipping a file that can't be read loses its mail for good, as compaction then deletes it. Refusing the whole store stops all
texts until someone climbs the mast. The cause decides. Wrong permissions, or a disk that takes no write either, can be put right,
so the store is left untouched. Bad blocks on a disk that otherwise works can't, so they are read as zeros.

## The plan's serial

One flipped digit in `plan-serial` made the true plan look stale, and ignoring a damaged file would let an old plan bring back a
revoked node. A copy of the signed plan can't be damaged into a lie, and is also something to run on. The bare number counts only
when the copy is gone.

## Addresses

Falling back to all interfaces when an address is gone was rejected: the operator chose where the node may be reached. Lookups run
on threads of their own, one for a name, as a silent DNS server would otherwise use up the 16 threads that syncs need.
