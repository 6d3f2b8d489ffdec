# Mail waited for a daily link while its recipient was near

Also `heir_behind_daily_link`. Found by the testers `core` and `leads`, which are models.

**How it showed.** Ben sent Ana an emergency seconds before she came ashore and attached at his own gateway. It stayed in the queue for her island's daily link.
In the second script her home was gone, and its first heir lay behind that link. She was a second away by radio, and the emergency waited for the window all the same.

**Cause.** Only a keeper may take mail off its way, since a 16-bit hint proves nothing. An origin sent a copy to a nearby claimant only at the moment of submission, and the sweep ignored news of
a move for a bundle that was already queued or kept. Notes by radio are bundles for the keeper, so they waited at the same window, unread.

**Fix.** `whereabouts/detours.rs`. The node whose next hop is a closed window reads the notes that wait there, and sends a spare copy of each message to every claimant that it reaches without a window.
News of a move does the same for what is queued, parked or kept for repair, and by IP also where the way is by radio. The first copy goes on to the keeper, so a twin of the hint takes nothing.

**Tests.** `crates/lab/faults/tests/system/detours.rs`: all three fail without the fix.

**Rejected.** Passing over heirs that lie behind a window. Nodes on either side would then name different keepers, and notes that came by radio are not caught up when the link opens, so mail for someone beyond
the island could stay ashore for good. A fixed order in the plan doesn't help either, as a node may be behind a window only once the home is gone.

**Cost.** One more copy of each such message, and one more receipt when the first copy follows. Files take a detour only by IP.

**Two windows.** If a note and the mail waited at two different windows, on nodes that no IP path joins, the mail still waited. Now the node with the note sends a copy by radio to as many as four others that have a window.
`news_of_a_move_that_waits_at_one_window_reaches_mail_that_waits_at_another` shows it. It costs a journey by radio for each of those, and only where a note waits for a window.
