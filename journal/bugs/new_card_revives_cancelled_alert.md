# A new card revived a cancelled alert

A tester, which is a model, found it. Listing an alerter's new card put a warning that she had cancelled back in force.

**Cause.** Nodes and apps went by whether today's plan lists a key. The plan kept only 8 bytes of a hash of a former key, which checks no signature.

**Fix.** The plan keeps the keys of alerters who were left out and not revoked. Nodes and apps accept what those signed, but a node takes nothing from such an alerter's app. A limit by date on all of it was rejected, as it would void a cancellation that was made between signing and publishing.

**Test.** `checks/bugs` has the script `new_card_revives_cancelled_alert`, which fails on 0.5.0. See also `what_an_alerter_has_signed_holds_when_they_leave_the_list_and_until_they_are_revoked` in the engine's `tests/alerts/colleagues.rs`.

**Cost and what is left.** A plan has about 50 bytes more for each former alerter. The first form of this fix caused four bugs, in [old apps](old_app_deaf_after_alerters_new_card.md), [revoking](revoking_alerter_leaves_old_card.md), [stale gateways](unlisted_alerter_sounds_by_stale_gateway.md) and [a lost folder](lost_folder_revives_cancelled_alert.md).
