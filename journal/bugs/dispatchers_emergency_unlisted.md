# A stuck emergency text for a dispatcher is not listed

Found by the tester `closing`, a model. 85cb530 lists none for an evacuee.

**How it showed.** An emergency text waited at a dispatcher's home for her dead shelter, and no problem was listed.

**Cause.** A home lists nothing in a dispatcher's mailbox, as that [raised false alarms](closed_call_listed_as_stuck.md).

**Fix.** To list it all was tried, and gave those alarms, so **it is open**. The node would have to tell the desks' letters from residents' texts.

**Test.** The script, which is expected to fail.
