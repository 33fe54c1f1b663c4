//! A node's disk: the core's records in SQLite, and the bytes of packs in plain files.
//!
//! Bytes are written once, to a place that no record claims, and never moved. A commit syncs them
//! and then claims them in one SQLite transaction, so a crash leaves either the claim and the bytes
//! or unclaimed bytes, which the next start frees.
//!
//! The store has no threads. [`Store`] is shared and never waits for an fsync on behalf of a step;
//! the one [`Committer`] does that. Bytes that went through [`Store::sync`] first cost it nothing.

mod backup;
mod blocks;
mod book;
mod census;
mod claims;
mod commit;
mod copied;
mod directory;
mod durable;
mod error;
mod garbage;
mod growth;
mod heap;
mod incoming;
mod index;
mod inspect;
mod items;
mod joining;
mod keys;
mod layout;
mod log;
mod mend;
mod nearby;
mod old_index;
mod open;
mod passes;
mod read;
mod rebuild;
mod reserve;
mod restore;
mod salvage;
mod sent;
mod skim;
mod sound;
mod stage;
mod store;
mod stowage;
mod summary;
mod survey;
mod table;
mod tally;
mod tree;
mod trust;
mod unmapped;
mod users;
mod vault;
mod verify;

pub use commit::{Committer, Usage};
pub use copied::sync_folder;
pub use directory::{
    DATABASE, FORMAT, MARK, SCRUB_PLACE, STORE_VERSION, Tenant, has_inodes_at_most, may_exist,
    takes_writes,
};
pub use durable::Written;
pub use error::{Damage, Error, Result};
pub use incoming::Incoming;
pub use inspect::Inspection;
pub use items::Items;
pub use joining::{discard, drop_draft, finish_move, relocate, set_aside};
pub use open::{Opened, Options, open, open_thoroughly};
pub use passes::{Copying, STEP_BYTES, Salvaging};
pub use read::{CHUNK_BYTES, Reader};
pub use sent::{SENT, inspect_sent};
pub use sound::{Salvage, SoundItem};
pub use stage::{StagedBytes, Stager};
pub use store::Store;
