# A neighbour's share, and ways round one

A model did this work. [docs/internals/counties.md](../docs/internals/counties.md) describes the result. The options that lost were ruled out by reasoning, and were not built.

| problem | chosen | ruled out |
| --- | --- | --- |
| A flood spent a modem's duty before our texts were written | Mail that is due in over 30 minutes leaves a quarter of its lane's duty | Sending it as bulk much sooner, which would put an honest storm's texts behind every receipt. A hard half of the duty, which idles the radios |
| A neighbour's large file held a hop for days | It gives way to other bulk, and the radio resumes it | Keeping it off the air, which makes a file expire that could have arrived |
| A file that was too large for the air abroad was admitted | A sketch names the nodes with no link and its fastest channel, which gives a lower bound on airtime | Counting fiber as cut when ours is, which refuses photos that could go by IP |
| One neighbour filled the part of a store that all share | A neighbour that holds little is exempt | Equal parts, which waste room while only one is busy |
| A county between dropped mail | Repairs carry each such county in turn as a dead end. Receipts then go both ways | Diverting receipts on a trail's word, which a neighbour could forge |
| Mail did not follow a resident into the other part of her county | Her proof goes round at the pace of a refresh, and her home sends spares | Sending the proof as news, which would slow a crowd's real news when its home has drowned |
| A revocation ended all passes | A pass from her home's own key. A crowd of 200 then takes 23.1 s of air, against 23.2 s with no revocation | A secret sealed to each node in each plan, which grows with the region |
| That pass was of no use once her home was gone, and a crowd of 300 waited over an hour | The home leaves its secret to its heirs over links | Asking first for the proofs of those whose mail waits, which tells a neighbour who has mail. A key shared with the first heir alone, which drowns with the home |
| An evacuee's notes didn't go round a county that dropped them | Every two hours her roll also leaves out one county between, by lot, and so does each repair that her keeper sends on | Having the keeper trust the way that her roll came by, which a neighbour could forge |
| Beyond a hop by radio, nobody knew which neighbour had brought a flood | The air carries that neighbour's row in the plan, for mail that is not urgent | Its code of 16 bits. Telling a flood by its deferral, which misses a slow one |

## What it costs

Each figure is one run with three counties, seed 501 and `sx1262`, and every promise held. The changes were not measured apart, and the later build has other work in it too.

| by radio, s | before | after |
| --- | --- | --- |
| `storm-long` on `mesh`, 250 nodes: texts' p50 and p99 | 4,656 and 11,627 | 4,738 and 11,396 |
| The same: emergencies' p99 | 67 | 73 |
| `storm` on `shore`, 250 nodes: texts' p50 and p90 | 257 and 664 | 257 and 655 |
| The same: emergencies' p99 | 3.9 | 4.1 |
| `evacuation` on `grid`, 750 nodes: `reach_normal_p99_s` | Not played | 414 |

`storm` ends before its radios drain, with 4,431 messages unshown before and 4,420 after. The other two showed all.

## What failed

I first let demoted emergencies ignore the limit on surplus. A flood of emergencies then held our text for 3,135 s.

Of 150 fault seeds from 47,000,001, with the default kinds and `borders`, 149 passed. In 47,000,080 a message was shown, and its sender never had the receipt. It failed without these changes too, and has [its own cause](bugs/county_gone_with_no_refuge.md).
