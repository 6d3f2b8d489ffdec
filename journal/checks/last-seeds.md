# Fresh fault seeds on the code of 0.6.0

A model traced the failures among 10,000 fresh seeds. 9,900 were played to their end. The batches of 50 from 914300 and 914600 were stopped unfinished, with no failure so far.
4,850 ran at ffd3d5e1, and the rest at 56e5ddfb, nine small fixes before it. Those from 900000 have the default kinds of fault, and those from 910000 have borders and takers too.

"Earlier" says whether the build from before the last day's fixes fails the saved trial too. Version 0.5.0 passes the five late expiries that it was given, which shows little: its checker excuses a restored sender whose clock was ever put back.

| seed | what failed | cause | how sure | earlier |
| --- | --- | --- | --- | --- |
| 910772 | A text was never shown | [Known](../bugs/county_gone_with_all_heirs.md): a county is destroyed with its refuge, gateway-2, and its one border heir, radio-1 | Sure. Five steps reproduce it, and it passes if either heir stands | Fails, as does 0.5.0 |
| 913551 | A text was never shown | [New](../bugs/hung_neighbour_strands_evacuees_mail.md): a disk hangs beside a county that is destroyed | Sure of the trigger, from seven steps. The cause was not found | Fails. Version 0.5.0 passes |
| 913223 | A text was never shown | **Not traced.** It resembles 913551: the reader's home is destroyed, she is abroad, and a disk has hung beside her county. It passes without that hang | A guess | With true clocks, neither that build nor 0.5.0 has delivered it by 20,000 s. Neither was played to the end |
| 913160 | A gap was hidden with no check-in to account for it | **[Not traced](../bugs/gap_hidden_after_put_back.md).** It follows a fork, after its sender was put back unnoticed | A guess. The checker may be wrong | Fails. Version 0.5.0 passes |
| 911922 | A text was refused for a reason that doesn't apply | **Not traced.** A plain `harbor sim`, without most of the trial's settings, delivers the text. With them, even the first 140 s did not finish in 6 s, so something may spin. That slowness needs no wrong device clock | Unknown | Not known |
| 900261 | An expiry was labelled 90 s late | [Known](../bugs/restore_and_two_clocks_delay_expiry.md), as 700675: a restored app's clock was 90 s slow at the send, and its gateway's disk hangs | Sure. It passes without the restore, or with a true clock | Fails |
| 901361 | An expiry was reported 163 s late | Known, as 700675: the app was put back by 162 s, has no gateway, and was four days slow at the send | Sure, by the same two checks | Fails |
| 911003 | An expiry was reported 109 s late | Known, as 800728: the app was put back by 104 s, has no gateway, and its clock goes back an hour | Sure, by the same two checks | Fails |
| 912445 | An expiry was reported 903 s late | Known, as 700675 and 800728: the app was put back by 903 s, with a clock that was slow and then put back. It has no gateway until 32 s before the expiry | Fairly sure, by the same two checks. It was not shrunk | Fails |
| 903292 | An expiry was labelled 90 s late | Known, as 800728: a restored app has no gateway, and its clock goes back 90 s | Likely, from its timeline and the size of the delay alone | Fails |
| 903836 | An expiry was reported 277 s late | Known, as 800728: the app was put back by 268 s, has a gateway for only 4 s after that, and its clock goes back an hour | Likely, from the same evidence alone | Fails |

Seeds 911922 and 913223 have no test, as each took minutes to play and neither was shrunk. Both are saved whole in `crates/lab/faults/tests/late`, for `harbor faults --replay`.

`--shrink` misleads on 910772. It keeps only the death of radio-1, which cuts the reader off for good, so that no build could pass. The five steps were written from the full trial instead.
