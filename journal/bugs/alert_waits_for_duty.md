# An alert waited for duty that emergencies had spent

**Found** earlier, by the models that wrote the product, and listed as a limit.

**How it showed.** 200 emergencies spent the hour's allowance of the only modem into a town. An alert that was issued 9 minutes later had not crossed after 10 more.

**Cause.** Alerts shared the emergencies' reserve, and nothing was kept back for them alone. The run that first showed it had [another cause](../spreading.md#alerts-that-waited-for-duty).

**Fix.** A modem keeps eight full frames, or a twelfth of its allowance if that is less, which only flash news may spend (`carriers/radio/src/access/duty.rs`). Flash news draws on them only when it could not go otherwise, and what it has drawn is not kept back a second time.

**Rejected.** One more step in the ladder of reserves. Answers may spend all that is under them, and a gateway that answers a flood would have spent the alerts' share too.

**Test.** `an_alert_crosses_a_modem_whose_duty_emergencies_have_spent`, in the fault tests' `alerts.rs`.

**Cost.** All other traffic, emergencies included, loses that much: about 1.5% of the allowance at a duty of 10%, and 8% at 1%. It holds one or two alerts of 360 characters, and further ones in that window still wait. An allowance of under twelve frames keeps nothing back.

**A mistake.** At first a channel whose frames are too small for alerts kept the reserve too. That made the saved trial 3033701, whose duty is always spent, settle after more than a day.
