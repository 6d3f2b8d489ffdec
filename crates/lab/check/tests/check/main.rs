mod calls;
mod families;
mod play;
mod promises;
mod restores;
mod stalls;
