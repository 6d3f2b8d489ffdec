# `list` with a stranger's card missed her emergency

**Found by** a model that read the code, and reproduced by the test below.

**How it showed.** The conversation for her card was empty, although her emergency had been shown.

**Cause.** The emergency is kept under a stand-in until her identity comes. Writing to her card identified it, and reading did not.

**Fix.** Opening a conversation by a card tries that card against the stand-ins.

**Tests.** `a_strangers_card_finds_her_emergency_before_her_identity_has_come`.
