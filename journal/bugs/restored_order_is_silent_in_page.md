# An order that came back after a thief's cancellation made no sound

**Found by** a tester, which is a model, on real processes.

**How it showed.** An open page showed the order's card again once the thief was revoked, with no siren or notification.

**Cause.** The page remembered for good which alerts it had sounded.

**Fix.** It forgets one as soon as that is no longer news.

**Tests.** The script, in a real browser.

**Cost.** None.
