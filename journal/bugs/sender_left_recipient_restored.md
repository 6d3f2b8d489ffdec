# A restored recipient can't open a saved text whose sender has left

**He is now told. To open it has no safe fix.**

**Found** earlier, by the models that wrote the product, and listed as a limit.

**How it shows.** Ana's text is saved, and she closes her app. Ben is restored from a backup of before they met. No node has failed, but he is not shown the text, and was not told of it.

**Cause.** The text is sealed under a ratchet that his backup lacks, and only her app can seal it anew.

**Fix.** While a contact has yet to answer the word of a restore, mail that has their handle and doesn't open brings one pending line. It goes when a message of their new series comes, and otherwise turns missing when that mail expires. At first their answer took it away, which the fault checker refused: a line may go only for a message that is shown.

A fresh fault trial then put the line in the wrong conversation, as the handle had since been given to someone else. Only a handle from the backup or from the roster now brings one.
Seed 378 of `--with restores` did the same where the app noticed its restore only on attaching, after it had written to someone new. The latest handles that nobody has answered now don't count as the backup's then. That trial is saved in `tests/stranded`.
Seed 51007081 did it with two restores: the second backup held a handle that had been given twice. The roster put the first envelope down to the right sender, and was then used up, so the second brought a line for the other.
Once the roster shows a handle to be someone else's, it and all later ones no longer count as the backup's. So after two restores, mail under those can be locked with no line.
Seed 52002065 did it where two forgotten lives had each given one handle away. The later roster's entry overwrote the earlier one's, so the line went to the wrong person, and the true sender was not told of the restore.
The app now keeps both entries and tells both people. It shows no line then, as it can't say whose the mail is. Of three who had one handle it keeps the last two, and it keeps only the later if either is known by an alias alone.
That trial is saved in `tests/stranded`, and `both_are_told_whom_two_forgotten_lives_gave_one_handle` plays the same story.

**Cost.** Nothing vouches for that mail, so in that time a forgery can bring the line too.

**Tests.** `a_restored_app_says_that_mail_waits_which_only_its_sender_can_unlock` and the one after it in the client's `roster.rs`, and the script `restored_recipient_is_told`.

**Why it can't be opened.** All that the new device has comes from the backup and from the nodes. If that opened the text, so would a stolen backup and a recording, and a ratchet is there to prevent just that. To leave the ratchet
with a node, sealed to the identity, is the same thing. The text opens once she returns, or she is told that it expired. The script of this name asks for more, and stays as the test.

**The forgery's line is open.** Fault seed 7700312 shows it, as does `known_issue_a_forgery_brings_no_line_just_after_a_restore`. So does seed 52001750, saved as `known_issue_a_forger_brings_no_line_in_a_trial_with_a_restore`: the contact who gets the line sends nothing, and the trial passes without either its forger or its restore. Without the key, a forgery and a locked text are the same bytes to him, so he is told of both or of neither.

| way to tell them apart | why it was not taken |
| --- | --- |
| A check under the lasting key on every envelope | It needs 4 bytes to stop a forger who keeps trying, on every text, for a line that shows only just after a restore |
| Four bytes of the tag under the lasting key | It costs no air, but cuts SIV's tag, which is also its IV, into a construction of our own |
| A roster that says whether the backup lacks a ratchet | A roster at another node can be out of date, and a true loss would then be silent again |
| To undo the fix | A saved text would be lost in silence, which is worse than a line that needs both a restore and a forger |

**Since closed,** by a fix or a proof. See [conversation-log](../conversation-log.md).

## A second try at the proof

A model tried to refute it, and failed. Let a thief have Ben's backup and a recording of all traffic, with every node's disk. In one story Ben has read the text. In the other he has not, and restores that backup while Ana is away. Ben then has nothing that the thief lacks, as his reading adds only later bytes to the recording.
So a rule that opens the text for Ben opens it for the thief, after both apps have deleted its key.

| way round | why it is none |
| --- | --- |
| Ben leaves each new ratchet in his roster, and replaces it as he reads | The thief has the earlier roster, and the backup opens it |
| A node keeps a share of the key, and deletes it on the receipt | It rests forward secrecy on that node, which the threat model doesn't trust |
| Keys that Ben punctures, so that an old state opens all later texts | The backup is such a state, so it opens every text since |
| A passphrase that is not in the backup | That is a second secret which never changes, and so has no forward secrecy either |
