//! Asking the node for letters as fast as a carrier takes them, and filling and sealing each.

use std::sync::Arc;

use corvid_core::ids::NodeId;
use corvid_core::io::mail::{Letter, MAX_LETTER_BYTES, MailEvent, Piece};
use corvid_core::time::{MINUTE, Millis};
use corvid_mail::{Contents, Pass, Sealed, Terms};
use corvid_store::Reader;
use tokio::sync::{Notify, mpsc};
use tokio::time::sleep;

use super::Office;
use crate::handle::{Handle, on_disk};
use crate::rot::Served;

/// A greeting is repeated this often, until the peer is heard.
const GREETING_GAP: Millis = 10 * MINUTE;

/// The way to the task that posts to one peer.
#[derive(Clone)]
pub struct Desk {
    passes: mpsc::UnboundedSender<Pass>,
    /// The node writes only when it is asked to, so few wait here.
    letters: mpsc::UnboundedSender<Box<Letter>>,
    key_is_wanted: Arc<Notify>,
}

impl Desk {
    pub fn of(office: &Arc<Office>, peer: NodeId) -> Self {
        let open = || {
            let ((passes, begun), (letters, written)) =
                (mpsc::unbounded_channel(), mpsc::unbounded_channel());
            let key_is_wanted = Arc::<Notify>::default();
            let clerk = Clerk {
                office: office.clone(),
                peer,
                letters: written,
                key_is_wanted: key_is_wanted.clone(),
                greet_at: 0,
                untaken: None,
                reading: None,
            };
            tokio::spawn(clerk.run(begun));
            Self { passes, letters, key_is_wanted }
        };
        office.desks.lock().entry(peer).or_insert_with(open).clone()
    }

    pub fn post(&self, letter: Box<Letter>) {
        self.letters.send(letter).ok();
    }

    pub fn send_key(&self) {
        self.key_is_wanted.notify_one();
    }
}

pub async fn run(office: &Arc<Office>, passes: &mut mpsc::UnboundedReceiver<Pass>) {
    while let Some(pass) = passes.recv().await {
        // A radio may name any number.
        if office.handle.fleet().contains(pass.peer) && pass.peer != office.handle.me() {
            Desk::of(office, pass.peer).passes.send(pass).ok();
        }
    }
}

/// A pack that is read in part. Going on from there checks an item that spans letters.
type Reading = Option<(Reader, Served)>;

struct Clerk {
    office: Arc<Office>,
    peer: NodeId,
    letters: mpsc::UnboundedReceiver<Box<Letter>>,
    key_is_wanted: Arc<Notify>,
    greet_at: Millis,
    /// It leads the next pass, since a letter that is lost costs a round trip.
    untaken: Option<Sealed>,
    reading: Reading,
}

impl Clerk {
    async fn run(mut self, mut passes: mpsc::UnboundedReceiver<Pass>) {
        let (office, peer) = (self.office.clone(), self.peer);
        while let Some(pass) = passes.recv().await {
            office.handle.0.mail.update(peer, |it| it.is_open = true);
            self.serve(&pass).await;
            self.reading = None;
            office.handle.0.mail.update(peer, |it| it.is_open = false);
            office.tell(MailEvent::PassEnded(peer));
        }
    }

