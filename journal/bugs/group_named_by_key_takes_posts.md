# A group that was named with another's key took its posts

**Found** in 0.5.0 by a tester, which is a model.

**How it showed.** A removed member made a new group whose name was the old one's key. All that Ana then wrote to her family went to that person alone.

**Cause.** `post` turned the group that it had already found back into text and looked that up again, and the lookup tried names before keys.

**Fix.** `post` uses the typed key, and a text that spells a key is never a name. `send` finds a group once and goes on by its key. The same attack worked with two steps: rename the group, and give its old name to a new one or to a card. So the app keeps the name under which the resident last wrote to a group, and refuses that name for any other.

**Left.** Someone who makes a second group of the same name can still force a script to give the key.

**Tests.** `a_group_that_is_named_with_anothers_key_gets_none_of_its_posts_or_changes` and `the_name_that_she_writes_to_cannot_be_moved_to_another_group_or_to_a_card`, in `crates/resident/engine/tests/people`.
