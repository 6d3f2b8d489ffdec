# Lesser faults of groups, Family and the page

**Found** in 0.5.0 by testers, which are models, mostly in a browser. The named tests are in `crates/resident/engine`.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| "Only you see it" stood under a contact's name, which a group's members get | The hint was older than groups | It says who else sees the name | None |
| A post said "Delivered" though a member got no copy | Only copies were counted | It says "Delivered to 2 of 3" | `a_post_counts_the_members_who_got_no_copy` |
| Someone who left was shown as removed | At second hand the two look the same | It then says "Not in the group" | None |
| **Group details** did not follow the list | It was drawn once | It is drawn again with the conversation | `browser/relatives.test.js` |
| Her own row lacked her standing need | It had only her latest check-in | It has both | `browser/relatives.test.js` |
| A region with no radio said "Radio only" | Every slow path was called a radio | The plan decides the words | `a_region_with_no_radio_speaks_of_none` |
| The emergency form offered groups | Its filter was older than groups | They are left out | None |
| A sent text came back as a draft after a crash | The page removed the draft in a later command | The commit that sends it does | `a_draft_goes_in_the_commit_that_sends_it_and_another_stays` |
| A file of "8 MB" was refused with "up to 8 MB" | Both are rounded | It says "smaller than" | None |
| `cancel` exited before it told the gateway | It did not wait to attach | It does | `checks/bugs/app/script_cancel_tells_gateway.py` |
| With bare CR line ends, a whole mail became a name | Only LF ended a line | CR does too | `a_name_is_only_the_line_before_a_card_whatever_ends_the_lines` |

**Left.** A group's part takes 13 bytes of a message's limit, so the very largest text or file is refused for a group.
