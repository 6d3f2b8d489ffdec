# A successor got a call without its name

Found by a tester, which is a model.

**How it showed.** It stayed "Unknown" with the caller's app open.

**Cause.** She answered the desk's question under a newer key for calls than the call's.

**Fix.** The call [keeps its name](restored_desk_loses_callers_name.md). If no desk that knew the name has had it, her app gives that word's name, with a tag under the word's own secret. It does the same if she has since changed her name or called without it.

**Tests.** The script, and `a_successor_has_the_name_that_went_ahead_of_a_call` in the engine's `calls`.

**What failed.** Sealing the word again under the present key. Any other letter from a desk ended that before it had left, as seed 4010 of `values.rs` showed. Enrolling again with her present name left a word unnamed if a later call had withdrawn it, as seed 100765 showed.
