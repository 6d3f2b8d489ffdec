# A download of over ten minutes never ended where two gateways were cut off

**Found by** the tester `ledger`, a model.

**How it showed.** Ben's gateway and another in his reach were both cut off. A video needed 11 minutes on his Wi-Fi. Every 10.5 minutes his app looked at the other gateway, came back, and began again.

**Cause.** A gateway that was no better was forgotten after 10 minutes, or 30 during an upload. A download didn't count, and it does not outlast its link.

**Fix.** A download counts like an upload. Nor is one given up merely to go home.

**Tests.** `a_download_of_twenty_minutes_ends_where_two_gateways_are_cut_off` in `resident/engine/src/link/lines/tests.rs`. The tester's script takes over ten minutes, so it is not among the checks.

**Rejected.** Never looking during a transfer. The other gateway may have joined the region again, and a call for help must find that out.

**Cost.** During a download, that takes up to 30 minutes in place of 10. A transfer that needs over 30 minutes, as 8 MB does below 36 kbit/s, still starts again for as long as both gateways are cut off (`known_issue_a_download_of_forty_minutes_ends_where_two_gateways_are_cut_off`). The cure is a transfer that goes on from where it stopped, which the app's link lacks.
