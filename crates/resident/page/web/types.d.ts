// Generated from crates/resident/engine/src/api by `cargo test -p harbor-engine typescript`.

export const PAGE_ROWS: number;
export const LONGEST_EMERGENCY_BYTES: number;
export const LONGEST_TEXT_BYTES: number;
export const LARGEST_FILE_BYTES: number;
export const MOST_PEOPLE: number;
export const LARGEST_BACKUP_BYTES: number;

/** Each command's fields, and then its answer. */
export type Commands = {
  [It in Command | GuestCommand as It["do"]]: [Omit<It, "do">, It["do"] extends keyof Answers ? Answers[It["do"]] : null];
};

export type Act = { "kind": "mark", mark: Mark, } | { "kind": "rank", rank: Rank, } | { "kind": "note", text: string, } | { "kind": "crew", step: CrewStep, name: string, };

/**
 * The latest alert of one thread.
 */
export type Alert = {
/**
 * It changes with each update.
 */
id: string,
/**
 * When its first version was issued, in Unix seconds. Alerters name it by this.
 */
thread: number,
/**
 * The name that the plan gives its signer, unless that has been revoked.
 */
from: string | null, state: AlertState, issued_s: number,
/**
 * There is none for a cancellation.
 */
expires_s: number | null,
/**
 * A cancelled alert has those of its last version, if this app had that.
 */
wordings: Array<Wording>, is_test: boolean,
/**
 * Empty for the whole region. A cancelled alert has only those where it is lifted.
 */
nodes: Array<string>,
/**
 * Where a cancelled alert is still in force.
 */
stands_at: Array<string>,
/**
 * When this app last had all changes to it, by this device's clock. There is none while they come as they are made.
 */
checked_s: number | null,
/**
 * It has expired by its date, but a clock that was slow may have given it that.
 */
may_stand: boolean,
/**
 * Its sender's app could not tell the time, so it may be out of date.
 */
is_time_unsure: boolean,
/**
 * The plan no longer lists its signer.
 */
is_from_former_alerter: boolean,
/**
 * It is the resident's own, and waited for a gateway for an unknown time. They should update or cancel it.
 */
is_in_question: boolean,
/**
 * Its area has the resident's home, or the node where they last attached.
 */
is_here: boolean,
/**
 * The resident should be told of it, and has not yet put it away.
 */
is_news: boolean, is_read: boolean,
/**
 * The resident has signed this version.
 */
is_own: boolean,
/**
 * The resident is an alerter, and may update or cancel it by its `thread`.
 */
can_revise: boolean,
/**
 * It is the resident's own, and no node has it yet.
 */
is_waiting: boolean,
/**
 * When the danger begins, in Unix seconds, if that is after it was written.
 */
onset_s: number | null,
/**
 * CAP's words for what to do, how soon, how bad and how sure.
 */
flags: Array<string>,
/**
 * For each wording in turn, the name of the danger, unless its text has that.
 */
events: Array<string>, };

/**
 * What an alert says besides its words.
 */
export type AlertDetails = {
/**
 * When the danger begins, in Unix seconds, if that is after it was written.
 */
onset_s: number | null,
/**
 * CAP's words for what to do, how soon, how bad and how sure.
 */
flags: Array<string>,
/**
 * For each wording in turn, the name of the danger, unless its text has that.
 */
events: Array<string>, };

export type AlertDraft = {
/**
 * The thread that it updates.
 */
thread: number | null,
/**
 * The first is for readers who have none of the languages.
 */
wordings: Array<Wording>, lifetime_s: number, is_test: boolean,
/**
 * Empty for the whole region.
 */
area: Array<Shape>, details: AlertDetails, };

export type AlertState = "current" | "unsure" | "expired" | "cancelled" | "withdrawn" | "all_clear";

/**
 * What each command answers. Those that are not here answer null.
 */
export type Answers = { homes: Array<string>, notices: Array<Notice>, backup: Base64, move_out: Base64, passkey: Base64 | null, memos: { [key in string]: string }, bell: Bell, card_qr: Array<string>, read_card: Offer, read_qr: string, add_contact: Conversation, make_group: Conversation, edit_group: Conversation, leave_group: Conversation, conversations: Array<Conversation>, family: Array<Relative>, show_register: RegisterView, missing_people: Array<MissingPerson>, read_safe_list: SafeList, read_position: Degrees, bearing: Bearing, search: Array<Found>, emergencies: Array<Found>, open: Conversation, open_postcards: Conversation, messages: Array<Message>, messages_from: Array<Message>, changes: Array<Message>, file: Base64, estimate: Estimate | null, collect: boolean, decode_photo: Pixels, send: Message, send_again: Message, cancel: Message, call: Message, queue: Array<Conversation>, plot: Plot, send_crew: Message, answer_job: Message, calls: Array<Message>, call_log: Array<CallerLog>, issue_alert: Alert, cancel_alert: Alert, read_cap: CapOrder, issue_cap: Array<Alert>, };

