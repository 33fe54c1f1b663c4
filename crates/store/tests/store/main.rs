//! The store on real files.

mod book;
mod crash;
mod cut_starts;
mod damage;
mod device;
mod failed_sync;
mod full_disk;
mod joining;
mod lived;
mod moves;
mod open_packs;
mod packs;
mod restores;
mod reuse;
mod searches;
mod seccomp;
mod support;
mod surroundings;
mod terms;
mod tmpfs;
mod transfers;
mod unreadable;
mod vault;
mod volumes;
mod wear;
