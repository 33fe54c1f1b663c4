//! Pack fetches: a slice at a time in each direction of a session, the lowest rank first, resuming
//! from what is on disk.

use corvid_core::ids::{NodeId, PackId};
use corvid_core::io::Event;
use corvid_core::pack::SharedManifest;
use corvid_core::time::SECOND;

use super::process::Stimulus;
use super::sessions::{Session, framed};
use super::{Happening, World};
use crate::agenda::{Micros, micros};
use crate::network::{Direction, Traffic};

/// A pack's id, an offset and a rank, and the header of the answer.
const REQUEST_BYTES: u64 = 2 * framed(24);
/// A transfer that waits for a frozen node looks again after this long.
const FROZEN_RETRY: Micros = micros(SECOND);
const CLEARING_RETRY: Micros = micros(SECOND / 10);

/// The packs that were asked of one sender.
#[derive(Debug, Default)]
pub struct Queue {
    /// In the order of asking.
    requests: Vec<Request>,
    /// A slice is on its way.
    is_busy: bool,
}

#[derive(Clone, Debug)]
struct Request {
    manifest: SharedManifest,
    size: u64,
    rank: u64,
    /// When the answer's first byte can arrive. It overtakes nothing before then.
    earliest: Micros,
}

/// A second's worth of a pack, or less. A cut loses it whole.
#[derive(Clone, Copy, Debug)]
pub struct Slice {
    session: Session,
    pub direction: Direction,
    pack: PackId,
    offset: u64,
    bytes: u64,
}

impl Queue {
    fn find(&self, pack: PackId) -> Option<&Request> {
        self.requests.iter().find(|request| request.manifest.id == pack)
    }

    /// Requests are pipelined, so the oldest never waits for its round trip here.
    fn next(&self, now: Micros) -> Option<&Request> {
        let heard = self.requests.iter().take_while(|request| request.earliest <= now);
        heard.min_by_key(|request| request.rank).or(self.requests.first())
    }

    fn remove(&mut self, pack: PackId) -> bool {
        let place = self.requests.iter().position(|request| request.manifest.id == pack);
        place.map(|place| self.requests.remove(place)).is_some()
    }
}

impl World {
    pub(super) fn fetch(
        &mut self,
        id: NodeId,
        session: Option<Session>,
        manifest: SharedManifest,
        rank: u64,
    ) {
        let Some(session) = session.filter(|&it| self.connection(it).is_some()) else { return };
        let asking = session.link.direction(id);
        let direction = Direction { side: 1 - asking.side, ..asking };
        self.count_metadata(direction.link, "fetch", REQUEST_BYTES);
        let delay = self.quality(direction.link).map_or(0, |quality| quality.delay);
        let earliest = self.transmit(asking, REQUEST_BYTES) + delay;

        let manifest = self.hosts[id].consigned.get(&manifest.id).cloned().unwrap_or(manifest);
        // One that came by letter may still have stubs, which a real store completes from the bytes.
        let whole = manifest.completed(&self.hosts[direction.ends().0].disk.hashes(manifest.id));
        let manifest = whole.filter(|whole| *whole != *manifest).map_or(manifest, Into::into);
        let slice = Slice { session, direction, pack: manifest.id, offset: 0, bytes: 0 };
        let queue = self.queue(slice);
        queue.requests.push(Request { size: manifest.size(), manifest, rank, earliest });
        if !std::mem::replace(&mut queue.is_busy, true) {
            self.schedule(earliest, Happening::Slice(slice));
        }
    }

    pub(super) fn stop_fetch(
        &mut self,
        id: NodeId,
        peer: NodeId,
        session: Option<Session>,
        pack: PackId,
    ) {
        let Some(session) = session else { return };
        let side = session.link.direction(peer).side;
        if self.connection(session).is_some_and(|connection| connection.queues[side].remove(pack)) {
            self.later(id, 0, Stimulus::FromPeer(peer, session, Event::FetchFailed(peer, pack)));
        }
    }

