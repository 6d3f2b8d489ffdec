# A reload dropped a call that the page was asking about

**Found by** a tester, which is a model, on real processes.

**How it showed.** An outdated app handed a call to the gateway's page, which asked before it sent that. After a reload, the question and the words were gone.

**Cause.** The tab forgot the link as the question was shown. [Asking more often](strangers_link_begins_a_call.md) made that matter.

**Fix.** It forgets the link once the question is answered.

**Tests.** The script of this name.

**What failed.** Nothing else was tried.

**Cost.** None is known.
