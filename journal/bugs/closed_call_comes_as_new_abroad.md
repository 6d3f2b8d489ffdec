# A closed call came as new to a dispatcher abroad

**Found by** a tester, which is a model, on real processes.

**How it showed.** One dispatcher closed a call at home and ended her shift. Her colleague then started his in another county, and had it as new.

**Cause.** His gateway still held the first copy, and sent it after him without looking at its own table.

**Fix.** It sends no word abroad that it knows to be taken or closed.

**Test.** The script of this name, which failed without the fix.