    /// Stores a slice, ends the fetches that are over, and sends the next slice.
    pub(super) fn deliver_slice(&mut self, slice: Slice) {
        let Slice { session, direction, .. } = slice;
        let (sender, receiver) = direction.ends();
        if self.connection(session).is_none() {
            return;
        }
        if !self.is_awake(sender) || !self.is_awake(receiver) {
            return self.schedule(self.time + FROZEN_RETRY, Happening::Slice(slice));
        }
        if self.awaits_room(slice) {
            return self.schedule(self.time + CLEARING_RETRY, Happening::Slice(slice));
        }
        self.hosts[receiver].tally.payload_bytes += slice.bytes;
        if let Some(request) = self.queue(slice).find(slice.pack).cloned() {
            self.advance(slice, &request);
        }
        let now = self.time;
        while let Some(request) = self.queue(slice).next(now).cloned() {
            let empty = Slice { pack: request.manifest.id, bytes: 0, ..slice };
            if let Some(offset) = self.advance(empty, &request) {
                return self.send_slice(Slice { offset, bytes: request.size - offset, ..empty });
            }
        }
        self.queue(slice).is_busy = false;
    }

    /// Tells the receiver of the slice, which may cost it released data. Gives whether the slice
    /// must wait for a deletion to reach the disk.
    fn awaits_room(&mut self, slice: Slice) -> bool {
        let (_, receiver) = slice.direction.ends();
        let size = self.queue(slice).find(slice.pack).map(|request| request.size);
        let Some(size) = size.filter(|_| slice.bytes > 0) else { return false };
        let has_pieces = self.hosts[receiver].disk.spool.bytes() > 0;
        let (node, to_come) =
            (&mut self.process(receiver).node, size.saturating_sub(slice.offset + slice.bytes));
        if node.inspect(0).reclaimable_bytes() == 0 && !has_pieces {
            node.note_progress(slice.pack, to_come);
            return false;
        }
        self.handle(receiver, Event::Arriving(slice.pack, to_come));
        if slice.bytes <= self.free_bytes(receiver) {
            return false;
        }
        self.poll(receiver);
        self.process(receiver).writer.dropping().next().is_some()
    }

    /// Stores the slice. Gives the offset of the next, or ends the fetch if it is over.
    fn advance(&mut self, slice: Slice, request: &Request) -> Option<u64> {
        let Slice { session, direction, pack, .. } = slice;
        let (sender, receiver) = direction.ends();
        let fits = slice.bytes <= self.free_bytes(receiver);
        let source = &self.hosts[sender].disk;
        let (is_served, is_rotten) = (source.has_whole(pack), source.is_rotten(pack));
        let disk = &mut self.hosts[receiver].disk;
        let mut have = disk.len(pack);
        // Another session may have brought the same bytes meanwhile.
        if slice.bytes > 0 && is_served && fits && slice.offset == have {
            have = disk.receive(pack, slice.bytes);
        }
        if have < request.size && is_served && fits {
            return Some(have);
        }
        let fetched = have >= request.size
            && (disk.has_whole(pack) || disk.verify(&request.manifest, is_rotten));
        self.queue(slice).remove(pack);
        if is_rotten {
            self.report_rot(sender, pack);
        }
        let outcome = match fetched {
            true => Event::Fetched(sender, request.manifest.clone()),
            false => Event::FetchFailed(sender, pack),
        };
        self.stimulate(receiver, Stimulus::FromPeer(sender, session, outcome));
        None
    }

    fn queue(&mut self, slice: Slice) -> &mut Queue {
        &mut self.connection(slice.session).expect("the session is on").queues[slice.direction.side]
    }

    fn send_slice(&mut self, rest: Slice) {
        let quality = self.quality(rest.direction.link).expect("the session is on");
        let bytes = rest.bytes.min(quality.bps[rest.direction.side].div_ceil(8));
        let done = self.book(rest.direction, Traffic::Payload, bytes);
        self.schedule(done, Happening::Slice(Slice { bytes, ..rest }));
    }
}
