# A warning named a dispatcher who was off shift

Found by a tester, which is a model.

**How it showed.** "Maria has this call too" named the other desk's first dispatcher.

**Cause.** A call says only which desk shows it.

**Fix.** A desk with several dispatchers goes by its gateway's name.

**Test.** `a_desk_with_several_dispatchers_is_named_by_its_gateway` in `crates/resident/engine/tests/calls/successors.rs`.
