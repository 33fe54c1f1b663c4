//! A rehearsing node's account of what it did, stamped with the host's clock, for the audit.
//!
//! The log is written straight to the kernel, so it survives the node's death, but is not synced.
//! Each entry is COBS-framed postcard, so one that a kill cut short spoils no other. Only the
//! program that wrote a log reads it.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;

use corvid_core::ids::{NodeId, PackId, StartId};
use corvid_core::io::Notice;
use corvid_core::pack::SharedManifest;
use corvid_core::time::Millis;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::clock::host_ns;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    /// The host's `CLOCK_BOOTTIME`.
    pub host_ns: u64,
    /// The node's clock at the same moment.
    pub local: Millis,
    pub event: Event,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Event {
    /// The node's clock read 0, and its disk had these packs whole. The list makes up for a
    /// `Stored` or `Dropped` that a kill kept out of the log.
    Started {
        start: StartId,
        packs: Vec<SharedManifest>,
    },
    /// Logged after its commit, and before anything that reveals it.
    Stored(SharedManifest),
    /// Logged after its commit, and before the bytes are freed.
    Dropped(PackId),
    /// Stands for [`Notice::Saved`], whose manifest would make the log nearly twice as long.
    Saved {
        pack: PackId,
        items: usize,
    },
    Notice(Notice),
    LinkUp(NodeId),
    LinkDown(NodeId),
    /// For this long until now, a commit was under way.
    SlowCommit {
        ns: u64,
    },
    /// For this long until now, the engine was at one turn, and took no new input.
    Busy {
        ns: u64,
    },
}

impl From<&Notice> for Event {
    fn from(notice: &Notice) -> Self {
        match notice {
            Notice::Saved(manifest) => {
                Self::Saved { pack: manifest.id, items: manifest.items.len() }
            }
            other => Self::Notice(other.clone()),
        }
    }
}

pub(crate) struct EventLog(File);

impl EventLog {
    pub fn open(path: &Path) -> io::Result<Self> {
        let mut file = File::options().append(true).create(true).open(path)?;
        // Ends whatever the last process left half written.
        file.write_all(&[0])?;
        Ok(Self(file))
    }

    pub fn append(&self, local: Millis, events: impl IntoIterator<Item = Event>) -> io::Result<()> {
        let host_ns = host_ns();
        let mut bytes = Vec::new();
        for event in events {
            let entry = Entry { host_ns, local, event };
            bytes.extend(postcard::to_stdvec_cobs(&entry).map_err(io::Error::other)?);
        }
        (&self.0).write_all(&bytes)
    }
}

/// Every whole entry, in the order written.
pub fn read(path: &Path) -> io::Result<Vec<Entry>> {
    read_frames(path)
}

/// The same for any file of COBS-framed postcard.
pub fn read_frames<T: DeserializeOwned>(path: &Path) -> io::Result<Vec<T>> {
    let mut bytes = fs::read(path)?;
    let frames = bytes.split_inclusive_mut(|&byte| byte == 0).filter(|f| f.ends_with(&[0]));
    Ok(frames.filter_map(|frame| postcard::from_bytes_cobs(frame).ok()).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_entry_cut_short_spoils_no_other() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let [first, cut, last] = [1, 2, 3].map(|peer| Event::LinkUp(NodeId(peer)));
        EventLog::open(file.path()).unwrap().append(0, [first.clone(), cut]).unwrap();
        file.as_file().set_len(file.as_file().metadata().unwrap().len() - 3).unwrap();
        EventLog::open(file.path()).unwrap().append(0, [last.clone()]).unwrap();
        let events: Vec<_> = read(file.path()).unwrap().into_iter().map(|e| e.event).collect();
        assert_eq!(events, [first, last]);
    }
}
