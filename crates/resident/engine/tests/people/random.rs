//! Seeded stories with hostile names, altered cards, erasures and restores.

use harbor_engine::api::{Command, Content, Item, Message, Relative};

use crate::county::{County, HALL, seeds};
use crate::street::{ANA, BEN, CAI, EVE, NEED, NO_NEED, SAFE, street};

pub fn dice(seed: u64) -> impl FnMut(usize) -> usize {
    let mut state = seed;
    move |sides| {
        state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1_442_695_040_888_963_407);
        (state >> 33) as usize % sides
    }
}

#[test]
fn no_name_or_card_of_eves_turns_anas_words_aside() {
    for seed in seeds(&[]) {
        let (mut street, mut roll, mut sent) = (street(), dice(seed), Vec::new());
        street.know(ANA, &[BEN, CAI, EVE]);
        let group = street.make_group(ANA, "family", &["Ben", "Cai", "Eve"]);
        street.edit_group(ANA, &group, None, [&[], &["Eve"]]);
        let (ana, ben) = (street.card_of(ANA), street.key_of(BEN));
        let names = [&*group, &ben, "Ben", "family"];
        for step in 0..30 {
            let (name, card) = (names[roll(4)], street.altered_card(BEN, roll(3), roll(2) == 0));
            match roll(8) {
                0 | 1 => {
                    let hers = street.make_group(EVE, name, &[&ana, &card]);
                    street.edit_group(ANA, &hers, None, [&["Cai"], &[]]);
                }
                2 | 3 => _ = street.add_card(ANA, card),
                4 => {
                    let backup = street.back_up(ANA);
                    street.restore(ANA, backup);
                    street.go(ANA, HALL);
                    street.run_s(30);
                }
                _ => match street.try_send(ANA, name, Content::Text(step.to_string())) {
                    Ok(_) => sent.push(step.to_string()),
                    Err(problem) => assert_eq!(name, "family", "{problem}"),
                },
            }
        }
        street.run_s(30);
        assert_eq!((street.has_read(BEN), street.has_read(EVE)), (sent, Vec::new()));
        let ben = street.look_at(ANA, "Ben");
        assert_eq!((&*ben.home, ben.is_walk_up), ("hill", false));
    }
}

/// All that Family says, but for the words.
fn state_of_ben(street: &mut County) -> impl PartialEq + std::fmt::Debug + use<> {
    let it = street.relative(ANA, "Ben");
    let gist = |it: Message| (it.id, it.item, it.written_at_ms, it.is_emergency);
    let needs = [it.needs, it.our_needs].map(|all| Vec::from_iter(all.into_iter().map(gist)));
    let latest = [it.heard, it.check_in, it.emergency, it.asked, it.our_check_in].map(|it| it.map(gist));
    (needs, latest, [it.is_safe, it.is_from_backup, it.is_asking, it.is_silent])
}

#[test]
fn only_what_ben_sends_changes_how_he_is() {
    for seed in seeds(&[]) {
        let (mut street, mut roll) = (street(), dice(seed));
        street.know(ANA, &[BEN]);
        street.know(BEN, &[ANA]);
        street.order(ANA, Command::SetFamily { contact: "Ben".into(), is_family: true });
        let group = street.make_group(ANA, "family", &["Ben"]);
        let (mut needs, mut is_safe, mut is_in_danger, mut is_old, mut erased) =
            (0, false, false, false, Vec::new());
        let (mut standing, mut to_repeat) = (Vec::<String>::new(), Vec::new());
        for step in 0..60 {
            let (words, item) =
                (format!("word {step}."), [SAFE, NEED, NO_NEED, Item::Ask, Item::NeedEnded][roll(5)].clone());
            match roll(10) {
                0..3 => {
                    if [NO_NEED, Item::NeedEnded].contains(&item) {
                        (needs, standing, to_repeat) = (0, Vec::new(), Vec::new());
                    } else if item != Item::Ask {
                        erased.retain(|words| !to_repeat.contains(words));
                        to_repeat.clear();
                        needs += usize::from(item == NEED);
                        standing.extend((item == NEED).then(|| words.clone()));
                    }
                    is_safe = [SAFE, NO_NEED].contains(&item);
                    (is_in_danger, is_old) = (is_in_danger && !is_safe, is_old && !is_safe && item != NEED);
                    street.send_item(BEN, "Ana", item, &words);
                }
                3 => {
                    let to = ["Ana", &group][roll(2)];
                    let is_emergency = to == "Ana" && roll(2) == 0;
                    (is_safe, is_in_danger) = (false, is_in_danger || is_emergency);
                    street
                        .try_send(
                            BEN,
                            to,
                            if is_emergency { Content::Emergency(words) } else { Content::Text(words) },
                        )
                        .unwrap();
                }
                4 | 5 => _ = street.send_item(ANA, "Ben", item, &words),
                6 => {
                    let backup = street.back_up(ANA);
                    street.restore(ANA, backup);
                    street.start(ANA);
                    street.run_s(30);
                    (is_safe, is_old, to_repeat) = (false, true, standing.clone());
                }
                way => {
                    let (before, contact) = (state_of_ben(&mut street), ["Ben", &group][roll(2)]);
                    let mut lines = street.lines_with(ANA, contact);
                    let kept =
                        Vec::from_iter(lines.extract_if(.., |it| it.is_open || way != 7 && roll(2) != 0));
                    match way {
                        7 => street.order(ANA, Command::Clear { contact: contact.into(), revision: None }),
                        _ => lines.iter().for_each(|it| street.order(ANA, Command::Erase { message: it.id })),
                    }
                    // A need that was repeated after a restore has its words in two lines.
                    lines.retain(|it| kept.iter().all(|other| other.text != it.text));
                    erased.extend(lines.into_iter().filter_map(|it| it.text));
                    assert_eq!(state_of_ben(&mut street), before);
                    street.order(
                        ANA,
                        Command::MarkRead { contact: contact.into(), revision: i64::MAX, in_sight: None },
                    );
                }
            }
            let ben: Relative = street.relative(ANA, "Ben");
            let shown = (ben.needs.len(), ben.is_safe, ben.emergency.is_some(), ben.is_from_backup);
            assert_eq!(shown, (needs, is_safe, is_in_danger, is_old), "step {step}");
            assert!(
                erased.iter().all(|words| !format!("{ben:?}").contains(words)),
                "step {step}, {erased:?}: {ben:?}"
            );
        }
    }
}
