//! The fault simulator's trials with check-ins and groups.

use harbor_faults::{Harsh, Script, Trial, play_seeds};
use harbor_scenario::{History, HistoryWriter, What};

const KINDS: [Harsh; 4] = [Harsh::UntoldRestores, Harsh::Pockets, Harsh::CheckIns, Harsh::Groups];

#[test]
fn the_first_seeds_pass_with_check_ins_and_groups() {
    let threads = std::thread::available_parallelism().unwrap();
    for (seed, verdict) in play_seeds(1..41, &KINDS, threads, |_, _| {}) {
        verdict.unwrap_or_else(|failure| panic!("seed {seed}: {failure}"));
    }
}

#[test]
fn their_steps_and_events_survive_saving() {
    let mut unseen: Vec<fn(&What) -> bool> = vec![
        |what| matches!(what, What::Replaced { .. }),
        |what| matches!(what, What::Skipped(_)),
        |what| matches!(what, What::Listed(it) if it.members.len() > 2),
        |what| matches!(what, What::Wrote(it) if it.post.is_some() && it.after.is_some()),
    ];
    for seed in 1..200 {
        let (folder, drawn) = (tempfile::tempdir().unwrap(), Trial::draw(seed).with(&KINDS).script());
        drawn.save(folder.path()).unwrap();
        let steps =
            |it: &Script| Vec::from_iter(it.scenario.timeline().unwrap().map(|step| step.unwrap().action));
        assert!(steps(&drawn) == steps(&Script::load(folder.path()).unwrap()));

        let history = harbor_sim::play(&drawn.scenario, &drawn.settings.options(), &mut ()).unwrap().history;
        let mut writer = HistoryWriter::create(folder.path(), &drawn.scenario.residents).unwrap();
        history.iter().try_for_each(|event| writer.write(event)).and(writer.flush()).unwrap();
        let read = History::open(folder.path(), &drawn.scenario.residents).unwrap();
        // A refusal's wait is rounded.
        let is_exact = |what: &What| !matches!(what, What::Refused { .. });
        assert!(
            read.map(|it| it.unwrap().what)
                .filter(is_exact)
                .eq(history.iter().map(|it| it.what.clone()).filter(is_exact))
        );
        unseen.retain(|is_such| !history.iter().any(|event| is_such(&event.what)));
        if unseen.is_empty() {
            return;
        }
    }
    panic!("{} kinds of event never came", unseen.len());
}

#[test]
fn lists_agree_through_a_gateway_that_stays_full() {
    crate::stranded::play_open("99001463");
}

#[test]
fn lists_agree_after_an_invitation_that_its_author_has_forgotten() {
    crate::stranded::play_open("101000338");
}
