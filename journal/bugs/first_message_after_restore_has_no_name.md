# A sender stayed unknown after a restore

**Found** in 0.5.0 by a tester, which is a model.

**How it showed.** Ben saw "Unknown" after her restore, after his own, and after she unticked her name and ticked it again.

**Cause.** The name went only until anything had come back, and a restore's handshake counted.

**Fix.** The store keeps whether each contact has confirmed a message with the name, and a restore on either side undoes that. An answer to a stranger who wrote first still has no name.

**Cost.** The name goes once more to each contact after a restore.

**Tests.** `a_reader_who_lacks_her_name_gets_it_with_her_next_message`, in `crates/resident/engine/tests/people`.
