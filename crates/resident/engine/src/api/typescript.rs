//! Writes the page's `types.d.ts` and `types.js`, and fails if that changed them.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use harbor_bundle::Class;
use ts_rs::{Config, TS, TypeVisitor};

use super::*;

/// What each command answers. Those that are not here answer null.
#[derive(TS)]
#[expect(dead_code, reason = "only its shape is read")]
struct Answers {
    homes: Vec<String>,
    notices: Vec<Notice>,
    backup: Base64,
    move_out: Base64,
    passkey: Option<Base64>,
    memos: BTreeMap<String, String>,
    bell: Bell,
    card_qr: Vec<String>,
    read_card: Offer,
    read_qr: String,
    add_contact: Conversation,
    make_group: Conversation,
    edit_group: Conversation,
    leave_group: Conversation,
    conversations: Vec<Conversation>,
    family: Vec<Relative>,
    show_register: RegisterView,
    missing_people: Vec<MissingPerson>,
    read_safe_list: SafeList,
    read_position: Degrees,
    bearing: Bearing,
    search: Vec<Found>,
    emergencies: Vec<Found>,
    open: Conversation,
    open_postcards: Conversation,
    messages: Vec<Message>,
    messages_from: Vec<Message>,
    changes: Vec<Message>,
    file: Base64,
    estimate: Option<Estimate>,
    collect: bool,
    decode_photo: Pixels,
    send: Message,
    send_again: Message,
    cancel: Message,
    call: Message,
    queue: Vec<Conversation>,
    plot: Plot,
    send_crew: Message,
    answer_job: Message,
    calls: Vec<Message>,
    call_log: Vec<CallerLog>,
    issue_alert: Alert,
    cancel_alert: Alert,
    read_cap: CapOrder,
    issue_cap: Vec<Alert>,
}

const HEADING: &str =
    "// Generated from crates/resident/engine/src/api by `cargo test -p harbor-engine typescript`.\n";
const COMMANDS: &str = r#"
/** Each command's fields, and then its answer. */
export type Commands = {
  [It in Command | GuestCommand as It["do"]]: [Omit<It, "do">, It["do"] extends keyof Answers ? Answers[It["do"]] : null];
};
"#;

fn constants() -> [(&'static str, usize); 6] {
    [
        ("PAGE_ROWS", PAGE_ROWS),
        ("LONGEST_EMERGENCY_BYTES", Class::Emergency.largest_body_bytes()),
        ("LONGEST_TEXT_BYTES", Class::Normal.largest_body_bytes()),
        ("LARGEST_FILE_BYTES", Class::Bulk.largest_body_bytes() - crate::attachment::LONGEST_HEAD_BYTES),
        ("MOST_PEOPLE", harbor_client::CheckIn::MOST_PEOPLE.into()),
        ("LARGEST_BACKUP_BYTES", LARGEST_BACKUP_BYTES),
    ]
}

/// Every type that it visits and all that those are made of, by name.
struct Declarations(Config, BTreeMap<String, String>);

impl TypeVisitor for Declarations {
    fn visit<T: TS + 'static + ?Sized>(&mut self) {
        if T::output_path().is_some() {
            let text = format!("\n{}export {}\n", T::docs().unwrap_or_default(), T::decl(&self.0));
            if self.1.insert(T::ident(&self.0), text).is_none() {
                T::visit_dependencies(self);
            }
        }
    }
}

#[test]
fn the_page_has_the_types_as_they_are_now() -> std::io::Result<()> {
    let mut found = Declarations(Config::new().with_large_int("number"), BTreeMap::new());
    found.visit::<Command>();
    found.visit::<GuestCommand>();
    found.visit::<Answers>();
    found.visit::<Output>();
    let types: String = found.1.into_values().collect();
    let declared = constants().map(|(name, _)| format!("export const {name}: number;\n")).concat();
    let defined = constants().map(|(name, value)| format!("export const {name} = {value};\n")).concat();

    let mut stale = Vec::new();
    for (name, text) in [("types.d.ts", format!("{declared}{COMMANDS}{types}")), ("types.js", defined)] {
        let text: String =
            format!("{HEADING}\n{text}").lines().flat_map(|line| [line.trim_end(), "\n"]).collect();
        let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../page/web").join(name);
        if !fs::read_to_string(&path).is_ok_and(|old| old == text) {
            fs::write(path, text)?;
            stale.push(name);
        }
    }
    assert!(stale.is_empty(), "{stale:?} were stale, and have been written again: commit them");
    Ok(())
}
