//! A phone's tests for a captive portal. They fail, which opens our instructions, until its owner chooses to stay.
//!
//! A phone whose test passes sends everything by this Wi-Fi, and so loses what mobile data it had. That is why
//! it is a choice.

use std::collections::VecDeque;
use std::net::IpAddr;
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

/// Where the instructions' button leads.
pub const STAY: &str = "/stay";
/// As long as a DHCP lease of the Pi's, after which the address may be another phone's. Each test renews it.
const MEMORY: Duration = Duration::from_secs(3600);
/// As many as there are leases.
const MOST_PHONES: usize = 16_384;

/// What a system expects of the internet at this path. Where that is nothing, the status is 204.
fn expected(path: &str) -> Option<&'static str> {
    Some(match path {
        "/generate_204" | "/gen_204" => "",
        "/hotspot-detect.html" | "/library/test/success.html" => {
            "<HTML><HEAD><TITLE>Success</TITLE></HEAD><BODY>Success</BODY></HTML>\n"
        }
        "/connecttest.txt" => "Microsoft Connect Test",
        _ => return None,
    })
}

pub enum Answer {
    Instructions { has_stayed: bool },
    Pass(&'static str),
}

/// The phones that chose to stay, and when each was last heard, oldest first.
#[derive(Default)]
pub struct Portal(Mutex<VecDeque<(IpAddr, Instant)>>);

impl Portal {
    pub fn answer(&self, now: Instant, phone: IpAddr, path: &str) -> Answer {
        let mut stayers = self.stayers();
        stayers.retain(|&(_, heard_at)| now < heard_at + MEMORY);
        let known = stayers.iter().position(|&(each, _)| each == phone).and_then(|at| stayers.remove(at));
        if known.is_none() && path != STAY {
            return Answer::Instructions { has_stayed: false };
        }
        if stayers.len() == MOST_PHONES {
            stayers.pop_front();
        }
        stayers.push_back((phone, now));
        expected(path).map_or(Answer::Instructions { has_stayed: true }, Answer::Pass)
    }

    fn stayers(&self) -> MutexGuard<'_, VecDeque<(IpAddr, Instant)>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_phone_that_chose_to_stay_passes_and_only_while_it_is_heard() {
        let (portal, start) = (Portal::default(), Instant::now());
        let [ana, ben] = [10, 11].map(|host| IpAddr::from([10, 73, 0, host]));
        let passes = |minutes: u64, phone| {
            let now = start + Duration::from_secs(60 * minutes);
            matches!(portal.answer(now, phone, "/generate_204"), Answer::Pass(""))
        };
        portal.answer(start, ana, STAY);
        assert_eq!(
            [passes(50, ana), passes(50, ben), passes(100, ana), passes(161, ana)],
            [true, false, true, false]
        );
    }
}
