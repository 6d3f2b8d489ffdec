# A dead home's heir never heard the marks of a dispatcher abroad

**Found by** a tester, which is a model, on real processes. It was a gap in [letters between a dispatcher abroad and her home's gateway](../dispatchers-abroad.md).

**How it showed.** Her home had died. Its heir kept a call that she had taken as needing a person, and a newly listed colleague got it as new.

**Cause.** She wrote only to her home, and its heir can't open that.

**What was tried.** In 864f369a she also wrote to the gateway that had last written to her, if that was another, and answered its letter with whatever it lacked.

**That failed.** The script failed as before, so that is not the whole cause. Some 10 s after the home's death the heir had sent her no letter, and still had mail queued for the home. So it most likely did not yet count itself her keeper. No test showed that the attempt helped, so it was taken out.

**Fix.** [The heir opens her letters](../dispatchers-abroad.md#letters-that-need-no-particular-gateway), so it need not have written first. That alone still failed the script: the letter waited at the heir for a home that it had yet to give up, while it offered the call to Cat. So a gateway also reads each letter that passes through it.

**Test.** The script of this name.
