//! The charts, and the axes that they share.

mod airtime;
mod backlog;
mod places;
mod strain;
mod waits;

use harbor_draw::parts::tenth;
use maud::{Markup, html};

pub use self::airtime::airtime;
pub use self::backlog::{Backlog, backlog};
pub use self::places::places;
pub use self::strain::strain;
pub use self::waits::waits;

/// Room for the ticks' labels.
const LEFT: f64 = 58.0;
const RIGHT: f64 = 24.0;
const TOP: f64 = 12.0;
const BOTTOM: f64 = 26.0;

/// A label, and its place on an axis from 0 to 1.
type Tick = (f64, String);

/// A plot of the unit square.
struct Plot {
    width: f64,
    height: f64,
}

impl Plot {
    fn at(&self, across: f64, up: f64) -> (f64, f64) {
        let x = LEFT + across * (self.width - LEFT - RIGHT);
        (tenth(x), tenth(TOP + (1.0 - up) * (self.height - TOP - BOTTOM)))
    }

    fn draw(&self, label: &str, across: Vec<Tick>, up: Vec<Tick>, content: Markup) -> Markup {
        let ((left, bottom), (right, top)) = (self.at(0.0, 0.0), self.at(1.0, 1.0));
        html! {
            div.scroll tabindex="0" {
                svg.chart viewBox={ "0 0 " (self.width) " " (self.height) } role="img" aria-label=(label) {
                    @for (place, words) in across {
                        @let x = self.at(place, 0.0).0;
                        path.grid d={ "M" (x) " " (top) "V" (bottom) } {}
                        text x=(x) y=(bottom + 18.0) text-anchor="middle" { (words) }
                    }
                    @for (place, words) in up {
                        @let y = self.at(0.0, place).1;
                        path.grid d={ "M" (left) " " (y) "H" (right) } {}
                        text x=(left - 8.0) y=(y + 4.0) text-anchor="end" { (words) }
                    }
                    (content)
                }
            }
        }
    }
}