export type Attachment = { name: string, size_bytes: number,
/**
 * Present if it is safe to show in the page.
 */
picture: Picture | null, };

/**
 * Counts of messages, over all conversations.
 */
export type Attention = { unread: number, open_emergencies: number, unseen_emergencies: number,
/**
 * Those with an open emergency, by whether anybody has taken it.
 */
new_callers: number, taken_callers: number,
/**
 * Those whom this dispatcher has, with later words that nobody has taken.
 */
own_callers_with_news: number, };

export type Base64 = string;

/**
 * As the crow flies.
 */
export type Bearing = { km: number,
/**
 * Clockwise from true north.
 */
degrees: number, };

/**
 * What to give ntfy's app. Whoever has the topic can tell when mail waits for this resident.
 */
export type Bell = {
/**
 * That of the gateway in reach.
 */
server: string, topic: string,
/**
 * On Android, opening it subscribes.
 */
link: string, };

export type Call = { stage: Stage,
/**
 * What its caller chose, if she did.
 */
need: Need | null,
/**
 * At a desk, the latest that a dispatcher gave these words, or else that of their `need`.
 */
rank: Rank,
/**
 * At a desk, what dispatchers and crews have done with these words, the oldest first.
 */
log: Array<Deed>,
/**
 * The dispatchers who have taken or closed it, or for its caller the one who shows it. Two or more acted
 * unawares of each other.
 */
by: Array<string>,
/**
 * This dispatcher is one of them.
 */
is_mine: boolean,
/**
 * It was taken under 0.4.0, by a gateway's word alone. It stays among the new calls, and anyone may take it.
 */
is_unconfirmed: boolean,
/**
 * The name, which may be empty, of one whose key closed it though she is no longer listed. A thief may have that key, so
 * the call stays open.
 */
closed_by_former: string | null,
/**
 * It is more words for an earlier call.
 */
is_follow_up: boolean,
/**
 * For its caller, that call's `id`.
 */
follows: number | null,
/**
 * Nobody has taken these later words, but they have just come to the screen of the colleague who has the call.
 */
is_with_holder: boolean,
/**
 * How far this device's clock went back while it was open. Its place in the queue is that much before `written_at_ms`.
 */
clock_ahead_ms: number,
/**
 * The store's revision when its marks last changed, or 0.
 */
marked_revision: number,
/**
 * At a desk, the key on the caller's card, if they signed the call. It is then in that conversation too.
 */
sender: string | null,
/**
 * The caller's own word, if they chose to give it.
 */
name: string | null,
/**
 * The same.
 */
position: Place | null,
/**
 * At a desk, if it has no position, the last that its caller gave before.
 */
earlier_position: DatedPlace | null,
/**
 * It waited on its caller's device, so she may have written it far from `gateway`.
 */
has_waited: boolean,
/**
 * The clocks that dated it disagreed, and it has the later date.
 */
may_be_older: boolean,
/**
 * Where the caller's app was attached, or abroad that county. For an emergency text, their home.
 */
gateway: string | null, gateway_position: Place | null,
/**
 * It came late or by way of another desk.
 */
may_be_elsewhere: boolean,
/**
 * Another desk that does show it, by its only dispatcher or else by its gateway.
 */
elsewhere: string | null,
/**
 * It is an emergency text to this one device, so no colleague sees it or its marks.
 */
is_unshared: boolean, };

/**
 * What a call may say besides its words.
 */
export type CallDetails = { need?: Need | null,
/**
 * For a call to another county: whether its words also join the resident's open call at home. Without a choice they
 * do, unless that would put a name to them.
 */
tells_own_desk?: boolean | null,
/**
 * Its words and position are this old, as they have waited for another network.
 */
age_s?: number, };

/**
 * All that has happened in one caller's calls, the oldest first.
 */
export type CallerLog = { contact: string, name: string, events: Array<Happening>, };

/**
 * What a CAP file would have this app do.
 */
export type CapOrder = {
/**
 * The file's sender and identifier.
 */
name: string,
/**
 * What has become of it, if it has been issued before. It then does nothing.
 */
issued: Alert | null, draft: AlertDraft | null,
/**
 * For other areas that have their own words.
 */
further_drafts: Array<AlertDraft>, cancels: Array<Alert>,
/**
 * The alerts that it ends only in part, each with just the nodes where it does.
 */
lifts: Array<Alert>,
/**
 * The alerts that it refers to and leaves as they are, if it is an update that says nothing.
 */
leaves: Array<Alert>,
/**
 * Two Unix times that it may be, at which the file gives different alerts. It does nothing until `now_s` is given.
 */
unsure_s: [number, number] | null,
/**
 * How the alert differs from what the file asks.
 */
cautions: Array<string>, };

