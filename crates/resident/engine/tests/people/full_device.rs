//! Seeded stories in which nothing that Ana's app owes a group or a relative keeps her full device from calling.

use harbor_engine::api::{Base64, Command, Content, Conversation, Item, Label, Message, Room, Stage};
use harbor_engine::{Database, Reserve};

use crate::county::{County, HALL, seeds};
use crate::random::dice;
use crate::street::{ANA, BEN, CAI, EVE, NEED, NO_NEED, SAFE, street};

/// The reserve is far smaller than a real device's, so that a short story could use it up.
const PIECES: u32 = 16;
const PIECE_BYTES: u32 = 4 << 10;

/// Pages of a database that can't grow, as on a prepared phone.
struct Spare(Database);

impl Reserve for Spare {
    fn top_up(&mut self) -> bool {
        false
    }

    fn left(&self) -> f32 {
        let pieces: u32 = self.0.query_row("SELECT count(*) FROM spare", [], |row| row.get(0)).unwrap();
        pieces as f32 / PIECES as f32
    }

    fn spend(&mut self) -> bool {
        self.0.execute("DELETE FROM spare WHERE rowid = (SELECT max(rowid) FROM spare)", []) == Ok(1)
    }
}

fn fill(street: &mut County) {
    street.stop(ANA);
    let pieces = format!("INSERT INTO spare VALUES (zeroblob({PIECE_BYTES}));").repeat(PIECES as usize);
    street.run_sql(ANA, &format!("CREATE TABLE spare (bytes BLOB); {pieces}"));
    street.apps[ANA].reserve = Box::new(|database, name| {
        database.pragma_update(None, "max_page_count", 1).unwrap();
        Box::new(Spare(Database::open(name).unwrap()))
    });
    street.start(ANA);
}

/// A write that fails ends the link, and a device then dials again.
fn redial(street: &mut County) {
    if street.engine(ANA).status().gateway.is_none() {
        street.start(ANA);
    }
    street.run_s(1);
}

fn list(street: &mut County, who: usize, group: &str) -> (String, Vec<String>) {
    let Conversation { name, group, .. } = street.look_at(who, group);
    let mut keys = Vec::from_iter(group.unwrap().members.into_iter().map(|it| it.key));
    keys.sort();
    (name, keys)
}

#[test]
fn a_full_device_can_call_whatever_it_owes_and_catches_up_once_it_has_room() {
    for seed in seeds(&[]) {
        let (mut street, mut roll) = (street(), dice(seed));
        let maria = street.settle("Maria", HALL);
        street.list(maria);
        street.publish();
        street.start(maria);
        street.know(ANA, &[BEN, CAI, EVE]);
        [BEN, CAI].into_iter().for_each(|who| street.know(who, &[ANA, EVE]));
        let mut groups =
            Vec::from_iter((0..3).map(|it| street.make_group(ANA, &format!("g{it}"), &["Ben", "Cai"])));
        street.leave(ANA);
        let own = [SAFE, NEED, NO_NEED].map(|item| street.send_item(ANA, "Eve", item, "").id);
        street.say(ANA, &groups[0], "Who has a pump?");
        street.stop(EVE);
        fill(&mut street);
        let mut texts = Vec::new();
        while street.engine(ANA).status().room != Room::OnlyEmergencies {
            texts.push(format!("{} ", texts.len()).repeat(200 + roll(800)));
            street.say(BEN, "Ana", texts.last().unwrap());
        }
        for step in 0..30 {
            let (group, words) = (groups[roll(groups.len())].clone(), format!("word {step}"));
            redial(&mut street);
            match roll(9) {
                0 => groups.push(street.make_group(BEN, &words, &["Ana", "Eve"])),
                1 => street.edit_group(BEN, &group, Some(&words), [&["Eve"], &[]]),
                2 => {
                    street.say(BEN, &group, &words);
                    texts.push(words);
                }
                3 => {
                    street.send_item(BEN, "Ana", [NEED, Item::Ask][roll(2)].clone(), &words);
                    texts.push(words);
                }
                4 => {
                    let backup = street.back_up(CAI);
                    street.restore(CAI, backup);
                    street.start(CAI);
                }
                5 => {
                    street.stop(ANA);
                    street.go(ANA, roll(3));
                }
                6 => _ = street.ask::<Message>(ANA, Command::Cancel { message: own[roll(3)] }),
                7 => _ = street.try_send(ANA, "Ben", Content::Item { item: SAFE, words }),
                _ => street.run_s(130),
            }
        }
        street.call(ANA, "The roof is off");
        (0..5).for_each(|_| redial(&mut street));
        assert!(street.shown(maria, "The roof is off").is_some());
        assert_eq!(street.stage(ANA, "The roof is off"), Some(Stage::Shown));

        street.stop(ANA);
        street.apps[ANA].reserve = Box::new(|_, _| Box::new(()));
        street.start(ANA);
        street.run_s(180);
        let read = street.has_read(ANA);
        assert!(texts.iter().all(|it| read.contains(it)) && read.len() == texts.len());
        for group in groups {
            assert_eq!(list(&mut street, ANA, &group), list(&mut street, BEN, &group));
        }
    }
}

#[test]
fn a_file_that_finds_no_room_is_fetched_again_only_for_the_sake_of_mail_behind_it() {
    let mut street = street();
    street.know(CAI, &[ANA]);
    fill(&mut street);
    let attachments_in = |street: &mut County, seconds| {
        let is_new = |_: &u32| {
            let was_closed = street.engine(ANA).status().gateway.is_none();
            redial(street);
            was_closed
        };
        (0..seconds).filter(is_new).count()
    };
    for (round, most) in [0, 2].into_iter().enumerate() {
        let bytes = Base64((0..20_000).flat_map(|_| Label::random().0.to_le_bytes()).collect());
        street.try_send(CAI, "Ana", Content::File { name: "video".into(), bytes }).unwrap();
        assert!(attachments_in(&mut street, 300) <= most);
        street.say(CAI, "Ana", "Did you get it?");
        attachments_in(&mut street, 35);
        assert_eq!(street.has_read(ANA).len(), round + 1);
    }
}
