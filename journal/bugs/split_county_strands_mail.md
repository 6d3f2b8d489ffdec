# Four more ways through a split county were not taken

**Found by** the fault simulator's kind `splits`, in about one seed in a hundred.

**How it showed.** A message was never shown, though a way was open for a day. Once shrunk, no trial needed more than one dead relay.

| seed | cause | fix |
| --- | --- | --- |
| 301114 | A spare was bound for a node at the other part's border, whose window the neighbour had missed. The neighbour took the cheaper guest of that county, which had just sent it | Mail that a county has turned back, for one of its guests, waits for that very guest |
| 301186, 301254 | Mail for a visitor went round to a node at the other part's border, and so no longer named her shelter. That node sent it back to her keeper | Nodes note the rolls that pass them (`border/sightings.rs`), and send a spare to the shelter that one names |
| 301137 | The target lay some districts in from its part's border. By the chart the first part was nearer, so the neighbour handed it back | Spares go to that part's border nodes unless they are in the target's own district |
| 301582, once shrunk | A resident came to a shelter in the other part while its border was down. Her home heard of that with the next refresh, after 30 minutes | A shelter tells such a home as soon as a way round opens |

**Tests.** The first four trials, in `stranded.rs` of `harbor-faults`, each of which failed without the fixes. For the last, `a_home_soon_hears_of_one_who_came_to_the_other_part_while_its_border_was_down`, whose story took 1,800 s in `harbor sim` without its fix.

**What was rejected.** A second target in a bundle's route would be exact. It needs a new form on links, on the air and on disk, and a roll that is not proved can safely earn a copy.

**Cost.** Up to three more spares for such mail, and up to 16,384 sightings in a node's memory.

**What is left.** Two of 300 fresh seeds still never showed a message: [301405](mail_waits_where_reader_was_seen.md) and [the whole of 301582](forgetful_home_ignores_other_part.md), each with a cause of its own.

The keeper never hears that a spare has been read. Its own copy goes on bouncing off the first part until it expires, and sends a further spare each time. Its terms double up to four hours, so that is some 30 crossings. It is also the only repeat of a spare that is lost, and ending it needs a new word from the shelter, so we left it. `known_issue_no_copy_goes_to_and_fro_once_a_visitor_beyond_a_split_has_her_mail` shows it.