export type Cause = "invalid" | "no_identity" | "not_found" | "name_taken" | "call_held" | "storage";

/**
 * Wherever a command has a `contact`, it takes a key, a card, or the name of a contact, a desk or a group.
 */
export type Command = { "do": "set_region", plan: Base64, } | { "do": "trust_new_operator", plan: Base64, } | { "do": "add_gateway", address: string, } | { "do": "homes" } | { "do": "change_register", change: RegisterChange, } | { "do": "show_register" } | { "do": "missing_people" } | { "do": "read_safe_list", text: string, } | { "do": "create_identity", name: string, home: string, is_walk_up?: boolean, } | { "do": "passkey", step: PasskeyStep, } | { "do": "rename", name: string, } | { "do": "backup", passphrase: string, with_files: boolean, } | { "do": "move_out", passphrase: string, } | { "do": "restore", backup: Base64, passphrase: string, } | { "do": "publish_plan" } | { "do": "issue_alert", draft: AlertDraft, } | { "do": "cancel_alert", thread: number, } | { "do": "read_cap", file: Base64, everywhere: boolean, now_s: number | null, } | { "do": "issue_cap", file: Base64, everywhere: boolean, now_s: number | null, } | { "do": "mark_alert_read", id: string, } | { "do": "notices" } | { "do": "post_notice", draft: NoticeDraft, } | { "do": "bell", language: string, } | { "do": "stop_bell" } | { "do": "set_memo", key: string, text: string, } | { "do": "memos" } | { "do": "card_qr", link: string | null, } | { "do": "read_card", text: string, } | { "do": "read_qr", width: number, pixels: Base64, } | { "do": "add_contact", card: string, name: string, replace: boolean, } | { "do": "set_trust", contact: string, trust: Trust, } | { "do": "agree", contact: string, } | { "do": "give_name", is_given: boolean, } | { "do": "set_family", contact: string, is_family: boolean, } | { "do": "family" } | { "do": "read_position", text: string, } | { "do": "bearing", from: Degrees, to: Degrees, } | { "do": "unblock", contact: string, } | { "do": "make_group", label: Label, name: string, members: Array<string>, } | { "do": "edit_group", group: string, name?: string | null, add?: Array<string>, remove?: Array<string>, } | { "do": "leave_group", group: string, } | { "do": "conversations", search: string,
/**
 * Null gives all of them at once, as each message that comes between two pages changes their order.
 */
skip: number | null, without_emergencies?: boolean, } | { "do": "search", words: string, skip: number, } | { "do": "emergencies", only_handled: boolean, skip: number, } | { "do": "open", contact: string, } | { "do": "open_postcards", who: string,
/**
 * Two letters. The office adds its own words to her postcards in this language too, if it knows it.
 */
language: string, } | { "do": "messages", contact: string, before: number | null, } | { "do": "messages_from", contact: string, first: number, } | { "do": "changes", contact: string | null, after: number, } | { "do": "file", message: number, } | { "do": "estimate", contact: string, bytes: number, } | { "do": "decode_photo", bytes: Base64, } | { "do": "send", contact: string, label: Label, content: Content, } | { "do": "text_desks", label: Label, words: string, } | { "do": "call", label: Label, words: string, with_name: boolean, position: Degrees | null, details?: CallDetails, } | { "do": "share_name", is_shared: boolean, } | { "do": "queue", section: Section, skip: number, only?: Only | null, } | { "do": "rank_calls", messages: Array<number>, rank: Rank, } | { "do": "send_crew", message: number, crew: string, label: Label, } | { "do": "answer_job", message: number, is_done: boolean, words: string, label: Label, } | { "do": "calls", with_closed: boolean, after: number, } | { "do": "call_log", skip: number, } | { "do": "note_call", message: number, text: string, } | { "do": "mark_calls", messages: Array<number>, mark: Mark, take_over: boolean,
/**
 * The highest `marked_revision` of the calls as they were shown. No later mark is taken over.
 */
seen: number | null, } | { "do": "show_calls" } | { "do": "attend" } | { "do": "plot" } | { "do": "send_again", message: number, } | { "do": "cancel", message: number, } | { "do": "collect" } | { "do": "use_here" } | { "do": "mark_read", contact: string, revision: number, in_sight: [number, number] | null, } | { "do": "mark_handled", contact: string, revision: number, } | { "do": "set_handled", message: number, is_handled: boolean, } | { "do": "clear", contact: string, revision: number | null, } | { "do": "erase", message: number, };

/**
 * Whether private texts and files may be sent, where one of the two is a walk-up identity.
 */
