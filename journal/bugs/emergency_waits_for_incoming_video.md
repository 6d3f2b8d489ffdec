# An emergency waited for a video that was coming down

**Found by** a tester, which is a model, on real processes.

**How it showed.** On spells of Wi-Fi under 10 s, an emergency behind a text and a post never left.

**Cause.** A post that was written offline waited for all the mail at its gateway, in case that removed a member. Files counted too.

**Fix.** The wait ends after three answers about the backlog with no text between them, as a gateway hands over texts first.

**Not chosen.** A count of files in the gateway's answer would be exact, but would end the link's compatibility with 0.5.0.

**Cost.** The post waits for three round trips to its gateway.

**Tests.** `a_file_that_is_coming_down_holds_up_no_post_and_no_emergency_behind_one`, and the script of this name.
