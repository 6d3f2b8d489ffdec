//! The verdict, for people and for scripts.

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;

use harbor_region::input::{closest, quoted};
use serde_json::{Value, json};

use crate::{Breach, Fault, Figures, Promise, Unfinished, Verdict};

/// The most that a figure may be. It is written `FIGURE=NUMBER`.
#[derive(Clone, Debug, PartialEq)]
pub struct Limit {
    pub figure: String,
    pub most: f64,
}

impl FromStr for Limit {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let limit = text.split_once('=').and_then(|(figure, most)| {
            let most = most.trim().parse().ok().filter(|most: &f64| most.is_finite())?;
            Some(Self { figure: figure.trim().to_owned(), most })
        });
        limit.ok_or("a limit is FIGURE=NUMBER, such as unshown=0")
    }
}

#[derive(Clone, Debug)]
pub struct Report {
    pub figures: Figures,
    pub broken: BTreeMap<Fault, Breach>,
    /// How many modems passed their duty allowance.
    pub over_duty: u64,
    pub unfinished: Option<Unfinished>,
    /// The emergencies and calls that waited for over a minute with a way open, if that fails the run.
    pub stalled: Option<Breach>,
    pub limits: Vec<Limit>,
}

impl Report {
    /// Whether the run was whole, and kept every promise, allowance and limit. Messages may still be unshown.
    pub fn holds(&self) -> bool {
        matches!(self.verdict(), Verdict::Held | Verdict::Unshown(_))
    }

    /// A complaint for each limit that was passed. A limit on a figure that the run lacks fails too.
    pub fn exceeded(&self) -> Vec<String> {
        let complaint = |Limit { figure, most }: &Limit| match self.figures.get(figure) {
            Some(value) if value <= *most => None,
            Some(value) => Some(format!("{figure} is {}, over the limit of {most}", number(value))),
            None => {
                let names: Vec<_> = self.figures.named().map(|figure| figure.0).collect();
                let guess = closest(figure, names.iter().map(String::as_str));
                let hint = guess.map(|name| format!("; the closest is {name}")).unwrap_or_default();
                Some(format!("this run has no figure {}{hint}", quoted(figure)))
            }
        };
        self.limits.iter().filter_map(complaint).collect()
    }

    pub fn breaches_of(&self, promise: Promise) -> impl Iterator<Item = (&Fault, &Breach)> {
        self.broken.iter().filter(move |(fault, _)| fault.promise() == promise)
    }

    pub fn to_json(&self) -> Value {
        let figures = self.figures.named().map(|(name, value)| match value {
            f64::INFINITY => (name, json!("never")),
            _ if value.fract() == 0.0 => (name, json!(value as u64)),
            _ => (name, json!(value)),
        });
        let broken = self.broken.iter().map(|(fault, Breach { count, example })| {
            let promise = fault.promise().to_string();
            json!({ "promise": promise, "fault": fault.to_string(), "count": count, "example": example })
        });
        json!({
            "holds": self.holds(),
            "verdict": self.verdict().word(),
            "figures": figures.collect::<Value>(),
            "broken": broken.collect::<Value>(),
            "longest_stall": self.stalled.as_ref().map(|it| &it.example),
            "exceeded": self.exceeded(),
        })
    }
}

fn number(value: f64) -> String {
    if value.is_finite() { value.to_string() } else { "never".into() }
}

/// The figures, each promise, and the verdict on the last line.
impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (name, value) in &self.figures.totals {
            writeln!(f, "{name:<22}{value:>12}")?;
        }
        writeln!(f, "\n{:<22}{:>12}{:>12}{:>12}{:>12}", "wait", "count", "p50_s", "p99_s", "p100_s")?;
        for (group, waits) in &self.figures.waits {
            let [p50, p99, p100] = waits.percentiles_s.map(number);
            writeln!(f, "{group:<22}{:>12}{p50:>12}{p99:>12}{p100:>12}", waits.count)?;
        }
        writeln!(f)?;
        for promise in Promise::ALL {
            let is_kept = self.breaches_of(promise).next().is_none();
            let kept = if self.unfinished.is_some() { "held so far" } else { "held" };
            writeln!(f, "{promise:<30}{}", if is_kept { kept } else { "BROKEN" })?;
            for (fault, Breach { count, example }) in self.breaches_of(promise) {
                writeln!(f, "  {fault}: {count}, such as {example}")?;
            }
        }
        self.stalled.iter().try_for_each(|it| writeln!(f, "The longest stall: {}", it.example))?;
        self.exceeded().iter().try_for_each(|complaint| writeln!(f, "{complaint}"))?;
        self.verdict().fmt(f)
    }
}
