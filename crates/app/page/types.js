// The shapes of the app's interface. `src/api` defines them, and says what each field means.

/**
 * @typedef {object} Status
 * @property {number} revision
 * @property {string?} region
 * @property {Me?} me
 * @property {{key: string, name: string, is_default: boolean}[]} desks
 * @property {string?} gateway
 * @property {Reach} network
 * @property {Record<string, Reach>} reach
 * @property {{message: number, percent: number}?} handover
 * @property {string?} failure
 */

/** @typedef {{key: string, name: string, home: string, card: string, is_desk: boolean}} Me */
/** @typedef {{pace: "offline" | "unknown" | "fast" | "slow" | "no_path", text: string}} Reach */
/** @typedef {"stranger" | "accepted" | "verified" | "blocked"} Trust */

/**
 * @typedef {object} Conversation
 * @property {string} key
 * @property {string} name
 * @property {string} card
 * @property {string} home
 * @property {Trust} trust
 * @property {boolean} is_desk
 * @property {string} safety_number
 * @property {number} unread
 * @property {number?} emergency_at_ms
 * @property {Message?} last
 */

/** @typedef {"waiting" | "saved" | "delivered" | "expired" | "refused" | "withheld"} OwnState */
/** @typedef {"unreadable" | "pending" | "missing" | "vacant" | "key_changed" | "restored"} NoticeState */

/**
 * @typedef {object} Message
 * @property {number} id
 * @property {number} revision
 * @property {string} contact
 * @property {OwnState | NoticeState | "received"} state
 * @property {number} at_ms
 * @property {number} travelled_s
 * @property {boolean} is_emergency
 * @property {string?} text
 * @property {Attachment?} file
 * @property {{reason: string, retry_at_ms: number?}?} refusal
 */

/** @typedef {{name: string, size_bytes: number, picture: Picture?}} Attachment */
/** @typedef {{media_type: string, width: number, height: number}} Picture */
/** @typedef {{text: string} | {emergency: string} | {file: {name: string, bytes: string}}} Content */

/**
 * Each command's fields, and then its answer.
 * @typedef {object} Commands
 * @property {[{plan: string}, null]} set_region
 * @property {[object, string[]]} homes
 * @property {[{name: string, home: string}, null]} create_identity
 * @property {[{name: string}, null]} rename
 * @property {[{passphrase: string, with_files: boolean}, string]} backup
 * @property {[{backup: string, passphrase: string}, null]} restore
 * @property {[object, string[]]} card_qr
 * @property {[{width: number, pixels: string}, string]} read_qr
 * @property {[{card: string, name: string, replace: boolean}, Conversation]} add_contact
 * @property {[{contact: string, trust: Trust}, null]} set_trust
 * @property {[{search: string, skip: number}, Conversation[]]} conversations
 * @property {[{contact: string}, Conversation]} open
 * @property {[{contact: string, before: number?}, Message[]]} messages
 * @property {[{contact: string, after: number}, Message[]]} changes
 * @property {[{message: number}, string]} file
 * @property {[{contact: string, label: number, content: Content}, Message]} send
 * @property {[{contact: string, revision: number}, null]} mark_read
 * @property {[{contact: string, revision: number}, null]} mark_handled
 * @property {[{contact: string}, null]} clear
 */

/** @typedef {{answer: unknown} | {problem: {cause: string, text: string}} | {status: Status}} Output */

/** The most rows in one answer. */
export const PAGE_ROWS = 200;
export const LONGEST_EMERGENCY_BYTES = 199;
export const LARGEST_FILE_BYTES = 8 * 1024 * 1024;
export const LARGEST_BACKUP_BYTES = 256 * 1024 * 1024;
