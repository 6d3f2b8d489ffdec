//! The topic with which gateways ring this resident's phone.

use harbor_bundle::app::{BulletinRequest, ToNode};
use harbor_bundle::bell::Topic;

use super::{Engine, Order};
use crate::api::{Bell, Problem};

/// The memo with the topic. Once the bell has been turned off it has other words, so that each gateway is told.
const MEMO: &str = "bell.1";

impl Engine {
    fn topic(&self) -> Option<Topic> {
        self.memo(MEMO)?.parse().ok()
    }

    pub(super) fn set_up_bell(&mut self, language: &str) -> Result<Bell, Problem> {
        self.viewer()?;
        let address =
            self.book.last.clone().filter(|_| self.network.gateway().is_some() && !self.is_at_host());
        let address = address
            .ok_or_else(|| Problem::invalid("a bell can be set up only at one of your network’s gateways"))?;
        let language =
            language.as_bytes().try_into().ok().filter(|it: &[u8; 2]| it.iter().all(u8::is_ascii_lowercase));
        let fresh = || u128::from_be_bytes(crate::random());
        let topic = Topic {
            language: language.unwrap_or(*b"en"),
            secret: self.topic().map_or_else(fresh, |it| it.secret),
        };
        self.set_memo(MEMO, &topic.to_string())?;
        self.held.has_told_bell = false;
        Ok(Bell {
            link: format!("ntfy://{address}/{topic}?secure=false&display=Harbor+Reach"),
            server: format!("http://{address}"),
            topic: topic.to_string(),
        })
    }

    pub(super) fn stop_bell(&mut self) -> Result<(), Problem> {
        self.held.has_told_bell = false;
        self.topic().map_or(Ok(()), |_| self.set_memo(MEMO, "off"))
    }

    /// Call it after each input. Another county's gateway is told nothing.
    pub(super) fn drive_bell(&mut self) {
        let is_attached = self.status.gateway_plan.is_some() && !self.is_at_host();
        if is_attached && !std::mem::replace(&mut self.held.has_told_bell, true) && self.memo(MEMO).is_some()
        {
            let request = BulletinRequest::Bell(self.topic().map(|it| it.print()));
            self.orders.push_back(Order::Send(ToNode::Bulletin(request)));
        }
    }
}
