# Mail for a wiped home with only a radio waited for hours if its hellos were missed

**Found by** a tester, which is a model, on real processes.

**How it showed.** A home lost both of its folders, and started during a fade of 20 s, or while its mail's origin was off too. The texts that had waited there came again only with a probe two hours later, or after the first probe's receipt.

**Cause.** [An earlier fix](text_lost_twice.md) counts on the wiped node's next news. But that node has lost its record of duty too, and for an hour sends next to nothing but emergencies. The simulator has no such record.

**Fix.** A modem in that state says hello again after 90 and 450 s. The second is meant to follow the first probe of an origin that has restarted, which only then knows that it has given that node mail.

**Tests.** The script, and `only_a_modem_that_has_lost_its_record_says_hello_again` in `harbor-radio`.

**Cost.** Two short frames. A hello names no run, so an origin that heard an earlier one may repair its mail for that home again, within the share that repairs have.

**An origin that was off too** had forgotten that it gave that home mail, so it ignored the second hello and sent one probe. It now learns that from its own unanswered messages, when it first reviews them (`Router::handle_earlier_mail`). `wiped_home_waits_after_origins_restart` tests it.

**What is left.** A fade of over 450 s still leaves the start unknown until the node has duty for news, an hour after it.
