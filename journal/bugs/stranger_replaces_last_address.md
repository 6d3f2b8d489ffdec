# Whoever took a connection replaced a name's last good address

**Found** as a lead by a tester, a model.

**How it showed.** A router without internet answers for every name, and may take every connection. Its address then replaced the neighbour's on the disk, and won every later race as well.

**Cause.** A bare TCP connection counted as the neighbour's answer.

**Fix.** An address is remembered only when its link comes up. One that took a connection and proved nothing goes last at the next dial.

**Test.** `a_stranger_who_takes_connections_does_not_replace_the_neighbour` in `node/daemon/src/names.rs`.
