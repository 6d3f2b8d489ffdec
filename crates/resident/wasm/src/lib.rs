//! The engine's driver in a phone's browser. `scripts/build-wasm.sh` builds it, and `page/web/phone/worker/` runs it.
//!
//! The worker gives it any number of inputs and then a [`Phone::turn`]. It holds back all that its
//! [`Host`] was told until the browser has stored what the turn wrote.

mod spare;
#[cfg(target_family = "wasm")]
mod vfs;

use std::collections::BTreeMap;

use harbor_bundle::Instant;
use harbor_engine::api::{Base64, Command, Input, Output, Problem, Status};
use harbor_engine::link::{Action, Device, Lodging, Socket, SocketEvent};
use harbor_engine::{Database, Engine, Now, Reserve};
use wasm_bindgen::prelude::*;

/// Each is a peer connection, which is costly.
const DIALS_AT_ONCE: usize = 6;
const DATABASE: &str = "app.db";
/// The BLAKE3 hash of the text model. With any other bytes, texts would be garbled both ways.
const MODEL_HASH: &str = "c3118a37e0205b5d6929980757fae17e323cd98480e274b15e3a97832c8d3062";

#[wasm_bindgen]
extern "C" {
    #[derive(Clone)]
    pub type Host;
    #[wasm_bindgen(method, js_name = wallMs)]
    fn wall_ms(this: &Host) -> f64;
    #[wasm_bindgen(method, js_name = steadyMs)]
    fn steady_ms(this: &Host) -> f64;
    #[wasm_bindgen(method, js_name = topUp)]
    fn top_up_reserve(this: &Host) -> bool;
    #[wasm_bindgen(method, js_name = spend)]
    fn spend_reserve(this: &Host) -> bool;
    #[wasm_bindgen(method, js_name = left)]
    fn reserve_left(this: &Host) -> f32;
    /// One of SQLite's files, if the worker has it open.
    #[wasm_bindgen(method)]
    fn file(this: &Host, name: &str) -> Option<File>;
    /// One line of the interface, for the page.
    #[wasm_bindgen(method)]
    fn say(this: &Host, line: &str);
    #[wasm_bindgen(method)]
    fn dial(this: &Host, socket: u32, address: &str);
    #[wasm_bindgen(method)]
    fn write(this: &Host, socket: u32, record: Vec<u8>);
    #[wasm_bindgen(method)]
    fn close(this: &Host, socket: u32);

    #[derive(Clone)]
    pub type File;
    #[wasm_bindgen(method, catch, js_name = size)]
    fn get_size(this: &File) -> Result<f64, JsValue>;
    #[wasm_bindgen(method, catch, js_name = read)]
    fn read_at(this: &File, bytes: &mut [u8], at: f64) -> Result<usize, JsValue>;
    #[wasm_bindgen(method, catch, js_name = write)]
    fn write_at(this: &File, bytes: &[u8], at: f64) -> Result<(), JsValue>;
    #[wasm_bindgen(method, catch, js_name = truncate)]
    fn set_size(this: &File, size: f64) -> Result<(), JsValue>;
    #[wasm_bindgen(method, catch)]
    fn flush(this: &File) -> Result<(), JsValue>;

    #[wasm_bindgen(js_namespace = console, js_name = error)]
    fn complain(text: &str);
}

impl Host {
    fn now(&self) -> Now {
        let instant = |ms: f64| Instant::from_micros((ms * 1000.0) as u64);
        Now { wall: instant(self.wall_ms()), steady: instant(self.steady_ms()) }
    }
}

impl Reserve for Host {
    fn top_up(&mut self) -> bool {
        self.top_up_reserve()
    }

    fn left(&self) -> f32 {
        self.reserve_left()
    }

    fn spend(&mut self) -> bool {
        self.spend_reserve()
    }

    /// IndexedDB counts each rewritten block anew for a while.
    fn can_overwrite(&self) -> bool {
        false
    }
}

struct Visits {
    is_walk_up: bool,
}

impl Lodging for Visits {
    fn open(&mut self, network: &str, now: Now) -> Result<Engine, Problem> {
        Engine::open(Database::open(format!("visit-{network}.db"))?, now)
    }

    fn is_walk_up(&self) -> bool {
        self.is_walk_up
    }

    fn must_be_asked(&self) -> bool {
        true
    }
}

/// False if these are not the model's bytes.
#[wasm_bindgen]
pub fn supply_model(file: Vec<u8>) -> bool {
    if blake3::hash(&file).to_hex().as_str() == MODEL_HASH {
        harbor_text::supply_model(file);
    }
    harbor_text::has_model()
}

#[wasm_bindgen]
pub struct Phone {
    app: Device,
    host: Host,
    news: Vec<SocketEvent>,
    told: Option<Status>,
    is_walk_up: bool,
}

