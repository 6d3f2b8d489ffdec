# A closed call is new at the next desk after a colleague's late word

Found by the tester `third`, a model. **It is open, and no fix has been tried,** for lack of time.

**How it showed.** Maria closed a call while its copy waited for a colleague at a gateway that was down. He saw it while hers was down. Once both were back, the closed call came to the next desk as new. 85cb530, whose gateways keep no calls, passes.

**Cause.** From reading the code: `hear_of` notes that the call has spread, and doesn't send the marks that it already has.

**Test.** The script, which is expected to fail.