export type Consent = "needless" | "forbidden" | "awaits_us" | "given";

export type Content = { "text": string } | { "emergency": string } | { "file": { name: string, bytes: Base64, } } | { "item": { item: Item, words: string, } };

export type Conversation = { key: string,
/**
 * The resident's name for them, their desk's name, their own with a warning, or else the start of their key.
 */
name: string, is_named: boolean,
/**
 * What they call themselves. Nothing confirms it, and no command takes it for a contact.
 */
claimed_name: string | null, is_family: boolean, party: Party,
/**
 * Only with [`Party::Group`].
 */
group: Group | null,
/**
 * The name that was taken from this key and given to another.
 */
former_name: string | null,
/**
 * Empty, like the safety number, unless they are a [`Party::Person`].
 */
card: string, home: string, trust: Trust, is_desk: boolean, is_walk_up: boolean, consent: Consent, safety_number: string, unread: number, first_unread: number | null,
/**
 * Ours that were refused, expired or withheld, and have not been sent again.
 */
failed: number,
/**
 * Those that are not yet read, or at a desk or from a stranger not yet closed.
 */
open_emergencies: number,
/**
 * The one of them that was written first, and when.
 */
emergency: Message | null, emergency_at_ms: number | null,
/**
 * In order of writing: the first and the latest of the open ones, or with [`Party::Dispatch`] the resident's
 * latest call and the words that followed it.
 */
calls: Array<Message>,
/**
 * The revision at which its messages were last cleared.
 */
cleared: number, last: Message | null, };

export type CrewStep = "sent" | "on_the_way" | "done";

export type DatedPlace = { place: Place, written_at_ms: number, };

/**
 * A line of a call's log.
 */
export type Deed = {
/**
 * By its dispatcher's clock.
 */
at_ms: number,
/**
 * Her name, which is empty if no plan here has had it.
 */
by: string, act: Act,
/**
 * It is above that of each deed that she knew of. It is zero for a mark.
 */
order: number,
/**
 * Its call had no room for it, so no colleague has it.
 */
is_only_here: boolean, };

export type Degrees = { latitude: number, longitude: number, };

export type Desk = { key: string, name: string,
/**
 * An emergency goes to this desk unless the resident chooses otherwise.
 */
is_default: boolean, };

/**
 * A way to call for help through a gateway in reach that the app's plan doesn't vouch for.
 */
export type Detour = { "by": "visit", network: string, name: string, has_treaty: boolean, } | { "by": "page", address: string,
/**
 * Otherwise a call must be written again there.
 */
takes_calls: boolean, };

/**
 * How to find the position in a message.
 */
export type Directions = {
/**
 * A `geo:` link, which a map app opens.
 */
link: string,
/**
 * The gateway that the app last used, and the way from there, if the plan says where on Earth it is.
 */
gateway: string | null, bearing: Bearing | null, };

/**
 * How long a file would take.
 */
export type Estimate = "refused" | number;

/**
 * What an office says of a postcard. A later one in this list outranks an earlier, whichever office says it.
 */
export type Fate = "forgotten" | "no_way" | "over_quota" | "refused" | "stopped" | "handed" | "returned";

export type Folded = { text: string | null, file: Attachment | null, item: Item | null, directions: Directions | null, };

/**
 * A message that was looked for, and where it is.
 */
export type Found = { conversation: Conversation, message: Message, };

export type Group = {
/**
 * The resident is a member, and so can write to it and change it.
 */
is_joined: boolean,
/**
 * The app has been restored, and no member has yet said whether the list is still right.
 */
is_from_backup: boolean,
/**
 * Some word about the list is only on this device so far.
 */
is_unsaved: boolean, members: Array<Member>,
/**
 * Those who say that they are members, which no member has confirmed. They get none of the resident's posts.
 */
claimants: Array<Member>, };

/**
 * What a line of a group has besides the rest.
 */
export type GroupLine = {
/**
 * Who wrote it, is awaited, or made the change. It is null for ours, and for a change that another has passed on.
 */
from: Member | null,
/**
 * Of ours, one for each member to whom it went.
 */
copies: Array<MemberCopy>,
/**
 * Of ours, how many members have no copy, leaving aside those whom the resident added later.
 */
left_out: number, change: ListChange | null, };

export type GuestCommand = { "do": "visit", network: string, } | { "do": "as_guest", network: string, command: Command, };

/**
 * A file on its way from this device to the gateway.
 */
export type Handover = { message: number, percent: number, };

export type Happening = { at_ms: number,
/**
 * `written`, `arrived`, `taken`, `put_back`, `closed`, `rank`, `note`, `reply`, `crew_sent`, `crew_on_the_way` or `crew_done`.
 */
event: string, author: string, text: string,
/**
 * The need of a call, what became of a reply, or the dispatcher who heard from a crew.
 */
detail: string, };