#[wasm_bindgen]
impl Phone {
    pub fn open(host: Host, is_walk_up: bool) -> Result<Phone, JsError> {
        std::panic::set_hook(Box::new(|panic| complain(&panic.to_string())));
        #[cfg(target_family = "wasm")]
        vfs::install(host.clone())?;
        let reserve: Box<dyn Reserve> = match is_walk_up {
            true => Box::new(host.clone()),
            false => Box::new(spare::Spare::new(Database::open(DATABASE)?, host.clone())),
        };
        let engine = Engine::with_reserve(Database::open(DATABASE)?, reserve, host.now())?;
        Ok(Self {
            app: Device::new(engine, Box::new(Visits { is_walk_up }), DIALS_AT_ONCE, host.now()),
            host,
            news: Vec::new(),
            told: None,
            is_walk_up,
        })
    }

    /// Takes what came with the page: the plan, the address of the gateway that served it, and the JSON of
    /// what the plan's names resolved to. A plan that is older than ours, or another region's, is passed over.
    pub fn introduce(&mut self, plan: Vec<u8>, gateway: Option<String>, names: &str) -> Result<(), JsError> {
        let outcome = self.execute(Input::Own(Command::SetRegion { plan: Base64(plan) }));
        if self.app.status().region.is_none() {
            outcome?;
        }
        if let Some(address) = gateway {
            self.execute(Input::Own(Command::AddGateway { address }))?;
        }
        let names: BTreeMap<_, _> = serde_json::from_str(names).unwrap_or_default();
        self.news.extend(names.into_iter().map(|(name, addresses)| SocketEvent::Resolved(name, addresses)));
        // Ahead of the first dials, which keep the page busy for a while.
        self.tell_status();
        Ok(())
    }

    /// The latest, as it was signed.
    pub fn plan(&mut self) -> Option<Vec<u8>> {
        self.app.engine_mut().signed_plan().ok()?
    }

    /// As [`Device::give_up_calls`], with the JSON of their labels.
    pub fn give_up_calls(&mut self, labels: &str) {
        self.app.give_up_calls(self.host.now(), &serde_json::from_str::<Vec<_>>(labels).unwrap_or_default());
    }

    /// A status comes before the answer to the command that changed it.
    pub fn command(&mut self, line: &str) {
        let outcome = line.parse().and_then(|input| self.execute(input));
        self.tell_status();
        self.say(&outcome.map_or_else(Output::Problem, Output::Answer));
    }

    pub fn opened(&mut self, socket: u32) {
        self.news.push(SocketEvent::Opened(Socket(socket)));
    }

    pub fn heard(&mut self, socket: u32, record: Vec<u8>) {
        self.news.push(SocketEvent::Heard(Socket(socket), record.into()));
    }

    pub fn closed(&mut self, socket: u32) {
        self.news.push(SocketEvent::Closed(Socket(socket)));
    }

    pub fn moved(&mut self) {
        self.news.push(SocketEvent::Moved);
    }

    /// Returns the milliseconds until the next turn is due.
    pub fn turn(&mut self) -> f64 {
        let now = self.host.now();
        self.app.handle_socket_events(now, self.news.drain(..));
        if self.app.patience(now).is_zero() {
            self.app.handle_timeout(now);
        }
        while let Some(action) = self.app.poll_action() {
            match action {
                Action::Dial(socket, candidate) => self.host.dial(socket.0, &candidate.address),
                Action::Write(socket, record) => self.host.write(socket.0, record.into()),
                Action::Close(socket) => self.host.close(socket.0),
                // A page can't see what a name resolves to.
                Action::Resolve(_) => {}
            }
        }
        self.tell_status();
        (self.app.patience(now).as_secs_f64() * 1000.0).ceil()
    }

    fn execute(&mut self, mut input: Input) -> Result<serde_json::Value, Problem> {
        match &mut input {
            Input::Own(Command::CreateIdentity { is_walk_up, .. }) => *is_walk_up = self.is_walk_up,
            // Its keys would be the gateway's to read, and its contacts would not be told.
            Input::Own(Command::Restore { .. } | Command::Passkey { .. }) if self.is_walk_up => {
                return Err(Problem::invalid("a backup can't be restored on a gateway's own page"));
            }
            _ => {}
        }
        self.app.handle_input(self.host.now(), input)
    }

    fn tell_status(&mut self) {
        let status = self.app.status();
        if self.told.as_ref() != Some(&status) {
            self.told = Some(status.clone());
            self.say(&Output::Status(Box::new(status)));
        }
    }

    fn say(&self, output: &Output) {
        self.host.say(&serde_json::to_string(output).expect("an output is plain data"));
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn the_hash_is_that_of_the_model() {
        assert_eq!(blake3::hash(harbor_text::MODEL_FILE).to_hex().as_str(), super::MODEL_HASH);
    }
}
