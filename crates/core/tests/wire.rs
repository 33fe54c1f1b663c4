//! Damaged messages: the decoder refuses them within its memory limit, and a node survives those
//! that still decode. `CORVID_DEEP=1` runs many more seeds.

#[allow(dead_code)]
#[path = "nodes/bench.rs"]
mod bench;

use std::alloc::System;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Mutex;

use corvid_core::ids::{Hash, NodeId};
use corvid_core::io::mail::{Letter, MAX_LETTER_BYTES, MailEffect, MailEvent};
use corvid_core::io::{Command, Effect, Event, Job, Staged};
use corvid_core::pack::Blob;
use corvid_core::plan::{BlockDef, PlanDef, Values};
use corvid_core::sync::{Parcel, SyncMessage};
use corvid_core::time::{HOUR, SECOND};
use corvid_core::wire::{Decoder, Encoder, MAX_DECODED_BYTES, MAX_MESSAGE_BYTES, Message};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use stats_alloc::{INSTRUMENTED_SYSTEM, Region, StatsAlloc};

use crate::bench::{Bench, KIND, NODES};

#[global_allocator]
static ALLOCATOR: &StatsAlloc<System> = &INSTRUMENTED_SYSTEM;
/// The allocator counts for the whole process, so the tests take turns.
static TURN: Mutex<()> = Mutex::new(());

/// The limit that crates/core/README.md states.
const MOST_ALLOCATED_BYTES: usize = 3 * MAX_DECODED_BYTES + MAX_MESSAGE_BYTES;

fn seeds(usual: u64) -> std::ops::Range<u64> {
    0..if std::env::var_os("CORVID_DEEP").is_some() { 100 * usual } else { usual }
}

fn plan() -> PlanDef {
    let block = |name: &str, input: &str| BlockDef {
        name: format!("{name}/{{i}}"),
        each: vec![("i".into(), Values::range(1, 40))],
        kind: KIND.into(),
        inputs: vec![format!("{input}/{{i}}")],
        runtime: 20 * SECOND,
        output_bytes: 1000,
        deadline: 3 * HOUR,
        priority: 5,
        ..BlockDef::default()
    };
    let blocks = vec![block("mesh", "raw"), block("map", "mesh")];
    PlanDef {
        name: "plan".into(),
        witnesses: (0..4).map(NodeId).collect(),
        blocks,
        ..PlanDef::default()
    }
}

fn blob(name: &str) -> Blob {
    Blob { hash: Hash::of(name.as_bytes()), size: 1000, tree: false }
}

/// Works a plan off on linked nodes, and passes every message through `channel`.
fn play(rng: &mut StdRng, channel: impl FnMut(&mut StdRng, Vec<u8>) -> Vec<u8>) {
    play_with(Event::LinkUp, rng, channel);
}

/// The same for letters too, with `link` to bring two nodes together. Counts the packs that came by letter.
fn play_with(
    link: fn(NodeId) -> Event,
    rng: &mut StdRng,
    mut channel: impl FnMut(&mut StdRng, Vec<u8>) -> Vec<u8>,
) -> usize {
    let mut nodes: Vec<_> = Bench::new().hosts.into_iter().map(|host| host.node).collect();
    nodes[0].command(0, Command::Submit(plan())).unwrap();
    for name in (1..=40).map(|k| format!("raw/{k}")) {
        let (blob, attributes) = (blob(&name), Vec::new());
        let put = Command::Put { name, bytes: Staged(0), blob, priority: 5, attributes };
        nodes[rng.random_range(NODES - 2..NODES)].command(0, put).unwrap();
    }
    let pin = Command::Pin { node: NodeId(2), names: vec!["raw/1".into()], keep: true };
    nodes[1].command(0, pin).unwrap();

    let (mut events, mut now, mut mailed) = (VecDeque::new(), 0, 0);
    let mut checks = BTreeMap::new();
    for _ in 0..3000 {
        let (a, b) = (rng.random_range(0..NODES), rng.random_range(0..NODES));
        let next = events.pop_front();
        if next.is_none() {
            let longest = if rng.random_ratio(1, 20) { 20 * HOUR } else { 200 * SECOND };
            now += rng.random_range(0..longest);
            events.extend([(a, b), (b, a)].map(|(to, peer)| (to, link(NodeId(peer as u16)))));
        }
        let at = next.map_or(a, |(at, event)| {
            nodes[at].handle(now, event);
            at
        });
        for effect in nodes[at].poll(now).effects {
            events.extend(match effect {
                Effect::Send(to, message) => Message::decode(&channel(rng, message.encode()))
                    .ok()
                    .map(|message| (to.index(), Event::Received(NodeId(at as u16), message))),
                Effect::Mail(MailEffect::Post(to, mut letter)) => {
                    letter.fill(|piece| Some(vec![0; piece.length as usize]));
                    let letter = Letter::decode(&channel(rng, letter.encode())).ok();
                    let arrived = letter.map(|it| MailEvent::Arrived(NodeId(at as u16), it.into()));
                    arrived.map(|it| (to.index(), Event::Mail(it)))
                }
                Effect::Mail(MailEffect::Assemble(manifest)) => {
                    mailed += 1;
                    Some((at, Event::Mail(MailEvent::Assembled(manifest))))
                }
                Effect::Fetch(from, manifest, _) => Some((at, Event::Fetched(from, manifest))),
                Effect::Run(Job { id, name, run, .. }) => {
                    let checked = checks.entry((at, name.clone())).or_insert(0);
                    *checked += u32::from(run.is_check());
                    assert!(*checked <= 8, "{name} is checked again and again");
                    assert!(run.is_check() || run.attempt < 20, "{name} is run again and again");
                    Some((
                        at,
                        Event::Finished {
                            job: id,
                            output: Staged(0),
                            blob: blob(&name),
                            unsure: false,
                        },
                    ))
                }
                _ => None,
            });
        }
    }
    mailed
}

