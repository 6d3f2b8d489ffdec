# Clearing a conversation kept a need from a restored reader

**Found by** a tester, which is a model, on real processes.

**How it showed.** He cleared the conversation and checked in. She saw him as safe, with no need.

**Cause.** His app knew of her restore only by the notice, which he had erased.

**Fix.** His app keeps that fact with the contact.

**Tests.** `a_check_in_from_before_he_heard_of_her_restore_leaves_his_row_in_doubt`, and the script of this name.
