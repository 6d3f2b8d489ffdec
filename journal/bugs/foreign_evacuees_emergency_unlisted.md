# No node listed an emergency for another county's evacuee whose shelter was cut off

**Found by** a tester, which is a model, on real processes.

**How it showed.** Both counties reported no problem.

**Cause.** The host sent it back to her keeper, who knows nothing of the cut.

**Fix.** The host lists the spare that it [now keeps](stick_leaves_border_mail.md).

**Tests.** The same test, and the script.
