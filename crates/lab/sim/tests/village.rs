//! A whole village: the promises hold, a seed gives one history, and the records agree.

use std::time::Duration;

use harbor_generate::Story;
use harbor_region::ChannelId;
use harbor_sim::{ChannelTrace, Options, play};

#[test]
fn the_promises_hold_also_with_a_sloppy_modem() {
    let scenario = Story::Village.generate(1);
    for modem_jitter in [Duration::ZERO, Duration::from_millis(20)] {
        let outcome = play(&scenario, &Options { modem_jitter, ..Options::default() }, &mut ()).unwrap();
        let report =
            harbor_check::check(&scenario, &outcome.history, &outcome.summary, Default::default()).unwrap();
        assert!(report.holds(), "{report}");
        assert_eq!([report.figures.get("unshown"), report.figures.get("unsettled")], [Some(0.0); 2]);
        assert!(outcome.history.is_sorted_by_key(|event| event.at));
    }
}

#[test]
fn a_seed_gives_one_history() {
    let scenario = Story::Blackouts.generate(1);
    let [first, again, other] =
        [7, 7, 8].map(|seed| play(&scenario, &Options { seed, ..Options::default() }, &mut ()).unwrap());
    assert!(first.history == again.history && first.summary == again.summary);
    assert!(first.history != other.history);
}

#[test]
fn the_summary_shows_what_the_nodes_hold() {
    let holdings = play(&Story::Village.generate(1), &Options::default(), &mut ()).unwrap().summary.holdings;
    let (fullest, last) =
        (holdings.iter().max_by_key(|sample| sample.bundles).unwrap(), holdings.last().unwrap());
    assert!(
        fullest.bundles > last.bundles && fullest.live_bytes > last.live_bytes && fullest.table_bytes > 0
    );
    assert!(holdings.iter().all(|sample| sample.live_bytes <= sample.disk_bytes));
}

#[test]
fn the_trace_agrees_with_the_summary() {
    let (scenario, mut written) = (Story::Village.generate(1), Vec::new());
    let mut trace = ChannelTrace::new(&scenario.region, ChannelId(1), &mut written);
    let options = Options { until: Some(Duration::from_secs(20)), ..Options::default() };
    let summary = play(&scenario, &options, &mut trace).unwrap().summary;
    trace.finish().unwrap();

    let frames: Vec<serde_json::Value> =
        serde_json::Deserializer::from_slice(&written).into_iter().map(Result::unwrap).collect();
    let bytes = frames.iter().map(|frame| frame["bytes"].as_u64().unwrap()).sum();
    let channel = &summary.channels[&scenario.region.channels[1].name];
    assert_eq!((summary.ended_s, channel.frames, channel.bytes), (20.0, frames.len() as u64, bytes));
}

#[test]
fn a_crash_does_not_look_like_a_drain() {
    use harbor_scenario::{Action, Scenario, Step};

    let story = Story::Village.generate(1);
    let backlog = |scenario| play(scenario, &Options::default(), &mut ()).unwrap().summary.backlog;
    let fullest = backlog(&story).into_iter().max_by_key(|sample| sample.total()).unwrap();
    let crash = Duration::from_secs_f64(fullest.t + 0.001);
    let mut steps: Vec<_> =
        story.timeline().unwrap().map(Result::unwrap).take_while(|step| step.at < crash).collect();
    steps.push(Step { at: crash, action: Action::Kill(story.region.node_ids().collect()) });
    steps.push(Step { at: 2 * crash, action: Action::End });
    let blackout =
        Scenario::new(story.region.clone(), story.residents.clone(), story.contacts.clone(), steps);
    let last = backlog(&blackout).pop().unwrap();
    assert!(
        last.t > fullest.t && last.stranded == last.total() && 10 * last.stranded > 9 * fullest.total(),
        "{last:?}"
    );
}

#[test]
fn a_node_with_no_duty_record_keeps_to_a_twentieth_of_its_allowance() {
    let mut scenario = Story::OneHop.generate(1);
    scenario.region.equip(harbor_region::ModemKind::Sx1262);
    scenario.region.channels[0].duty = 0.1;
    let most_airtime_s = |lost_duty_records| {
        let options =
            Options { lost_duty_records, until: Some(Duration::from_secs(300)), ..Options::default() };
        let channels = play(&scenario, &options, &mut ()).unwrap().summary.channels;
        channels.values().flat_map(|it| it.modems.values()).map(|it| it.airtime_s).fold(0.0, f64::max)
    };
    let usual_s = most_airtime_s(Vec::new());
    assert!(usual_s > 18.0, "{usual_s}");
    let lost_s = most_airtime_s(scenario.region.node_ids().collect());
    assert!(0.0 < lost_s && lost_s <= 18.0, "{lost_s}");
}

#[test]
fn every_look_up_in_a_storm_gets_its_true_answer() {
    let variant = harbor_generate::Variant {
        nodes: Some(50),
        residents: Some(200),
        register: Some(0.05),
        ..Default::default()
    };
    let scenario = Story::Storm.generate_as(variant).unwrap();
    let mut outcome = play(&scenario, &Options::default(), &mut ()).unwrap();
    let summary = outcome.summary;
    let check =
        |history: &[_]| harbor_check::check(&scenario, history, &summary, Default::default()).unwrap();
    let report = check(&outcome.history);
    assert!(report.holds() && report.figures.get("look_ups_untrue") == Some(0.0), "{report}");

    let found = outcome.history.iter().position(|it| matches!(it.what, harbor_scenario::What::Found(..)));
    outcome.history.remove(found.unwrap());
    assert_eq!(check(&outcome.history).figures.get("look_ups_untrue"), Some(1.0));
}