export type Item = { "kind": "check_in", needs_supplies: boolean,
/**
 * How many it speaks for.
 */
people: number | null,
/**
 * It takes the place of its sender's earlier calls for supplies, which otherwise stand.
 */
replaces_need: boolean,
/**
 * The id of an earlier line, whose call for supplies it says again after a restore. A command's is ignored.
 */
repeats?: number, } | { "kind": "ask" } | { "kind": "need_ended" } | { "kind": "earlier_emergency" } | { "kind": "position", at: Degrees, } | { "kind": "missing", who: string, name: string, is_closed: boolean, } | { "kind": "postcard", to: string, name: string, language: string, number: number,
/**
 * How long before this try it was written.
 */
age_s: number,
/**
 * These two are known only to its sender: the names of the offices that it has gone to, and their word.
 */
offices: Array<string>, fate: Fate | null, } | { "kind": "open_postcards", name: string, language: string, postcards: Array<OpenPostcard>, } | { "kind": "post_fate", number: number, fate: Fate, } | { "kind": "post_answer", from: string, number: number,
/**
 * A file, or the end of its words, has been left out.
 */
is_partial: boolean, } | { "kind": "card", name: string, card: string, };

/**
 * The message's text has its caller, their place and their words. Any that don't fit follow as emergency texts.
 */
export type Job = { number: number, at: Degrees | null, };

export type JsonValue = number | string | boolean | Array<JsonValue> | { [key in string]: JsonValue } | null;

/**
 * A random number that the caller gives each message, so that it can repeat a send whose answer was lost.
 */
export type Label = number;

/**
 * Anyone could have left it, under any name.
 */
export type LeftMessage = { name: string,
/**
 * Write to this to answer.
 */
card: string, words: string, at_ms: number, };

export type ListChange = { name: string | null, added: Array<Member>, removed: Array<Member>, };

export type LookUp = { who: string, has_word: boolean, at_ms: number, progress: Progress, records: Array<SafeRecord>,
/**
 * The words that the resident has left, and how far they have got.
 */
message: [string, Progress] | null, };

export type Mark = "new" | "taken" | "closed";

export type Me = { key: string, name: string, home: string,
/**
 * The name and the card, as a text to share.
 */
card: string, is_desk: boolean, is_alerter: boolean,
/**
 * The plan lists this dispatcher with another home than their identity's, so no call reaches them.
 */
is_listed_elsewhere: boolean,
/**
 * The identity was made on a page that a gateway served, so that gateway may know its keys.
 */
is_walk_up: boolean,
/**
 * Whether the desks may have the resident's name, if they have said.
 */
shares_name: boolean | null,
/**
 * A first message says who it is from.
 */
gives_name: boolean, };

/**
 * Someone who is in a group or has written to it.
 */
export type Member = { key: string,
/**
 * Unless they are a contact, it is the word of whoever added them, or empty.
 */
name: string, is_contact: boolean, is_me: boolean, is_blocked: boolean, is_walk_up: boolean,
/**
 * The resident has given their name to another key, so this one gets none of her posts.
 */
is_replaced: boolean, standing: Standing,
/**
 * These two only in a [`Group`]. No treaty of the resident's county reaches theirs.
 */
lacks_treaty: boolean, card: string | null, };

export type MemberCopy = { to: Member, state: State, };

/**
 * A line of a conversation: a message, a gap where one belongs, or a notice.
 */
