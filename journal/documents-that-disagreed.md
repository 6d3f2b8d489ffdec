# Where 0.5.0's documents disagreed

A model that listed the promises of 0.5.0 found twelve places where one page promised more than another. The rule for each was to make the product keep the stronger promise, or else to list the bug.

| the stronger promise | the weaker one | its end |
| --- | --- | --- |
| No fault of a node breaks a promise | A few fault trials fail | Each failure is a [known issue](../README.md#known-issues), and the page of promises now points there |
| A desk never learns the caller's key | `send --emergency` shows it | A caller signs that call on purpose, and can keep her name from the desks. The button's call is unsigned. Both pages say so |
| Nobody can delete another's mail | A mailbox's twin can claim it at a wiped home | See [`lying_twin`](bugs/lying_twin.md) |
| Restores keep order, desks have every reply, and alerts sound despite two wrong clocks | Each has exceptions | The exceptions that lose or misstate something are known issues. No program can order two copies' texts without clocks, and a call's size has a stated limit |
| A treaty takes one command each, and serves apps that missed it | That takes a third | It is open, as `treaty_needs_third_command`. The first county's plan must carry the second's voucher, which doesn't exist when that plan is signed. A cure would have border nodes hand vouchers over outside the plan, and was not tried |
| Everything from a blocked contact is discarded | Some is kept | What comes during the block is discarded. What was written then and comes later is a known issue |
| A new region gets 14 days | Only an imported one does | The changelog was wrong. A new default would change the lifetime of every region file that lacks the key |
| A group has 32 members | It can have 64 | Both hold. An app adds nobody past 32, and additions that cross don't break the group |
| A call moves until it is taken | A busy desk keeps it | It is open, as `known_issue_a_call_that_a_staffed_desk_leaves_for_an_hour_goes_to_an_idle_one`. [Moving every untaken call](calls.md#a-desk-where-nobody-looks) would copy a busy desk's backlog when the air is fullest, and no rule that tells the two apart was tried |
| Every saved message has a second copy | Large files have none | They have one now |
| `export --all` takes the rest | It leaves mail for abroad | Sticks carry that now |
| Lasting settings go in the region file | It has no key for `foreign` | [`sign` keeps that now](bugs/sign_forgets_foreign_link.md) |
