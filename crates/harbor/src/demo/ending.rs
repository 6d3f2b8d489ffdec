//! The check's result, for a reader who knows none of its terms.

use harbor_check::{Promise, Report};

/// The checker's groups of waits, and what each is called here.
const WAITS: [(&str, &str); 6] = [
    ("radio_call", "A call for help, to the dispatch desk by radio"),
    ("radio_emergency", "An emergency text, to another district by radio"),
    ("alert", "The public warning, to every resident"),
    ("local", "A message within one district"),
    ("radio_normal", "An ordinary text to another district"),
    ("radio_bulk", "A photo to another district"),
];

/// A run that fell short gets the checker's whole report, as somebody must then find out why.
pub(super) fn words(report: &Report) -> String {
    let count = |name| report.figures.get(name).unwrap_or(0.0);
    if !report.holds() || count("unshown") > 0.0 {
        return format!(
            "The storm is over, and the network FAILED its check. These are the details:\n\n{report}"
        );
    }
    let (sent, refused) = (count("sent"), count("refused"));
    let arrived = match refused > 0.0 {
        true => format!("The network turned away {refused} and told each sender so. All the others arrived."),
        false => "All of them arrived.".into(),
    };
    let waits = WAITS.iter().filter_map(|(group, name)| {
        let [.., longest_s] = report.figures.waits.get(group)?.percentiles_s;
        Some(format!("  {name:<50}{:>6.1} seconds\n", (longest_s * 10.0).ceil() / 10.0))
    });
    format!(
        "The storm is over. It cut the fiber between the districts, and one station lost power.\n\
         Residents sent {sent} messages. {arrived}\n\n\
         The longest that anyone waited:\n{}\n\
         Comparing what each resident sent with what the others received shows that:\n{}\n\
         The radios were imitated in software, and the fiber was soon repaired. In a whole county\n\
         with a long outage, emergencies still go first, and ordinary texts can wait for hours.\n\
         To try it yourself, run `harbor demo --stay`.\n\n{}",
        waits.collect::<String>(),
        Promise::ALL.map(|promise| format!("  - {}\n", kept(promise))).concat(),
        report.verdict()
    )
}

fn kept(promise: Promise) -> &'static str {
    match promise {
        Promise::Durable => "No message was lost.",
        Promise::ExactlyOnce => "No message was shown twice.",
        Promise::Ordered => "Each person's messages stand in the order in which they were written.",
        Promise::Authentic => "No message was changed or made up on the way.",
        Promise::NeverLostToOverload => "Busy radios made texts wait, and dropped none.",
    }
}

#[cfg(test)]
mod tests {
    use harbor_check::{Figures, Waits};

    use super::*;

    fn report(refused: f64, unshown: f64) -> Report {
        let waits = [("radio_call", [0.6, 0.6, 0.617]), ("radio_normal", [27.1, 33.0, 35.7])];
        let figures = Figures {
            totals: vec![("sent", 294.0), ("refused", refused), ("unshown", unshown)],
            waits: waits.map(|(group, percentiles_s)| (group, Waits { count: 100, percentiles_s })).into(),
            ..Default::default()
        };
        let limits = vec!["unshown=0".parse().expect("a valid limit")];
        Report { figures, broken: Default::default(), over_duty: 0, unfinished: None, stalled: None, limits }
    }

    #[test]
    fn a_good_run_is_told_with_its_own_figures_and_none_of_the_checkers_terms() {
        let said = Vec::from_iter(words(&report(0.0, 0.0)).split_whitespace()).join(" ");
        assert!(said.contains("sent 294 messages. All of them arrived."), "{said}");
        assert!(
            said.contains("desk by radio 0.7 seconds") && said.contains("district 35.7 seconds"),
            "{said}"
        );
        assert!(!said.contains("photo"), "none was sent");
        assert!(!said.contains('_') && said.ends_with("Every promise held."), "{said}");
    }

    #[test]
    fn refused_messages_are_not_said_to_have_arrived() {
        let said = words(&report(2.0, 0.0));
        assert!(said.contains("turned away 2") && !said.contains("All of them"), "{said}");
    }

    #[test]
    fn a_failed_run_claims_nothing_and_gives_the_details() {
        for report in [report(0.0, 1.0), Report { over_duty: 1, ..report(0.0, 0.0) }] {
            let said = words(&report);
            assert!(said.contains("FAILED") && said.ends_with(&report.to_string()), "{said}");
            assert!(!said.contains("arrived") && !said.contains("No message"), "{said}");
        }
    }
}
