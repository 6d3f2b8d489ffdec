//! A stick that brings a plan, with the mail that depends on it.

use std::sync::Arc;
use std::time::Duration;

use harbor_bundle::app::BulletinRequest;
use harbor_bundle::{Bundle, Envelope, Kind, Lane, Lifetime, Mailbox, Route};
use harbor_carrier::Ticket;
use harbor_file::{Files, Input, Output, Refusal, Request};
use harbor_region::{NodeId, Plan};

use crate::net::{Net, chain, sign};

#[test]
fn mail_from_a_new_node_comes_in_with_the_plan_that_adds_it() {
    let (mut net, grown) = (Net::new(&chain(2)), chain(3));
    net.sites[1].is_deaf = true;
    net.ask(0, BulletinRequest::Publish(sign(&grown, 2)));
    let Output::Bulletins(plan) = net.stick(0, Request::ExportBulletins) else { panic!("no file") };

    let (grown, keys) = Plan::with_seeded_keys(grown, 1);
    let mut new = Files::new(Arc::new(grown), NodeId(2), keys[2].clone());
    new.handle(Input::Export { to: "n1".into(), all: true });
    (0..2).for_each(|home| new.offer(Lane::Emergency, &[Ticket(home + 1)]));
    new.handle(Input::Next(Lane::Bulk));
    new.answer(|Ticket(home)| {
        let to = Mailbox { home: NodeId(home as u32), hint: 0 };
        let envelope =
            Envelope { to, kind: Kind::Emergency, lifetime: Lifetime::DEFAULT, sealed: vec![0; 40].into() };
        Ok(Some(Bundle { envelope, route: Route::to(to.home), age: Duration::ZERO }))
    });
    let Some(Output::File { contents, .. }) = new.poll_output() else { panic!("no file") };

    let mail = Request::Here(Input::Import(contents));
    assert_eq!(net.stick(1, mail.clone()), Output::Refused(Refusal::Stranger(NodeId(2))));
    assert_eq!(net.stick(1, Request::ImportBulletins(plan)), Output::ImportedBulletins { new: 1 });
    assert_eq!(net.stick(1, mail), Output::Imported { kept: 2, left: Vec::new(), is_failing: false });
}

#[test]
fn a_file_of_bulletins_whose_count_is_damaged_is_refused() {
    let mut net = Net::new(&chain(2));
    let Output::Bulletins(file) = net.stick(0, Request::ExportBulletins) else { panic!("no file") };
    let damaged = [&file[..8], &[0], &file[9..]].concat();
    assert_eq!(net.stick(1, Request::ImportBulletins(damaged.into())), Output::Refused(Refusal::Forged));
}
