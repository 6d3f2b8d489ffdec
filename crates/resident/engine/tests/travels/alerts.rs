//! Changes to an alert follow whoever has it across a county line.

use harbor_region::Alerter;

use super::*;

impl Coast {
    fn update(&mut self, county: usize, thread: u32, words: &str) {
        let wordings = vec![Wording { language: "en".into(), text: words.into() }];
        let draft =
            AlertDraft { thread: Some(thread), wordings, lifetime_s: 86_400, ..AlertDraft::default() };
        self.ask::<Alert>(county, "", Command::IssueAlert { draft });
        self.run_s(3);
    }

    fn cancel(&mut self, county: usize, thread: u32) {
        self.ask::<Alert>(county, "", Command::CancelAlert { thread });
        self.run_s(3);
    }

    /// How many seconds old the word on her first alert is said to be.
    fn word_age_s(&self, who: usize) -> Option<u64> {
        self.status(who).alerts[0].checked_s.map(|at_s| self.unix_s() - u64::from(at_s))
    }

    fn alerts_of_visit(&self, who: usize) -> Vec<(AlertState, String)> {
        let alerts = self.status(who).visits.remove(0).status.alerts.into_iter();
        alerts.map(|mut it| (it.state, it.wordings.remove(0).text)).collect()
    }
}

/// Ana has Bay's alert at home, and then goes to Hill.
fn evacuated((mut coast, ana): (Coast, usize)) -> (Coast, usize, u32) {
    coast.go(ana, Some(BAY));
    let thread = coast.warn(BAY, "Go to the school").thread;
    assert_eq!(coast.word_age_s(ana), None);
    coast.go(ana, Some(HILL));
    (coast, ana, thread)
}

#[test]
fn an_evacuee_hears_that_her_countys_alert_is_changed_and_then_cancelled() {
    let (mut coast, ana, thread) = evacuated(Coast::joined());
    coast.update(BAY, thread, "Do NOT go there");
    assert_eq!(coast.warnings(ana), ["Do NOT go there"]);
    assert!(coast.status(ana).alerts[0].is_news && coast.word_age_s(ana) < Some(5));
    coast.cancel(BAY, thread);
    assert_eq!(coast.status(ana).alerts[0].state, AlertState::Cancelled);
    coast.warn(BAY, "Stay away");
    coast.run_s(2);
    assert_eq!(coast.warnings(ana), ["Stay away"]);
}

#[test]
fn a_change_waits_at_her_shelter_while_her_phone_is_off() {
    let (mut coast, ana, thread) = evacuated(Coast::joined());
    coast.go(ana, None);
    coast.update(BAY, thread, "Do NOT go there");
    coast.restart(ana);
    coast.go(ana, Some(HILL));
    assert_eq!(coast.warnings(ana), ["Do NOT go there"]);
}

#[test]
fn changes_follow_her_after_either_gateway_has_restarted() {
    for county in [BAY, HILL] {
        let (mut coast, ana, thread) = evacuated(Coast::joined());
        coast.reboot(county);
        coast.run_s(20);
        coast.cancel(BAY, thread);
        coast.run_s(300);
        assert_eq!(coast.warnings(ana), [""; 0]);
    }
}

#[test]
fn more_alerts_than_one_letter_holds_all_come() {
    let (mut coast, ana) = Coast::joined();
    let noise = |seed| String::from_iter((0..40_u8).map(|it| blake3::hash(&[seed, it]).to_string()));
    (0..8).for_each(|seed| {
        coast.warn(BAY, &noise(seed));
        // The key's allowance lets no more through.
        coast.run_s(if seed < 3 { 0 } else { 900 });
    });
    coast.go(ana, Some(HILL));
    assert_eq!(coast.warnings(ana).len(), 8);
    assert!(coast.word_age_s(ana) < Some(10));
}

#[test]
fn with_no_way_home_her_alert_says_how_old_its_word_is_also_after_a_restart() {
    let (mut coast, ana, thread) = evacuated(Coast::new());
    coast.cancel(BAY, thread);
    coast.run_s(600);
    coast.restart(ana);
    coast.go(ana, Some(HILL));
    assert_eq!(coast.warnings(ana), ["Go to the school"]);
    assert!((620..630).contains(&coast.word_age_s(ana).unwrap()));
}

#[test]
fn her_word_grows_old_once_her_county_has_an_alerter_whom_her_app_cannot_believe() {
    let (mut coast, ana, _) = evacuated(Coast::joined());
    coast.run_s(900);
    assert!(coast.word_age_s(ana) <= Some(305));
    coast.sign(BAY, |plan| plan.region.alerters.push(Alerter { name: "Deputy".into(), key: [9; 32] }));
    coast.run_s(900);
    assert!(coast.word_age_s(ana) >= Some(900));
}

#[test]
fn a_hosts_alert_ends_for_one_who_has_gone_home_and_its_new_ones_stay_there() {
    let (mut coast, ana) = Coast::joined();
    let thread = coast.warn(HILL, "Leave the lower town").thread;
    coast.go(ana, Some(HILL));
    coast.go(ana, Some(BAY));
    coast.restart(ana);
    coast.go(ana, Some(BAY));
    coast.warn(HILL, "Boil your water");
    coast.cancel(HILL, thread);
    assert_eq!(coast.alerts_of_visit(ana), [(AlertState::Cancelled, "Leave the lower town".into())]);
}
