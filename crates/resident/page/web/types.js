// Generated from crates/resident/engine/src/api by `cargo test -p harbor-engine typescript`.

export const PAGE_ROWS = 200;
export const LONGEST_EMERGENCY_BYTES = 199;
export const LONGEST_TEXT_BYTES = 8192;
export const LARGEST_FILE_BYTES = 8388348;
export const MOST_PEOPLE = 31;
export const LARGEST_BACKUP_BYTES = 268435456;
