mod play;
mod promises;
mod restores;
