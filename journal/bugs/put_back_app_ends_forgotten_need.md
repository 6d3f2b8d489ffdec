# An app that was put back unnoticed ended a request that it had forgotten

**Found by** a model that read the code.

**How it showed.** Ben asked for water, and then for insulin. His whole disk was put back to between the two. Ana restored a backup that had both. His next check-in ended all his requests and repeated the first, so her **Family** lacked the insulin.

**Cause.** That [restatement](../check-ins.md#a-restored-reader) says "all", and means those that his app knows of. An app that knows of its own restore doesn't say it, and his had no sign of one.

**Fix.** His gateway hands him a later piece of [his roster](../traces.md) than he remembers making, so he knows. Which lines are from before that is now told by their ids. It was told by the device's clock, which may be wrong at a restore.

**Tried before.** Her app ignored the restated end if a divider had appeared since her restore. It saved the request in none of four stories, as her new device may see a gap and no fork.

**Test.** `an_app_that_is_put_back_unnoticed_ends_no_need_that_it_has_forgotten`.

**Left.** A gateway that lacks his roster gives him no sign, and nobody mails it to an app that has not taken over. Each end could have a serial, which each later request names, so that a restated end covers only earlier ones. That needs a new part in every request, which 0.5.0 can't read.
The test is `known_issue_an_app_that_is_put_back_unnoticed_at_another_gateway_ends_no_forgotten_need`.
