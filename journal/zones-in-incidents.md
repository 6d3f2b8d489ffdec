# A cancellation's zones are a rule of its incident

## The problem

No plan says where a named zone lies, so a Cancel for one zone can't be applied to that zone alone. A guard in the alerter's app refused such a file. It had been mended twice, and a tester, which is a model, then found four more ways past it: [a colleague](bugs/cap_colleagues_cancel_for_place_ends_all.md), [the other order](bugs/cap_zone_cancel_first_bars_warning.md), [a county's code](bugs/cap_cancel_with_county_code_ends_all.md) and [a second language](bugs/cap_bilingual_cancel_for_place_ends_all.md). The guard stood beside the incident's rules, which took any such Cancel for all zones, and it refused only what it could prove to be partial.

## Options

| option | against |
| --- | --- |
| A further case in the guard for each find | Readers and colleagues would still lack the zones |
| A fixed set of 64 bits for a file's zones | By arithmetic, it misses one left-out zone of 20 about one time in four |
| The incident's rules compare digests, and a Cancel ends all unless its names are a part of the warning's | This was built first. It passed three of the five cases, and had nothing against the county's code or the second language |
| The same, but a Cancel ends a warning only if it has every code and name | A Cancel that only words the area otherwise needs `--everywhere` |

The last was chosen. A warning that stays, with an error that says what to do, is better than a false all-clear. The guard is gone. An exception for [several codes with new wording](bugs/cap_whole_cancel_reworded_refused.md) was tried, and undone.

## Cost

By its layout, a dossier grows by three bytes for each code and name, and by about four more. Its files may take 500 bytes instead of 400. That was not measured on the air. Two of a file's 21-bit digests can be alike, which with 24 zones hides a left-out one about one time in 90,000.

A Cancel for a part changes nothing, and so stays on the app that opened it. Two of them add up only on one app.
