# Words under an open call can't be sent once a temporary identity has taken over

Found by the tester `second`, a model.

**How it showed.** A walk-up phone had an open call, and its disk filled. The page changed to [its temporary identity](walk_up_on_full_storage.md), and refused each further text as "not a contact, a desk or a valid card". It went on showing the first call as at a desk, though that call's identity no longer ran. 85cb530 has no temporary identity.

**Cause.** The composer sends to the dispatch key, which a new identity knows only after a call. And nothing closes the open conversation when that identity starts.

**Fix.** The old conversation is closed, and words for the desks go as a call of the new identity, without a name or a position. A store that refuses such words starts that identity too.

**Test.** The script of this name.
