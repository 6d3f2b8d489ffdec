# A stranger took a desk's name by way of a group

**Found** in 0.5.0 by a tester, which is a model.

**How it showed.** Her list showed a group and its author under the desk's name, with no "Request".

**Cause.** Only a private message's name was compared with the desks', and only when it came.

**Fix.** Every name that someone else chose is compared as it is shown (`store/names.rs`), so a desk that is listed later counts too. A group is a request until she accepts it or writes to it, unless a contact or a desk added her. One that she has left and cleared is no longer listed.

**Cost.** A group that is honestly named after a desk is shown as "A group" too.

**Tests.** `a_strangers_group_is_a_request_has_no_desks_name_and_goes_once_it_is_left_and_cleared`, in `crates/resident/engine/tests/people`.
