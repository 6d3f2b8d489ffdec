# Mail for a restored app waited for a timer if the word of its restore was lost

**Found by** a tester, which is a model, on real processes.

**How it showed.** Ben was restored while Ana blocked him. She unblocked him, and her emergency took 62 s to open. A text by radio would have taken 6 hours.

**Cause.** Only his offer made her app leave the ratchet that he had lost, and the block had discarded that. A wiped home or an expiry can lose it too.

**Fix.** A blocked contact's word of a restore gets no answer, but ends that ratchet. And the first message that tells of a restore brings an offer of her own, whose answer says whether he has her key.

**Not chosen.** Dropping the ratchet on that message. It may come days after the restore, when the ratchet is new and sound, and her next messages would then have no forward secrecy.

**Cost.** Up to one more handshake for each contact whom a restored app writes to.

**Tests.** `mail_for_a_restored_app_opens_with_no_timer_though_the_word_of_its_restore_was_discarded_or_lost`, and the script of this name.
