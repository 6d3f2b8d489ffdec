# A call was lost with the dispatcher who had taken it abroad

**Found by** a tester, which is a model, on real processes.

**How it showed.** Her laptop was stolen and revoked before a colleague's app had run, and the caller's phone had died. Nobody got the call.

**Cause.** Her take had freed the nodes' copy. The word was then only in her letters, and apps read none from a dispatcher who is no longer listed.

**Fix.** An app remembers the keys that plans drop. From their letters it takes the caller's own words, and no mark or reply, as a thief may have written those.

**Test.** The script of this name, which failed without the fix.

**Cost.** A call that she took and then closed may come as new, as in [close_abroad_lost_with_revocation](close_abroad_lost_with_revocation.md).
