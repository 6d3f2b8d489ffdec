//! The report, drawn from small made-up runs.

use std::time::Duration;

use harbor_bundle::Class;
use harbor_check::{Options, check};
use harbor_region::{Medium, NodeId, Region};
use harbor_scenario::{
    Action, BacklogSample, Body, ChannelSummary, Digest, Event, Message, MessageId, Paths, Place, Resident,
    ResidentId, Scenario, Step, Summary, What,
};

const MARKUP: &str = "</title><script>alert(\"&\")</script>";
const ID: MessageId = MessageId::Number(1);

/// One emergency text between two gateways, whose fiber is cut from 2 s to 8 s.
fn scenario() -> Scenario {
    let mut region = harbor_generate::Story::Village.generate(1).region;
    region.nodes[0].name = MARKUP.into();
    (region.name, region.links[0].name, region.channels[0].name) =
        (MARKUP.into(), MARKUP.into(), MARKUP.into());
    let homes = [0, region.nodes.len() as u16 - 1].map(NodeId::numbered);
    let residents = homes.map(|home| Resident { name: format!("{MARKUP}{}", home.0), home });
    let fiber = Paths::of_carrier(&region, Some(Medium::Fiber));
    let (from, to, body) = (ResidentId(0), ResidentId(1), Body::Text("Help".into()));
    let message =
        Message { id: ID, from, to, class: Class::Emergency, body, lifetime: Message::DEFAULT_LIFETIME };
    let steps = [
        (2, Action::Cut { paths: fiber.clone(), from: None }),
        (3, Action::Send(message)),
        (8, Action::Restore(fiber)),
        (10, Action::End),
    ];
    let steps = steps.map(|(at_s, action)| Step { at: Duration::from_secs(at_s), action });
    Scenario::new(region, residents.into(), Vec::new(), steps.into())
}

/// The message is shown 2.5 s after its send, this many times.
fn draw(showings: usize) -> String {
    let place = Place { from: ResidentId(0), to: ResidentId(1), pos: 1 };
    let mut events = vec![(3010, What::Accepted { id: ID, pos: 1 })];
    events.extend(vec![(5500, What::Shown { place, digest: Digest::of(b"Help") }); showings]);
    events.extend((showings > 0).then_some((7000, What::Delivered { id: ID })));
    let events =
        Vec::from_iter(events.into_iter().map(|(ms, what)| Event { at: Duration::from_millis(ms), what }));
    let summary = Summary {
        ended_s: 10.0,
        air_bytes: [("emergency".into(), 300), (MARKUP.into(), 100)].into(),
        // The village's modems spend 40 ms on each preamble.
        channels: [(
            MARKUP.into(),
            ChannelSummary { frames: 25, bytes: 400, airtime_s: 5.0, ..Default::default() },
        )]
        .into(),
        backlog: vec![BacklogSample::of(0.0, [[0; 5]]), BacklogSample::of(4.0, [[1, 0, 1200, 0, 0]])],
        ..Summary::default()
    };
    page(&scenario(), &events, &summary)
}

fn page(scenario: &Scenario, events: &[Event], summary: &Summary) -> String {
    let check = check(scenario, events, summary, Options::default()).expect("the timeline is sound");
    let page = harbor_report::page(scenario, summary, &check).expect("the timeline is sound");
    assert!(!page.contains("NaN") && !page.contains("inf\""), "{page}");
    page
}

#[test]
fn it_shows_the_runs_own_figures() {
    let page = draw(1);
    assert!(page.contains(">Every promise held.<") && !page.contains(">broken<"));
    assert!(page.contains("between islands</dt><dd>2.5 s<"));
    assert!(page.contains("text, at most 1,200") && page.contains("<rect class=\"outage\""));
    assert!(page.contains("link fiber cut") && !page.contains("link wifi cut"));
    let row =
        |purpose| page.split(&format!(">{purpose}</th>")).nth(1).unwrap().split("</tr>").next().unwrap();
    assert!(row("modem preambles").ends_with("<td>1 s</td><td>20%</td>"));
    assert!(row("emergency").ends_with("<td>3 s</td><td>60%</td>"));
}

#[test]
fn a_broken_promise_is_named_and_a_lost_message_waits_for_ever() {
    let page = draw(2);
    assert!(page.contains("a promise was broken.<") && page.contains("1 × shown more than once"));
    assert!(draw(0).contains("between islands</dt><dd>never<"));
}

#[test]
fn names_stay_text_and_nothing_is_fetched() {
    let page = draw(2);
    assert!(page.contains("&lt;script&gt;alert(&quot;&amp;&quot;)"));
    for outside in ["<script", "http:", "https:", "src=", "href=\"/", "href=\"h", "url(", "@import"] {
        assert!(!page.contains(outside), "{outside}");
    }
}

#[test]
fn a_run_of_nothing_in_one_spot_still_draws() {
    let node =
        |name| format!("[[node]]\nname = '{name}'\nkind = 'gateway'\nx_km = 1\ny_km = 1\nstorage_mib = 16\n");
    let region = Region::parse(&format!("name = 'spot'\n{}{}", node("a"), node("b"))).unwrap();
    let end = Step { at: Duration::ZERO, action: Action::End };
    let page = page(&Scenario::new(region, Vec::new(), Vec::new(), vec![end]), &[], &Summary::default());
    assert!(page.contains("No radio transmitted") && page.contains("No message was taken"));
}

#[test]
fn a_message_that_is_lost_within_a_district_has_a_row_and_one_never_written_is_not_sent() {
    let mut scenario = scenario();
    scenario.residents[1].home = scenario.residents[0].home;
    let accepted = Event { at: Duration::from_millis(3010), what: What::Accepted { id: ID, pos: 1 } };
    let whole = page(&scenario, &[accepted], &Summary { ended_s: 10.0, ..Summary::default() });
    assert!(whole.contains("<td>never</td><td class=\"bad\">1</td>"), "{whole}");

    let stopped = page(&scenario, &[], &Summary { ended_s: 2.5, ..Summary::default() });
    assert!(stopped.contains("<dt>Sent</dt><dd>0<") && stopped.contains("<dt>Never shown</dt><dd>0<"));
}
