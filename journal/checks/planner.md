# Checking the planner's retuning, `eu866` and large regions' folders

A model that wrote none of this used it as an operator would, from the manual.

## What it found

| find | how it showed | now |
| --- | --- | --- |
| Nodes took up a split after 15 s, where a new tuning waits 5 minutes. A house's neighbours could have left its frequency before it had the plan | In the logs of nine real nodes. No house was stranded there | All members of a split channel wait 5 minutes |
| A split raised moved modems to the band's most power, and wrote 3 dBi for sites that stated no antenna. A site that kept its power low for a strong antenna would have passed the limit, and still been valid | 10 dBm became 22 | A split raises no power and makes up no antenna |
| In `eu866`, a long or odd `duty_window_s` was capped at an access point's 10% | `validate` passed 2.5% of four hours, which allows 360 s in one, where 90 are lawful | The node's allowance keeps to 2.5% of any hour |
| Copying over one hard-linked plan changes nearly every node's. One folder can't be unpacked alone from a plain `tar` of several | On 2,000 nodes. Another node refused the damaged plan | Not changed. The operator's own copy is a separate file. The manual tells of both |

Members that a split moves have no trial of their new frequency, so they don't go back if it is dead. A fallback would give two channels one name, and was not built.
The `sparse` county's plan now fails the test, with an emergency p99 of 6.8 s where the manual had 4.7. It says so. The cause was not traced.

## What held

- `eu866` refuses a site with no declaration, an access point without adaptive power, 250 kHz, a frequency between the four, and too much power for an antenna.
- 40 retunings of a small region with random antennas, permits and powers all passed `validate`, as did the grid's two. So did the manual's six counties, but for the sites of `split` that nothing reaches. That is the product's own reading of the law.
- The planner's split of a region that 0.4.0 had imported and keyed was copied into its loopback form, signed with `--renumber` and published to nine real nodes. All 21 texts before, during and after the change were delivered, both before and after the fix. The mock air kept both parts on one medium, so no real change of frequency was tried.
- `keys` and `sign` were each killed midway on 2,000 nodes. Running them again gave every folder the same plan. The 60 temporary files that the kills left are never deleted.
- For two sites at 1% duty, the plan warned of a floor of 3 hours, and the simulator gave over 12. The floor is true there, but loose.
- A script from 0.4.0 that plans a failing built network and then signs it may now be refused for want of `--renumber`. The changelog gives the step. The guide and the row of `--radio-km` did not, and now do.
- No earlier test in the planner's `design.rs` or `growth.rs` was eased.

## The grid

A whole `harbor plan` of the grid was too slow for the busy machine. So a throwaway patch wrote out the two retunings that this command puts forward, and the one with 90 channels was played. The planner's own choice between the two was not run.

    harbor plan grid/region.toml --band us915 --retune --budget 0
    harbor sim retuned --out out --until-s 1000

The story is the reference generator's `storm-long` with the fresh seed 7011, and the figures are its judge's, in seconds. The design was made before the fix of the power, but all of its channels have 22 dBm, as they had before the split.

| the burst, by radio | count | p50 | p99 | slowest |
| --- | --- | --- | --- | --- |
| Emergencies | 765 | 0.18 | 0.74 | 1.6 |
| First texts | 29,463 | 153 | 290 | 402 |
| All texts | 111,388 | 166 | **395** | 471 |
| Photos | 1,077 | 480 | Not by the end | |

The target was 600 s. Eleven messages were refused, and none was an emergency. The simulator has no interference between channels.

## The manual's table

Six rows were measured again. The row for `european` with `--wifi-km 5` did not end in time, and the times for 270 sites and for `shore` were not tried, so those were cut.