export type Message = { id: number,
/**
 * A conversation is in the order of these, as texts. That is the order of its ids, unless an app was restored.
 */
place: string,
/**
 * When it last changed.
 */
revision: number, contact: string,
/**
 * The resident's name for the contact, or empty.
 */
name: string,
/**
 * These two are as in the [`Conversation`].
 */
claimed_name: string | null, is_walk_up: boolean, state: State,
/**
 * Whose word it is that its lifetime has passed. Until the app has counted that, it is still sent or awaited.
 */
overdue: Overdue | null,
/**
 * Theirs, and some clock says that it was written while they were blocked.
 */
may_be_from_block: boolean,
/**
 * What a line of [`State::Folded`] holds, in place of `text`, `file` and `item`.
 */
folded: Folded | null,
/**
 * On a `restored` line: what is above it and below it was written on two copies of their app, so the order may be wrong.
 */
is_divider: boolean,
/**
 * How many messages the line stands for. Only a long gap has more than one.
 */
count: number,
/**
 * Unix time at which it was written here, or came here.
 */
at_ms: number,
/**
 * Unix time at which it was written. It is never after `at_ms`.
 */
written_at_ms: number,
/**
 * From its writing until it came here. It errs low.
 */
travelled_s: number, is_emergency: boolean,
/**
 * While it is saved, how many machines were last known to have it: 1, or 2 for two or more. A post has the least of
 * its saved copies'. A change of this is no change of revision.
 */
machines: number | null,
/**
 * An emergency of ours that is past an allowance, and travels as an ordinary text.
 */
is_demoted: boolean,
/**
 * An emergency of theirs that is not yet dealt with. Dealing with it is no change of revision.
 */
is_open: boolean, handled_at_ms: number | null,
/**
 * It failed, and a copy has been sent.
 */
is_resent: boolean,
/**
 * It has no text, and says that its sender has agreed. Only 0.4.0 and earlier sent those.
 */
is_agreement: boolean, text: string | null, file: Attachment | null, item: Item | null,
/**
 * If the item is a position.
 */
directions: Directions | null,
/**
 * Why it was refused, or while it is waiting, why the gateway can't save it.
 */
refusal: Refusal | null,
/**
 * A call of ours, or any emergency of theirs.
 */
call: Call | null,
/**
 * The dispatcher who wrote this reply to a call, unless it is ours.
 */
author: string | null,
/**
 * For a colleague's reply, whether its caller's app is known to have it.
 */
is_confirmed: boolean | null,
/**
 * For a reply to our call, the plan had dropped its dispatcher when it came. She may have written it before that.
 */
is_by_former: boolean,
/**
 * A dispatcher has given it to a crew.
 */
job: Job | null,
/**
 * Of any line in a group, whose key is then the `contact`.
 */
group: GroupLine | null, };

/**
 * All the reports under one address: the resident's own, or at a desk everyone's.
 */
export type MissingPerson = { who: string, is_open: boolean,
/**
 * The oldest first.
 */
reports: Array<MissingReport>,
/**
 * With any of these she is reported safe, which closes nothing.
 */
records: Array<SafeRecord>, look_up: Progress, };

export type MissingReport = {
/**
 * The conversation that it is in, which is with its dispatcher or its asker.
 */
contact: string, contact_name: string, state: State, who: string, name: string, words: string, written_at_ms: number, is_closed: boolean, };

/**
 * All but the first can wait.
 */
export type Need = "life" | "medicine" | "supplies" | "transport" | "information";

/**
 * The notice that holds for one kind and place.
 */
export type Notice = { kind: NoticeKind, place: string,
/**
 * The name of a gateway near that place.
 */
near: string | null, hours: string, text: string,
/**
 * The name that the plan gives its signer.
 */
from: string,
/**
 * In Unix seconds.
 */
posted_s: number, expires_s: number, };

export type NoticeBoard = {
/**
 * How many notices are up.
 */
count: number,
/**
 * It moves whenever any changes.
 */
revision: number,
/**
 * The gateway has given all that it had when the app attached.
 */
is_whole: boolean,
/**
 * The places that the resident may post for, if they may post. With none, that is any.
 */
places: Array<string> | null,
/**
 * How many of their own no gateway has yet.
 */
waiting: number, };

export type NoticeDraft = { kind: NoticeKind,
/**
 * It may be empty if the resident may post for only one.
 */
place: string,
/**
 * A gateway near it. With none, it is listed first everywhere.
 */
near: string | null, hours: string, text: string,
/**
 * Zero takes down the notice of this kind for this place.
 */
lifetime_s: number, };

export type NoticeKind = "water" | "food" | "fuel" | "shelter" | "road_closed" | "other";

/**
 * A card that was found in a text.
 */
export type Offer = { card: string,
/**
 * The name that stood beside it, or empty.
 */
name: string,
/**
 * The resident's name for them, if they have one already.
 */
known_as: string | null, };

/**
 * The callers of a queue who have this rank, or have named this need.
 */
export type Only = { "rank": Rank } | { "need": Need };

/**
 * What an office needs to know of a postcard, so as to place its answers.
 */
export type OpenPostcard = { to: string, number: number, age_s: number,
/**
 * Otherwise no office has told its fate.
 */
is_handed: boolean, };

export type Output = { "answer": JsonValue } | { "problem": Problem } | { "status": Status };

export type Overdue = "device" | "gateway" | "device_and_gateway" | "date" | "age" | "unconfirmed" | "untimed";

export type Pace = "offline" | "displaced" | "unknown" | "fast" | "slow" | "no_path";

/**
 * What stands at the other end of a conversation.
 */
export type Party = "person" | "unidentified" | "dispatch" | "caller" | "group" | "outside";

/**
 * A `key` is the 32 bytes that the passkey gives through WebAuthn's PRF.
 */
export type PasskeyStep = { "kind": "handle", name: string, home: string | null, } | { "kind": "create", handle: Base64, key: Base64, name: string, } | { "kind": "seal", handle: Base64, key: Base64, } | { "kind": "recover", handle: Base64, key: Base64, blob: Base64 | null, };

