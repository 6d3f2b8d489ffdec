# A close that is heard of after its dispatcher has left the list

Found by a review of the known issues, which a model made, and by seed 100265 of the engine's `values.rs`.

**How it showed.** A desk shows a closed word as new.

**Cause.** A gateway believes another's word of a former dispatcher's close only if it knew that she held the word.

**Fix, for a call that moves.** A gateway's first copy of a word now keeps the marks of one who has only left the list. That lets a thief close no word which the gateway has. A captured gateway could already have its first copy of a call trusted, by saying that the desk had shown it. It can now do the same with a later word, which then stands as closed among the call's others. That seed tests it.

**What is left.** Gateway B has a word with no mark, and the plan that drops Maria. Gateway A then sends her signed close.
In one story she signed it while she was listed. In the other, someone with her key and A signed it afterwards, with the same date. Only Maria's app and A saw the true one, and in the second story both are the thief's, so they can make every byte that B gets in the first.
With today's plans, B must do the same in both. It either lets an unlisted key close a call, or shows a closed call as new. It does the second, which costs a dispatcher's time and leaves no caller with nobody.
Any third witness ends the doubt, and a listed dispatcher's app that has seen the close signs for it. `known_issue_a_close_stands_that_is_heard_of_with_its_take_after_she_has_left` shows the rest.

**What failed.** Doubting only revoked keys passed that test, but let a former key and a captured gateway close any call. Believing her for just the words that B had when she left would narrow that, and not end it.

**Not tried.** A second reader, which is a model, showed that this is no proof. The plan that drops her could list the hashes of her marks, from the gateways in reach or from her app. And B could keep the call ringing, but say that an unlisted key has closed it. Only a close that the operator could not reach before signing stays unknowable.
