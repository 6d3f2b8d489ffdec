//! `harbor demo`: a village storm on real processes, told as it happens, and then checked.

mod call;
mod ending;
mod examples;
mod narrator;
mod office;
mod phones;
mod residents;
mod stay;

use std::net::IpAddr;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::{Arc, Mutex, PoisonError, mpsc};
use std::time::Duration;

use harbor_generate::Story;
use harbor_report::{Ending, LiveMap};
use harbor_run::{News, Options, Run, Stage};

use self::narrator::{Narrator, print};
use self::residents::Residents;
use crate::output::say;

/// A village's links are up within two rounds of dials.
const SETTLING: Duration = Duration::from_secs(3);

#[derive(clap::Args)]
pub struct Args {
    /// Keep the scenario, the history and the nodes' logs in this folder
    #[arg(long)]
    out: Option<PathBuf>,
    /// Another seed tells the same story with other people and messages
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// Keep a calm village up until Ctrl-C, to chat in. Enter cuts the fiber, and repairs it
    #[arg(long)]
    stay: bool,
    /// Leave out the made-up calls, notices and road map
    #[arg(long, requires = "stay")]
    bare: bool,
    /// Let phones join at this address of this machine, by a QR code
    #[arg(long, value_name = "IP", requires = "stay")]
    listen: Option<IpAddr>,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    args.listen.map(phones::check).transpose()?;
    let scratch = tempfile::tempdir()?;
    let out = args.out.unwrap_or_else(|| scratch.path().into());
    let is_free = !out.join("region.plan").exists()
        || out.join("nodes/region.plan").exists() && !out.join("operator.key").exists();
    anyhow::ensure!(is_free, "{} holds a region's plan; choose an empty folder", out.display());
    let story = Story::Village.generate(args.seed);
    let [west, middle, _] = Residents::homes(&story.region);
    let mut scenario = if args.stay { stay::calm(story)? } else { call::add(&story, west, middle)? };
    let has_examples = args.stay && !args.bare;
    if has_examples {
        scenario.region.origin = Some(examples::ORIGIN);
    }
    let mut residents = Residents::settle(&mut scenario, args.seed, &out, args.stay)?;
    scenario.save(&out.join("scenario"))?;
    if has_examples {
        residents.add_examples(&out)?;
    }

    let program = std::env::current_exe()?;
    let mut run = Run::new(Options {
        program,
        out: out.clone(),
        seed: args.seed,
        settling: SETTLING,
        spread: None,
        revives: true,
        paths: None,
    });
    run.apps_host = args.listen;
    let map = LiveMap::serve(&scenario.region, 0, args.stay.then(|| run.controls()))?;
    let (narrator, invitation) =
        (Mutex::new(Narrator::new(&scenario)?), invitation(&residents, &map, args.stay));
    let (ports, reported) = mpsc::channel();
    let mut watcher = map.watching(Arc::new(move |news: News| match news {
        // The radios' threads must never wait for the narrator.
        News::Frame(..) => {}
        News::Report(node, report) => _ = ports.send((node, report.listen.apps)),
        // Counts would scroll the links out of sight.
        News::Progress(_) if args.stay => {}
        _ => {
            if matches!(news, News::Stage(Stage::Playing)) {
                print(&invitation);
            }
            narrator.lock().unwrap_or_else(PoisonError::into_inner).tell(news);
        }
    }));
    if args.stay {
        watcher = stay::obey_enter(&scenario.region, run.controls(), watcher);
    }
    let outline = scenario.outline()?;
    // The reports end with the run, which drops the watcher.
    let outcome = std::thread::scope(|scope| {
        let guide = scope.spawn(|| {
            let mut shown = None;
            reported.into_iter().try_for_each(|(node, apps)| {
                if args.listen.is_some()
                    && node == residents.first_home()
                    && shown.replace(apps) != Some(apps)
                {
                    print(phones::invitation(apps));
                }
                residents.locate(node, apps)
            })
        });
        let outcome = crate::run::play(run, &scenario, &outline, watcher, Some(&map));
        guide.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)).and(outcome)
    });
    narrator::finish();
    let outcome = outcome?;
    if args.stay {
        return Ok(ExitCode::SUCCESS);
    }
    if outcome.was_stopped {
        return Ok(ExitCode::from(crate::run::INTERRUPTED));
    }

    let limits = ["unshown=0", "unsettled=0", "alert_unshown=0"]
        .map(|limit| limit.parse().expect("a valid limit"))
        .into();
    let report =
        harbor_check::check_folder(&scenario, &out, harbor_check::Options { limits, ..Default::default() })?;
    say!("\n{}", ending::words(&report))?;
    if !report.holds() {
        map.end(Ending::Failed(report.verdict().to_string()));
    }
    Ok(if report.holds() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn invitation(residents: &Residents, map: &LiveMap, stays: bool) -> String {
    let next = match stays {
        true => format!(
            "Or join them: harbor app --folder NEW_FOLDER --region {}\n\
             Press Enter to cut the fiber, Enter again to repair it, and Ctrl-C to stop.",
            residents.plan_file().display()
        ),
        false => "They close when the story ends. `harbor demo --stay` stays up, and lets you cut the fiber."
            .into(),
    };
    format!(
        "Open these residents' pages, and chat:\n{}Watch the live map: {}\n{next}\n",
        residents.links(),
        map.link()
    )
}
