//! A resident's side of postcards. The test plays the offices.

use harbor_engine::api::{Command, Content, Conversation, Fate, Item, Message, State, Trust};
use harbor_region::{Desk, NodeId};

use crate::county::{County, HILL, QUAY};
use crate::street::{ANA, BEN, CAI, EVE, street};

const MOM: &str = "mom@example.org";
/// Cai's office is the nearer.
const OFFICES: [(usize, usize); 2] = [(CAI, QUAY), (BEN, HILL)];

fn with_offices() -> County {
    let mut county = street();
    assert!(
        county
            .ask::<Conversation>(ANA, Command::OpenPostcards { who: MOM.into(), language: "en".into() })
            .is_err()
    );
    for (who, home) in OFFICES {
        let key = hex::FromHex::from_hex(county.key_of(who)).unwrap();
        county.plan.region.post_offices.push(Desk {
            name: format!("Office {who}"),
            key,
            home: NodeId::at(home),
        });
    }
    county.publish();
    county.run_s(10);
    county
        .ask::<Conversation>(
            ANA,
            Command::OpenPostcards { who: " Mom@Example.org".into(), language: "en".into() },
        )
        .unwrap();
    county
}

impl County {
    fn write_postcard(&mut self, words: &str) -> u64 {
        let sent = self.try_send(ANA, MOM, Content::Text(words.into())).unwrap();
        let Some(Item::Postcard { number, .. }) = sent.item else { panic!("it is no postcard") };
        number
    }

    fn as_office(&mut self, who: usize, item: Item, words: &str) {
        let card = self.card_of(ANA);
        self.send_item(who, &card, item, words);
        self.run_s(3);
    }

    fn marks(&mut self) -> Vec<(State, Option<Fate>)> {
        let mark = |it: Message| {
            if let Some(Item::Postcard { fate, .. }) = it.item { Some((it.state, fate)) } else { None }
        };
        self.lines_with(ANA, MOM).into_iter().filter_map(mark).collect()
    }

    fn thread_with_mom(&mut self) -> Vec<String> {
        self.lines_with(ANA, MOM).into_iter().filter_map(|it| it.text).collect()
    }
}

#[test]
fn an_answer_comes_once_into_its_conversation_and_only_from_an_office() {
    let mut county = with_offices();
    let number = county.write_postcard("We are dry");
    assert_eq!(
        (county.has_read(CAI), county.marks()),
        (vec!["We are dry".into()], vec![(State::Delivered, None)])
    );
    county.as_office(CAI, Item::PostFate { number, fate: Fate::Handed }, "");
    let answer = |number| Item::PostAnswer { from: MOM.into(), number, is_partial: false };
    [CAI, BEN].into_iter().for_each(|office| county.as_office(office, answer(1), "Thank God"));
    let all: Vec<Conversation> = county
        .ask(ANA, Command::Conversations { search: String::new(), skip: None, without_emergencies: false })
        .unwrap();
    assert_eq!(Vec::from_iter(all.iter().map(|it| (&*it.name, it.unread))), [(MOM, 1)]);

    county.as_office(EVE, answer(2), "Send money");
    county.as_office(EVE, Item::PostFate { number, fate: Fate::Returned }, "");
    county.order(ANA, Command::SetTrust { contact: MOM.into(), trust: Trust::Blocked });
    county.as_office(CAI, answer(3), "Blocked");
    county.run_s(300);
    assert_eq!(county.thread_with_mom(), ["We are dry", "Thank God"]);
    assert_eq!(
        (county.marks(), county.has_read(BEN)),
        (vec![(State::Delivered, Some(Fate::Handed))], vec![])
    );
    assert!(county.try_send(ANA, MOM, Content::Emergency("Help".into())).is_err());
}

#[test]
fn the_next_office_gets_what_one_leaves_unanswered_or_cannot_send() {
    let mut county = with_offices();
    county.stop(CAI);
    let number = county.write_postcard("one");
    county.run_s(90);
    county.as_office(BEN, Item::PostFate { number, fate: Fate::Handed }, "");
    let number = county.write_postcard("two");
    assert_eq!(county.has_read(BEN), ["one", "two"]);

    county.start(CAI);
    county.as_office(BEN, Item::PostFate { number, fate: Fate::NoWay }, "");
    county.run_s(5);
    assert_eq!(county.has_read(CAI), ["one", "two"]);
    county.as_office(CAI, Item::PostFate { number, fate: Fate::OverQuota }, "");
    assert_eq!(
        county.marks(),
        [(State::Delivered, Some(Fate::Handed)), (State::Refused, Some(Fate::OverQuota))]
    );

    let message = county.lines_with(ANA, MOM)[1].id;
    county.ask::<Message>(ANA, Command::SendAgain { message }).unwrap();
    county.run_s(2);
    assert_eq!(county.has_read(BEN), ["one", "two", "two"]);
    assert_eq!(county.thread_with_mom(), ["one", "two", "two"]);
}

#[test]
fn an_office_is_reminded_ever_less_often_and_gets_again_what_it_has_forgotten() {
    let mut county = with_offices();
    county.plan.region.post_offices.truncate(1);
    county.publish();
    county.run_s(10);
    let [gone, waiting] = ["one", "two"].map(|words| county.write_postcard(words));
    county.run_s(2);
    county.as_office(CAI, Item::PostFate { number: gone, fate: Fate::Handed }, "");
    county.run_s(1000);
    let items = |county: &mut County| {
        let ana = county.key_of(ANA);
        Vec::from_iter(county.lines_with(CAI, &ana).into_iter().filter_map(|it| it.item))
    };
    let reminders = items(&mut county).split_off(3);
    assert!((3..=5).contains(&reminders.len()), "{reminders:?}");
    let Some(Item::OpenPostcards { postcards, .. }) = reminders.last() else { panic!("it is no reminder") };
    let mut told = Vec::from_iter(postcards.iter().map(|it| (it.is_handed, &*it.to, it.number)));
    told.sort_unstable();
    assert_eq!(told, [(false, MOM, waiting), (true, MOM, gone)]);

    county.as_office(CAI, Item::PostFate { number: waiting, fate: Fate::Forgotten }, "");
    county.run_s(5);
    let again = items(&mut county).split_off(3 + reminders.len());
    let is_dated =
        |it: &&Item| matches!(it, Item::Postcard { number, age_s: 1000.., .. } if *number == waiting);
    assert_eq!(again.iter().filter(is_dated).count(), 1, "{again:?}");
    assert_eq!(county.marks(), [(State::Delivered, Some(Fate::Handed)), (State::Delivered, None)]);
    let all: Vec<Conversation> = county
        .ask(ANA, Command::Conversations { search: String::new(), skip: None, without_emergencies: false })
        .unwrap();
    assert_eq!(Vec::from_iter(all.iter().map(|it| &*it.name)), [MOM]);
}
