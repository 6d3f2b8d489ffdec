# Untaken calls that moved held up a new call

Found by a tester, which is a model. Its cause and fix are those of [moves_use_up_emergencies_duty](moves_use_up_emergencies_duty.md), and its test is its script.
