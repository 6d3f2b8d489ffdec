# Two more ways through a split county were not taken

**Found by** the fault simulator's kind `splits`, with seeds 301065 and 301117.

**How it showed.** A text was never shown, and a receipt never came.

**Cause.** A dead county's heir was in another part of its evacuee's host. It took her roll for malformed, and sent no spare round for mail that was only visiting. And a part whose border led to the target got a spare only if links reached it.

**Fix.** Such an heir asks for her proof, and sends spares round. The nearest such part gets a spare by air, unless it is a file.

**Tests.** Both trials are among those of `the_trials_that_once_stranded_mail_pass`.

**Cost.** Those spares may take the air, where the mail has no other way.
