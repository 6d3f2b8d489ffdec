# An app that was put back unnoticed ended a request that it had forgotten

**Found by** a model that read the code.

**How it showed.** Ben asked for water, and then for insulin. His whole disk was put back to between the two. Ana restored a backup that had both. His next check-in ended all his requests and repeated the first, so her **Family** lacked the insulin.

**Cause.** That [restatement](../check-ins.md#a-restored-reader) says "all", and means those that his app knows of. An app that knows of its own restore doesn't say it, and his had no sign of one.

**Fix.** His gateway hands him a later piece of [his roster](../traces.md) than he remembers making, so he knows. Which lines are from before that is now told by their ids. It was told by the device's clock, which may be wrong at a restore.

**Tried before.** Her app ignored the restated end if a divider had appeared since her restore. It saved the request in none of four stories, as her new device may see a gap and no fork.

**Test.** `an_app_that_is_put_back_unnoticed_ends_no_need_that_it_has_forgotten`.

A gateway that lacked his roster gave him no sign. So a restatement now [names what it ends](../restatements.md), and `an_app_that_is_put_back_unnoticed_at_another_gateway_ends_no_forgotten_need` tests that.