/// Damages what is under the compression, which would otherwise refuse most changes itself.
fn damage(rng: &mut StdRng, message: Vec<u8>) -> Vec<u8> {
    let packed = message[0] & 1 == 1 && rng.random_ratio(9, 10);
    garble(rng, message, packed)
}

fn garble(rng: &mut StdRng, message: Vec<u8>, packed: bool) -> Vec<u8> {
    let mut bytes = if packed { zstd::decode_all(&message[1..]).unwrap() } else { message };
    for _ in 0..rng.random_range(1..4) {
        let at = rng.random_range(0..bytes.len());
        match rng.random_range(0..8) {
            0..3 => bytes[at] ^= 1 << rng.random_range(0..8),
            3 => bytes[at] = rng.random(),
            4 => bytes[at] = 0,
            5 => bytes.truncate(at + 1),
            // The greatest numbers that fit 16, 32 and 64 bits, or nearly.
            _ => {
                let (length, last) = [(2, 3), (4, 0x1f), (9, 1)][rng.random_range(0..3)];
                let first = [0xfe, 0xff][rng.random_range(0..2)];
                let number = [first].into_iter().chain(vec![0xff; length - 1]).chain([last]);
                bytes.splice(at..=at, number);
            }
        }
    }
    if packed { pack(&bytes) } else { bytes }
}

fn pack(columns: &[u8]) -> Vec<u8> {
    [vec![1], zstd::bulk::compress(columns, 1).unwrap()].concat()
}

fn transcript() -> Vec<Vec<u8>> {
    let mut messages = Vec::new();
    play(&mut StdRng::seed_from_u64(0), |_, message| {
        messages.push(message.clone());
        message
    });
    // So small a fleet says nothing that is long enough for columns.
    let decoded: Vec<_> = messages.iter().map(|bytes| Message::decode(bytes).unwrap()).collect();
    let shards = decoded.iter().flat_map(|message| match message {
        Message::Sync(SyncMessage::Facts { parcel, .. }) => parcel.shards(),
        _ => &[],
    });
    let shards: Vec<_> = shards.cloned().collect();
    let long = shards.chunks(1000).flat_map(|shards| Parcel::cut(shards.to_vec()));
    for (nth, parcel) in (1..10).zip(long) {
        messages.insert(nth * 20, Message::Sync(SyncMessage::Compare(parcel)).encode());
    }
    messages
}

fn decode_within_limit(bytes: &[u8]) -> Result<Message, String> {
    let region = Region::new(ALLOCATOR);
    let decoded = Message::decode(bytes);
    let allocated = region.change().bytes_allocated;
    assert!(allocated <= MOST_ALLOCATED_BYTES, "decoding allocated {allocated} bytes");
    decoded.map_err(|cause| cause.to_string())
}

#[test]
fn messages_come_back_as_they_were_sent() {
    let _turn = TURN.lock();
    let messages = transcript();
    assert!([0, 1].iter().all(|layout| messages.iter().any(|bytes| bytes[0] == *layout)));
    for bytes in messages {
        assert_eq!(Message::decode(&bytes).unwrap().encode(), bytes);
        assert!(Message::decode(&bytes[..bytes.len() - 1]).is_err());
        assert!(Message::decode(&[&bytes[..], &[0]].concat()).is_err());
    }
}

/// The transcript as one session would carry it.
fn session(messages: &[Vec<u8>]) -> Vec<Vec<u8>> {
    let mut encoder = Encoder::default();
    messages.iter().map(|bytes| encoder.encode(&Message::decode(bytes).unwrap())).collect()
}

