//! The live map follows a run's news, and answers only its own page.

use std::sync::Arc;
use std::time::Duration;

use harbor_generate::Story;
use harbor_region::{Medium, NodeId};
use harbor_report::{Ending, LiveMap};
use harbor_run::{News, Stage};
use harbor_scenario::{Action, Paths};

/// The origin and the token.
fn parts(map: &LiveMap) -> (&str, &str) {
    map.link().split_once("/#").expect("the link has a token")
}

fn post(map: &LiveMap, path: &str, origin: &str, token: &str) -> minreq::Response {
    let request = minreq::post(format!("{}{path}", parts(map).0)).with_timeout(60);
    request.with_header("Origin", origin).with_header("Authorization", token).send().expect("the map answers")
}

#[test]
fn it_shows_cuts_and_crashes_for_as_long_as_they_last() {
    let region = Story::Village.generate(1).region;
    let map = LiveMap::serve(&region, 0, None).unwrap();
    let (watcher, (origin, token)) = (map.watching(Arc::new(|_| {})), parts(&map));
    let after = |action: Action| {
        watcher(News::Action(Duration::from_secs(1), &action));
        post(&map, "/scene", origin, token).as_str().unwrap().to_owned()
    };
    watcher(News::Stage(Stage::Playing));
    let fiber = Paths::of_carrier(&region, Some(Medium::Fiber));

    let scene = after(Action::Cut { paths: fiber.clone(), from: None });
    assert!(scene.contains(&format!(">{} fiber links cut<", fiber.links.len())), "{scene}");
    assert_eq!(scene.matches("link fiber cut").count(), fiber.links.len());
    assert!(after(Action::Pause(vec![NodeId(1)])).contains("cut, 1 node down<"));
    assert!(after(Action::Restore(fiber)).contains(">1 node down<"));
    assert!(after(Action::Resume(vec![NodeId(1)])).contains(">Nothing is cut<"));
}

#[test]
fn only_its_own_page_with_the_token_can_watch_or_steer() {
    let map = LiveMap::serve(&Story::Village.generate(1).region, 0, None).unwrap();
    let (origin, token) = parts(&map);
    for path in ["/scene", "/fiber/cut", "/fiber/restore"] {
        for (origin, token) in
            [(origin, ""), (origin, &token[1..]), ("http://other.example", token), ("null", token)]
        {
            assert_eq!(post(&map, path, origin, token).status_code, 403, "{path} {origin} {token}");
        }
    }
    // A map without controls has no buttons, and takes no orders even from its own page.
    assert_eq!(post(&map, "/fiber/cut", origin, token).status_code, 404);
    assert!(!minreq::get(origin).send().unwrap().as_str().unwrap().contains("<button"));
}

fn last_scene(play: impl FnOnce(&LiveMap)) -> String {
    let map = LiveMap::serve(&Story::Village.generate(1).region, 0, None).expect("a port is free");
    play(&map);
    let link = map.link().to_owned();
    let (origin, token) = link.split_once("/#").expect("the link has a token");
    let scene = || {
        let request = minreq::post(format!("{origin}/scene")).with_header("Origin", origin);
        request
            .with_header("Authorization", token)
            .send()
            .expect("the map answers")
            .as_str()
            .expect("a scene is text")
            .to_owned()
    };
    assert!(!scene().contains("data-last"));
    let ending = std::thread::spawn(|| drop(map));
    let last = std::iter::repeat_with(scene)
        .find(|scene| scene.contains("data-last"))
        .expect("the scenes never end");
    ending.join().expect("the map ends");
    last
}

#[test]
fn an_open_page_is_told_that_the_run_is_over() {
    let last = last_scene(|map| map.end(Ending::Played));
    assert!(last.contains(">The run is over<") && last.contains("badge good"));
}

#[test]
fn a_run_that_fails_or_is_stopped_does_not_end_green() {
    let failed = last_scene(|map| {
        map.watching(Arc::new(|_| {}))(News::Failed(NodeId(1)));
        map.end(Ending::Failed("the disk is full".into()));
    });
    for words in ["badge bad", ">The run failed<", "the disk is full", "<span class=\"bad\">down<"] {
        assert!(failed.contains(words), "{words}");
    }
    assert!(last_scene(|_| {}).contains(">The run failed<"));
    assert!(last_scene(|map| map.end(Ending::Stopped)).contains("badge warning"));
}
