//! The notice board, on whole devices and real nodes.

use harbor_engine::api::{Notice, NoticeDraft, NoticeKind};
use harbor_region::NoticePoster;

use super::*;

impl Coast {
    fn post(&mut self, who: usize, place: &str, text: &str, lifetime_s: u32) {
        let (kind, place, text) = (NoticeKind::Water, place.into(), text.into());
        let draft = NoticeDraft { kind, place, near: None, hours: "All day".into(), text, lifetime_s };
        self.ask::<()>(who, "", Command::PostNotice { draft });
        self.run_s(1);
    }

    fn notices(&mut self, who: usize, network: &str) -> Vec<String> {
        let all: Vec<Notice> = self.ask(who, network, Command::Notices);
        all.into_iter().map(|it| format!("{}: {} ({})", it.place, it.text, it.from)).collect()
    }

    fn make_poster(&mut self, who: usize) {
        let key = hex::FromHex::from_hex(self.status(who).me.unwrap().key).unwrap();
        let poster = NoticePoster { name: "Ana".into(), key, place: "School".into() };
        self.sign(BAY, |plan| plan.region.notice_posters.push(poster));
        self.run_s(2);
    }
}

#[test]
fn a_managers_notice_replaces_the_countys_is_silent_and_can_be_taken_down() {
    let (mut coast, ana) = Coast::new();
    coast.go(ana, Some(BAY));
    coast.post(BAY, "school", "Bottles", 3600);
    assert_eq!(coast.notices(ana, ""), ["school: Bottles (Office)"]);
    assert_eq!(coast.status(ana).notices.places, None);

    coast.make_poster(ana);
    coast.post(ana, "", "A tanker", 3600);
    assert_eq!(coast.notices(BAY, ""), ["School: A tanker (Ana)"]);
    let status = coast.status(ana);
    assert!(status.alerts.is_empty() && !status.me.unwrap().is_alerter);
    assert_eq!((status.notices.count, status.notices.waiting), (1, 0));
    coast.post(BAY, "School", "", 0);
    assert_eq!((coast.notices(ana, ""), coast.status(ana).notices.count), (vec![], 0));
}

#[test]
fn a_notice_waits_for_a_gateway_through_a_restart_and_is_read_with_none_until_it_expires() {
    let (mut coast, ana) = Coast::new();
    coast.go(ana, Some(BAY));
    coast.make_poster(ana);
    coast.post(BAY, "Quay", "Bottles", 120);
    coast.go(ana, None);
    coast.post(ana, "School", "A tanker", 3600);
    coast.restart(ana);
    assert_eq!((coast.notices(ana, "").len(), coast.status(ana).notices.waiting), (2, 1));
    coast.reboot(BAY);
    coast.go(ana, Some(BAY));
    coast.run_s(180);
    assert_eq!(coast.notices(BAY, ""), ["School: A tanker (Ana)"]);
    assert_eq!((coast.status(ana).notices.count, coast.status(ana).notices.waiting), (1, 0));
}

#[test]
fn an_evacuee_has_her_hosts_notices() {
    let (mut coast, ana) = Coast::new();
    coast.post(HILL, "Depot", "Bottles", 3600);
    coast.go(ana, Some(HILL));
    assert_eq!(coast.notices(ana, &coast.network(HILL)), ["Depot: Bottles (Office)"]);
}
