//! Who may post what, and which notices hold.
#![allow(clippy::unwrap_used, reason = "the helpers are test code too")]

use ed25519_dalek::SigningKey;
use harbor_bundle::ResidentKey;
use harbor_notice::{Board, Kind, MOST_EACH, Notice, NoticeError, Signed, Signers};
use harbor_region::{Alerter, NodeId, NoticePoster, Region};

const COUNTY: u8 = 1;
const MANAGER: u8 = 2;

fn key(number: u8) -> SigningKey {
    SigningKey::from_bytes(&[number; 32])
}

fn region() -> Region {
    let node = |(name, x_km)| {
        format!("[[node]]\nname = '{name}'\nkind = 'gateway'\nstorage_mib = 16\nx_km = {x_km}\n")
    };
    let [county, manager] = [COUNTY, MANAGER].map(|it| ResidentKey::of(&key(it)).0);
    Region {
        alerters: vec![Alerter { name: "County".into(), key: county }],
        notice_posters: vec![NoticePoster {
            name: "Maria".into(),
            key: manager,
            place: "High School".into(),
        }],
        ..Region::parse(&[("quay", 0), ("hill", 9)].map(node).concat()).unwrap()
    }
}

fn notice(posted_s: u32, place: &str, text: &str) -> Notice {
    let (place, hours, text) = (place.into(), "8 to 18".into(), text.into());
    Notice { posted_s, lead_s: 0, lifetime_s: 600, kind: Kind::Water, place, near: Some(1), hours, text }
}

fn sign(signer: u8, notice: Notice) -> Result<Signed, NoticeError> {
    Signed::new(&key(signer), &notice, &Signers::of(&region()))
}

fn board<'a>(notices: impl IntoIterator<Item = &'a Signed>) -> Board {
    let mut board = Board::default();
    board.set_signers(Signers::of(&region()));
    notices.into_iter().for_each(|it| _ = board.insert(it.clone()));
    board
}

fn texts(board: &Board, here: u16, now_s: u32) -> Vec<String> {
    board.entries(&region(), NodeId::numbered(here), now_s).into_iter().map(|it| it.text).collect()
}

#[test]
fn a_poster_signs_only_for_her_own_place_and_nothing_altered_opens() {
    assert_eq!(sign(MANAGER, notice(9, "Town Hall", "")), Err(NoticeError::Signature));
    assert_eq!(sign(3, notice(9, "High School", "")), Err(NoticeError::Signature));
    assert_eq!(sign(COUNTY, notice(9, " ", "")), Err(NoticeError::NoPlace));
    assert_eq!(sign(COUNTY, notice(9, "Mill", &"a".repeat(241))), Err(NoticeError::TooLarge));
    let signed = sign(MANAGER, notice(9, "high  school", "Bring a jug")).unwrap();
    for place in 0..signed.bytes().len() {
        let mut altered = signed.bytes().to_vec();
        altered[place] ^= 1;
        for bytes in [altered.into(), signed.bytes().slice(..place)] {
            assert!(Signed::open(bytes, &Signers::of(&region())).is_err());
        }
    }
}

#[test]
fn the_latest_for_a_kind_and_a_place_holds_whoever_signed_it_until_it_expires_or_its_signer_goes() {
    let first = sign(COUNTY, notice(1000, "High School", "Bottles")).unwrap();
    let second = sign(MANAGER, notice(1100, "HIGH SCHOOL", "A tanker")).unwrap();
    let food =
        sign(MANAGER, Notice { kind: Kind::Food, near: Some(0), ..notice(900, "High School", "Soup") })
            .unwrap();
    let mut all = board([&second, &food, &first]);
    assert_eq!([texts(&all, 0, 1200), texts(&all, 1, 1200)], [["Soup", "A tanker"], ["A tanker", "Soup"]]);
    assert_eq!(texts(&all, 0, 1500), ["A tanker"]);

    let down =
        sign(COUNTY, Notice { lead_s: 101, lifetime_s: 0, ..notice(1000, "High School", "") }).unwrap();
    assert_eq!(texts(&board([&down, &second, &first]), 0, 0), [""; 0]);

    assert_eq!(all.set_signers(Signers::of(&Region { notice_posters: Vec::new(), ..region() })).len(), 2);
    assert_eq!(texts(&all, 0, 1200), ["Bottles"]);
}

#[test]
fn any_order_leaves_the_same_notices_and_refuses_every_replay() {
    let sign =
        |number: u32| sign(COUNTY, notice(1000 + number, &(number * 7 % 281).to_string(), "")).unwrap();
    let all = Vec::from_iter((0..331).map(sign));
    let kept = |stride: usize| {
        let mut board = board((0..all.len()).map(|place| &all[place * stride % all.len()]));
        assert!(all.iter().all(|it| board.insert(it.clone()).is_err()));
        Vec::from_iter(board.iter().map(|it| it.id))
    };
    assert_eq!(kept(1).len(), MOST_EACH);
    assert!([5, 53, 330].into_iter().all(|stride| kept(stride) == kept(1)));
}

/// The sample never changes once it is released.
#[test]
fn a_notice_of_the_first_version_opens() {
    let opened = Signed::open(include_bytes!("version-1.notice")[..].into(), &Signers::of(&region()));
    assert_eq!(opened.unwrap().notice, notice(1000, "High School", "Bring a jug"));
}