#[test]
fn a_session_says_the_same_in_fewer_bytes_even_if_some_messages_overtake() {
    let _turn = TURN.lock();
    let alone = transcript();
    let in_session = session(&alone);
    let [many, few] = [&alone, &in_session].map(|all| all.iter().map(Vec::len).sum::<usize>());
    assert!(few < many * 2 / 3, "{few} bytes against {many}");

    let mut pairs: Vec<_> = alone.iter().zip(&in_session).collect();
    let keeps_turn = |bytes: &[u8]| !Message::decode(bytes).unwrap().may_overtake();
    for held in pairs.chunks_mut(10) {
        held.sort_by_key(|(alone, _)| keeps_turn(alone));
    }
    let mut decoder = Decoder::default();
    for (alone, in_session) in pairs {
        assert_eq!(decoder.decode(in_session).unwrap().encode(), *alone);
    }
}

#[test]
fn a_decoder_survives_a_session_of_damaged_messages() {
    let _turn = TURN.lock();
    let (messages, mut outcomes) = (session(&transcript()), [0; 2]);
    for seed in seeds(40) {
        let (rng, mut decoder) = (&mut StdRng::seed_from_u64(seed), Decoder::default());
        for message in messages.iter().cloned() {
            let message = if rng.random_ratio(1, 50) { damage(rng, message) } else { message };
            outcomes[usize::from(decoder.decode(&message).is_ok())] += 1;
        }
    }
    assert!(outcomes.iter().all(|&count| count > messages.len()), "{outcomes:?}");
}

#[test]
fn damaged_messages_are_decoded_or_refused_within_the_memory_limit() {
    let _turn = TURN.lock();
    let (messages, mut refused) = (transcript(), 0);
    for seed in seeds(40) {
        let rng = &mut StdRng::seed_from_u64(seed);
        for message in &messages {
            refused += usize::from(decode_within_limit(&damage(rng, message.clone())).is_err());
        }
    }
    assert!(refused > messages.len());
}

#[test]
fn a_small_message_cannot_unpack_to_much_memory() {
    let _turn = TURN.lock();
    let start = corvid_core::ids::StartId::default();
    let bomb = Message::Hello { start, wall: 0, kinds: vec![0; 10_000_000] }.encode();
    assert!(bomb.len() < 2000);
    assert!(decode_within_limit(&bomb).unwrap_err().contains("too much memory"));
    let zeros = pack(&vec![0; MAX_MESSAGE_BYTES + 1]);
    assert!(decode_within_limit(&zeros).unwrap_err().contains("too great"));
}

#[test]
fn nodes_survive_damaged_letters() {
    let _turn = TURN.lock();
    let link = |to| Event::Mail(MailEvent::CanPost { to, bytes_per_s: 100_000 });
    let channel = |rng: &mut StdRng, mut letter: Vec<u8>| {
        // Most of a letter is payload, and its other parts come first.
        let rest = letter.split_off(letter.len().min(1 << rng.random_range(5..16)));
        let letter = if rng.random() { garble(rng, letter, false) } else { letter };
        [letter, rest].concat()
    };
    let play = |seed| play_with(link, &mut StdRng::seed_from_u64(seed), channel);
    assert!(seeds(8).map(play).sum::<usize>() > 0);
}

#[test]
fn a_letter_cannot_claim_or_take_much_memory() {
    let _turn = TURN.lock();
    let empty = Letter::default().encode();
    for list in empty.len() - 3..empty.len() {
        for length in [20, MAX_LETTER_BYTES, MAX_LETTER_BYTES + 1] {
            let mut bytes = [&empty[..list], &[0xff, 0xff, 0xff, 0xff, 0x0f]].concat();
            bytes.resize(length, 0);
            let region = Region::new(ALLOCATOR);
            assert!(Letter::decode(&bytes).is_err());
            assert!(region.change().bytes_allocated < 32 * MAX_LETTER_BYTES);
        }
    }
}

#[test]
fn nodes_survive_damaged_messages_that_decode() {
    let _turn = TURN.lock();
    let mut delivered = 0;
    for seed in seeds(100) {
        eprint!("{seed} ");
        play(&mut StdRng::seed_from_u64(seed), |rng, message| {
            let tries = if rng.random_ratio(1, 15) { 20 } else { 0 };
            let mut damaged = (0..tries).map(|_| damage(rng, message.clone()));
            let decodable = damaged.find(|bytes| Message::decode(bytes).is_ok());
            delivered += usize::from(decodable.is_some());
            decodable.unwrap_or(message)
        });
    }
    assert!(delivered > 1000, "only {delivered} damaged messages arrived");
}