    /// Returns when the pass ends.
    async fn serve(&mut self, pass: &Pass) {
        let (office, to) = (self.office.clone(), self.peer);
        let mut has_asked = false;
        let mut allowance = pass.allowance.clone();
        let first = *allowance.borrow_and_update();
        office.tell(MailEvent::Allowed(to, first));
        // It could hold up all others, and the node has lined up its contents again.
        self.untaken.take_if(|it| it.bytes.len() as u64 > first.letter_bytes);
        loop {
            if let Some(letter) = self.untaken.clone() {
                let (bytes, payload_bytes) = (letter.bytes.len() as u64, letter.payload_bytes);
                if !pass.post(letter).await {
                    return;
                }
                self.untaken = None;
                self.count(bytes, payload_bytes);
            }
            let has_key = office.sealer.has_key_of(to);
            let is_newcomer = !office.handle.fleet().is_founder(office.handle.me());
            let must_greet = !has_key || (is_newcomer && !office.sealer.has_heard(to));
            if has_key && !has_asked && self.letters.is_empty() {
                office.tell(MailEvent::CanPost { to, bytes_per_s: self.rate(pass.terms) });
                has_asked = true;
            }
            self.untaken = tokio::select! {
                biased;
                () = pass.ended() => return,
                Ok(()) = allowance.changed() => {
                    office.tell(MailEvent::Allowed(to, *allowance.borrow_and_update()));
                    None
                }
                () = sleep(office.handle.0.clock.until(self.greet_at)), if must_greet => {
                    self.greet_at = office.handle.now() + GREETING_GAP;
                    self.greeting(is_newcomer)
                }
                Some(letter) = self.letters.recv() => {
                    has_asked = false;
                    self.seal(letter).await
                }
                () = self.key_is_wanted.notified(), if has_key => self.greeting(false),
                () = office.sealer.wait_for_key_of(to), if !has_key => None,
            };
        }
    }

    /// What is left for letters once lost datagrams are made up for.
    fn rate(&self, terms: Terms) -> u64 {
        let unpaced =
            (MAX_LETTER_BYTES as u64).saturating_mul(self.office.handle.settings().data_scale());
        terms
            .bps
            .map_or(unpaced, |bps| (bps as f64 / 8.0 * f64::from(1.0 - terms.loss)).max(1.0) as u64)
    }

    /// A retired node gets none.
    fn greeting(&self, with_charter: bool) -> Option<Sealed> {
        let Office { handle, sealer, roster, .. } = &*self.office;
        if roster.borrow().revoked.contains(&handle.fleet().node(self.peer).name) {
            return None;
        }
        let charter = if with_charter { roster.borrow().charter.clone() } else { Vec::new() };
        let sealed = sealer.seal(self.peer, &Contents::Greeting(charter));
        Some(Sealed {
            bytes: sealed.unwrap_or_else(|| sealer.ask_for_key(self.peer)),
            payload_bytes: 0,
        })
    }

    /// `None` if the peer's key was revoked meanwhile.
    async fn seal(&mut self, mut letter: Box<Letter>) -> Option<Sealed> {
        let (office, peer, mut reading) = (self.office.clone(), self.peer, self.reading.take());
        let sealed;
        (sealed, self.reading) = on_disk(letter.payload_bytes(), move || {
            letter.fill(|piece| read(&office.handle, &mut reading, piece));
            let bytes = office.sealer.seal(peer, &Contents::Letter(letter.encode()));
            (bytes.map(|bytes| Sealed { bytes, payload_bytes: letter.payload_bytes() }), reading)
        })
        .await;
        sealed
    }

    fn count(&self, bytes: u64, payload_bytes: u64) {
        let handle = &self.office.handle;
        handle.counters().letters_sent.add(1);
        handle.counters().letter_bytes_sent.add(bytes);
        handle.counters().payload_bytes_sent.add(payload_bytes);
        handle.0.mail.update(self.peer, |it| it.sent += 1);
    }
}

/// `None` if the pack has been evicted since, or has rotted, which the store reports.
fn read(handle: &Handle, reading: &mut Reading, piece: Piece) -> Option<Vec<u8>> {
    let begun = reading.take_if(|(_, served)| served.place() == (piece.pack, piece.offset));
    let (mut reader, mut served) =
        begun.or_else(|| Served::begin(handle, piece.pack, piece.offset))?;
    let bytes = reader.chunk(piece.length as usize).ok()?;
    served.follow(&reader);
    if reader.remaining() > 0 {
        *reading = Some((reader, served));
    }
    Some(bytes)
}
