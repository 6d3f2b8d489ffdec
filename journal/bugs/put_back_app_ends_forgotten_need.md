# An app that is put back unnoticed ends a request that it has forgotten

**Open.** Found by a model that read the code, and reproduced by the test below.

**How it shows.** Ben asks for water, and then for insulin. His whole disk is put back to between the two. Ana restores a backup that has both. His next check-in ends all his requests and repeats the first, so her **Family** lacks the insulin. It stays in her conversation.

**Cause.** That [restatement](../check-ins.md#a-restored-reader) says "all", and means those that his app knows of.

**Tried.** Her app ignored the restated end if a divider had appeared since her restore. It saved the request in none of four stories, in which his app had sent her old device up to three texts meanwhile. With two or three of those, her new device sees a gap and no fork.

**Not built.** Each end could have a serial, which each later request names, so that a restated end covers only earlier ones. That needs a new part in every request, and those of 0.5.0 have none.

**Test.** `known_issue_an_app_that_is_put_back_unnoticed_ends_no_need_that_it_has_forgotten`.