export type Phrase = {
/**
 * English, in which `{span}` stands for the minutes.
 */
template: string,
/**
 * Rounded, so that the line doesn't change with every second.
 */
minutes: number, };

export type Picture = { media_type: string, width: number, height: number, };

export type Pin = { contact: string, east_km: number, north_km: number,
/**
 * Otherwise it is their gateway's position.
 */
is_exact: boolean, is_taken: boolean, };

export type Pixels = { width: number, rgba: Base64, };

/**
 * On the plan's grid, and on the Earth if the plan says where its grid is.
 */
export type Place = { east_km: number, north_km: number, degrees: Degrees | null, };

/**
 * The nodes that a caller can be at, and every caller who has an open call.
 */
export type Plot = { gateways: Array<[string, Place]>, callers: Array<Pin>,
/**
 * Of the grid, if the plan has a place on Earth.
 */
origin: Degrees | null, };

/**
 * A record that this app has posted.
 */
export type Posting = { who: string, has_word: boolean, is_second_hand: boolean,
/**
 * `None` while it is being taken back. The posting goes once that is done.
 */
record: SafeRecord | null, progress: Progress,
/**
 * When others have looked it up.
 */
asked_at_ms: Array<number>, messages: Array<LeftMessage>, };

export type Problem = { cause: Cause,
/**
 * For the resident to read.
 */
text: string, };

/**
 * How far a record, a look-up or a message has got.
 */
export type Progress = "waiting" | "limited" | "on_its_way" | "done";

/**
 * The most urgent is first. A caller has the most urgent rank of her open words.
 */
export type Rank = "life" | "usual" | "lesser";

export type Reach = { pace: Pace, text: string, phrases: Array<Phrase>, };

export type Refusal = {
/**
 * One of a few fixed sentences, which the page translates.
 */
reason: string, retry_at_ms: number | null,
/**
 * If it was too large: the size of a file that would have fitted, under any name.
 */
largest_bytes: number | null,
/**
 * It was waiting when the app started. If that was from a copy, the app that was copied may have sent it.
 */
may_have_gone: boolean, };

export type RegisterChange = { "kind": "post", who: string, word: string, name: string, needs_supplies: boolean, people: number | null, words: string, } | { "kind": "post_for", who: string, name: string, } | { "kind": "take_back", who: string, } | { "kind": "look_up", who: string, word: string, } | { "kind": "leave_message", who: string, words: string, } | { "kind": "stop_looking", who: string, } | { "kind": "report_missing", who: string, name: string, words: string, } | { "kind": "close_reports", who: string, } | { "kind": "mark_read" };

export type RegisterNews = {
/**
 * Rises with each change, while the app runs.
 */
revision: number,
/**
 * Records, messages and others' look-ups that have come.
 */
unread: number, };

export type RegisterView = {
/**
 * The latest first, as in every list here.
 */
postings: Array<Posting>, look_ups: Array<LookUp>, };

/**
 * Someone whom the resident checks in to, who has her call for supplies, or who has checked in to her or asked after
 * her. A message that has been erased is here without its words.
 */
export type Relative = { conversation: Conversation,
/**
 * Their latest message of any kind, and their latest check-in.
 */
heard: Message | null, check_in: Message | null,
/**
 * Their calls for supplies, oldest first, until they have said that those are over, and the latest of them.
 */
needs: Array<Message>, need: Message | null,
/**
 * Their latest emergency, unless they have checked in as safe since.
 */
emergency: Message | null,
/**
 * "I'm safe" is the latest that they are known to have written.
 */
is_safe: boolean,
/**
 * The app has gone back in time, and theirs has yet to restate all that stands.
 */
is_from_backup: boolean,
/**
 * The same, as a block has discarded a check-in or an emergency of theirs.
 */
is_from_block: boolean,
/**
 * The app has gone back in time, so they may hold a call of the resident's that it has forgotten.
 */
is_ours_from_backup: boolean,
/**
 * The same of the resident's to them.
 */
our_check_in: Message | null, our_needs: Array<Message>, our_need: Message | null,
/**
 * When she asked after them, if nothing has come that they wrote since.
 */
asked: Message | null,
/**
 * They have asked after her since her last check-in that has not failed.
 */
is_asking: boolean,
/**
 * Nothing has come that they wrote in the last six hours.
 */
is_silent: boolean,
/**
 * They are of her family and silent, or their row is in doubt, and she has no question on its way or from the last hour.
 */
is_worth_asking: boolean, };

/**
 * What the device has room for.
 */
export type Room = "ample" | "no_files" | "only_emergencies";

/**
 * What a volunteer's spreadsheet holds.
 */
export type SafeList = {
/**
 * A name and an address, for each address of each person who agreed.
 */
people: Array<[string, string]>,
/**
 * The line of each row or address that is left out, and why.
 */
left_out: Array<[number, string]>, };

