# The formats, the parsers and the install of 0.7.0

A model that had written none of the manual made these checks, on one machine whose load was often 100 to 400 on 32 cores.

## Formats

Each version in [formats.md](../../docs/internals/formats.md) that has a constant agrees with that constant.

| changed since 0.6.0 | version | sample |
| --- | --- | --- |
| The plan | 6 | `version-6.plan`, beside those of 1 to 5 |
| Alerts, notices, records of duty, releases and switches | 4, 1, 2, 1 and 1 | One file each, in their crates' tests |
| The app's database, and the client's records in it | 10 and 6 | `v10-*.db`, beside those of 1 to 9 |
| A post office's database, the register's rows and a bell | 1, or a new type of record | `county_of_0_7_carries_on` |
| The node's records `13`, `1c`, `1d` and `1e` | New types | `a_record_of_version_1_is_read`, in each one's file |
| The sealed envelope | 6 | `version_6.bin`, with a first text, three more and their train |
| A passkey's handle and large blob | 1 | One of each kind, in the engine's `tests/people/passkey.rs` |
| IP links, radio frames, the app's link and health reports | 7, 7, 6 and 6 to 8 | None, as no disk keeps them |

- The database's test still named version 9 as the latest, so version 10 had no samples there, and writing them would have replaced those of 0.6.0. It has them now. They passed ten times, and with the clock shifted by five amounts from −2 to +400 days.
- The county's sample was written again with the release's build, and passed ten times of ten.
- A bundle's record gained two fields in bits that were zero, with no new type. 0.6.0's records read as they did.
- This check first found no sample that was meant for the node's records `13`, `1c`, `1d` and `1e`, a passkey's handle or an envelope of version 6. It was wrong about passkeys, and the others have one now.
- The four records' samples were typed from their layouts. Today's encoders give the same bytes for the stops and for the bundle inside `13` and `1e`. The samples of `1c` are only read.

## Fuzzing

Each target ran for 90 s on one core, with debug assertions and no sanitizer, on code from before the last hour's fixes. The first four are new.

| target | runs | target | runs | target | runs |
| --- | --- | --- | --- | --- | --- |
| `plan`, after its fix, on two cores | 11,559 | `release` | 59,786 | `app_packet` | 58,916 |
| `notices` | 249,097 | `post` | 576,903 | `signed` | 991,176 |
| `safe_list` | 36,655 | `bell` | 13,067,195 | `region` | 842,563 |
| `road_map` | 1,439,131 | `vedirect` | 775,077 | `sites` | 52,845 |
| `register` | 639,877 | `air` | 46,276 | `delivery` | 106,624 |
| `truck`, in 240 s | 8,780 | `link` | 37,894 | `bulletins` | 113,446 |
| `exchange` | 48,055 | `app_link` | 41,084 | `overview` | 9,873,434 |

One crashed. The old target of plans could never get past a signature, but anyone can sign a plan and send it as a neighbour's. A channel with a rate of zero divided by zero in the sketch that `harbor region treaty` makes. Such a plan is now refused as it is opened.

`plan` and `truck` had few runs. No target reaches the sealed contents of the register's rows, the news between post offices, a passkey's blob or the service worker's reading of a release.

## Files that people type

Each sample was saved again in many ways, as editors and spreadsheets do.

| file | variants | found |
| --- | --- | --- |
| A region file with the new keys | 30 | Each was read alike, or refused with its line or cause |
| The sheet of sites | 67 | The same, but for three whose content was changed on purpose |
| A volunteer's list | 46 | With a carriage return alone at each line's end, a row that was left out was said to be on line 1. Mended. A list with only headings posts nothing, and says nothing |
| A post office's settings | 30 | `country = "us"` and a no-break space were refused. Mended. This shows only whether a file is accepted, as no command prints the settings |

## Installing

| command | result |
| --- | --- |
| `scripts/check-install.sh`, on the release's code | The demo ran from the x86-64 archive of 41 MB, and after `cargo install --git` of a local clone. Each time all 294 messages arrived, and every promise held |
| The README's `harbor scenario`, `sim` and `check` of `storm`, with the release's build | Every promise held. They took 16 minutes on four busy cores |
| Steps 1 to 8 of the operator's guide, with `harbor sim` for the drill, on the day's first build | Every command worked. The last `watch --once` exits with 1, as its border is down |

Two fixes to the register and to lists of emergencies came after that code. The README's `cargo install --path` and `scripts/test.sh` were not run here, and no ARM archive was built.