export type SafeRecord = {
/**
 * Its writer's word, as are all of these but the last two.
 */
name: string, written_at_ms: number, needs_supplies: boolean, people: number | null, words: string, is_second_hand: boolean,
/**
 * With neither of these, it is not verified.
 */
has_word: boolean,
/**
 * The reader's name for the contact who signed it.
 */
signed_by: string | null, };

/**
 * A part of a desk's queue. A caller is in one of them while any of their calls is open.
 */
export type Section = "new" | "taken" | "mine";

/**
 * Points are a latitude and a longitude.
 */
export type Shape = { "near": { node: string, km: number, } } | { "circle": { centre: [number, number], km: number, } } | { "polygon": Array<[number, number]> } | { "holed": { outline: Shape, holes: Array<Array<[number, number]>>, } };

export type Stage = "waiting" | "saved" | "nobody_yet" | "expired" | "shown" | "taken" | "closed";

export type Standing = "listed" | "unaware" | "unlisted";

export type State = "waiting" | "saved" | "delivered" | "expired" | "refused" | "cancelled" | "replaced" | "withheld" | "forgotten" | "colleagues" | "received" | "folded" | "unreadable" | "pending" | "missing" | "elsewhere" | "discarded" | "vacant" | "key_changed" | "restored" | "list_changed";

export type Status = { revision: number, region: string | null, me: Me | null,
/**
 * The nearest to the resident first.
 */
desks: Array<Desk>,
/**
 * Their keys.
 */
post_offices: Array<string>,
/**
 * The plan has a desk that takes calls. With an older plan, send an emergency text to `desks`.
 */
can_call: boolean,
/**
 * This dispatcher is in another county, and has had a call that her plan is perhaps too old to open.
 */
has_unopened_call: boolean,
/**
 * The plan says where on Earth its grid is, so a call can carry a position.
 */
takes_positions: boolean,
/**
 * The node that the app is attached to, or its county if that is another.
 */
gateway: string | null,
/**
 * The network of that other county, as in `visits`. Its alerts are among ours, and a call should be made there.
 */
host: string | null,
/**
 * The other counties that mail can reach.
 */
counties: Array<string>,
/**
 * Where that is, if the plan says.
 */
gateway_position: Degrees | null,
/**
 * While there is none: why the last thing that answered was of no use, such as another region's gateway.
 */
turned_away: string | null,
/**
 * While there is none: another way to call for help.
 */
detour: Detour | null, visits: Array<Visit>, register: RegisterNews,
/**
 * What the network can do now, across the region.
 */
network: Reach,
/**
 * The same for the conversations that were opened last, by key.
 */
reach: { [key in string]: Reach }, handover: Handover | null,
/**
 * Set while the app can't use its disk. It keeps trying.
 */
failure: string | null, room: Room,
/**
 * There is no room even for the calls and emergencies that come, so they stay with the node.
 */
leaves_emergencies: boolean,
/**
 * [`super::Command::MoveOut`] has made a backup, and nothing has come here since.
 */
is_moved_out: boolean,
/**
 * Some mail has come since a restore that did not open. It holds until the memo `unopened mail` is emptied.
 */
has_unopened_mail: boolean,
/**
 * No gateway has told the restored app whom its other device blocked. It holds until one does, or the memo
 * `no roster` is emptied.
 */
may_lack_blocks: boolean, attention: Attention,
/**
 * The newest first. Those that have ended stay for a day.
 */
alerts: Array<Alert>,
/**
 * The app is at a host, which has yet to bring all of its own county's alerts.
 */
awaits_alerts: boolean, notices: NoticeBoard,
/**
 * The serial of the app's plan.
 */
plan: number | null,
/**
 * That of the gateway's newest. It comes after the gateway's alerts.
 */
gateway_plan: number | null,
/**
 * Whether the gateway has on its disk the plan that this app last published, once it has said.
 */
is_published: boolean | null, };

export type Trust = "stranger" | "accepted" | "verified" | "blocked";

/**
 * A second identity, in another network. It shares no key, contact or message with the resident's own.
 */
export type Visit = {
/**
 * The network's founding key, in hex.
 */
network: string, name: string,
/**
 * Its gateways also take the resident's own identity.
 */
has_treaty: boolean,
/**
 * The resident was last in this network. Neither a lost link nor a restart changes that.
 */
is_here: boolean,
/**
 * A call should be made here, as the resident is in this host and it has desks.
 */
takes_calls: boolean,
/**
 * The device could not store it, so it ends with the app.
 */
is_temporary: boolean, status: Status, };

export type Wording = {
/**
 * A tag such as `en` or `pt-BR`, or empty if it is not known.
 */
language: string, text: string, };
