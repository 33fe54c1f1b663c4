use corvid_mail::MAX_LETTER_BYTES;
use corvid_mail::coding::{Assembler, Coded, code};
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

use crate::mangle;

fn random(rng: &mut SmallRng, length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    rng.fill(&mut bytes[..]);
    bytes
}

#[test]
fn any_large_enough_share_of_the_datagrams_gives_the_letter_once() {
    let (mut rng, mut assembler) = (SmallRng::seed_from_u64(1), Assembler::default());
    for length in [1, 63, 65, 1199, 1200, 1201, 77_777, MAX_LETTER_BYTES] {
        for (loss, data_scale) in [(0.0, 1), (0.1, 1), (1.0, 1), (0.1, 7), (0.3, 1 << 40)] {
            let letter = random(&mut rng, length);
            let Coded { mut datagrams, needed } = code(&letter, loss, data_scale);
            datagrams.shuffle(&mut rng);
            for (count, datagram) in (1..).zip(&datagrams) {
                assert!(datagram.len() <= 1232);
                let done = assembler.add(datagram);
                assert!(done.as_ref() == (count == needed).then_some(&letter), "{length} {loss}");
                assert_eq!(assembler.add(datagram), None);
            }
        }
    }
    assert_eq!(assembler.held_bytes(), 0);
}

#[test]
fn few_letters_are_lost_at_the_expected_loss_and_parity_is_not_lavish() {
    let mut rng = SmallRng::seed_from_u64(1);
    for length in [600, 10_000, 450_000] {
        for loss in [0.01, 0.1, 0.5] {
            let Coded { datagrams, needed } = code(&vec![1; length], loss, 1);
            let mut arrived = || datagrams.iter().filter(|_| !rng.random_bool(loss.into())).count();
            let lost = (0..4_000).filter(|_| arrived() < needed).count();
            assert!(lost <= 12, "{lost} letters of {length} bytes at {loss}");
        }
    }
    let sent: usize = code(&[1; 450_000], 0.1, 1).datagrams.iter().map(Vec::len).sum();
    assert!(sent < 450_000 * 100 / 83, "{sent}");
}

#[test]
fn a_mangled_datagram_spoils_no_letter() {
    let (mut rng, mut assembler) = (SmallRng::seed_from_u64(1), Assembler::default());
    for _ in 0..500 {
        let (letter, mut done) = (random(&mut rng, 20_000), Vec::new());
        for datagram in code(&letter, 0.1, 1).datagrams {
            let mut bad = datagram.clone();
            mangle(&mut bad, &mut rng);
            done.extend([&bad, &datagram, &bad].into_iter().filter_map(|it| assembler.add(it)));
        }
        assert!(done == [letter]);
    }
}

#[test]
fn forged_datagrams_take_bounded_memory() {
    let (mut rng, mut assembler) = (SmallRng::seed_from_u64(1), Assembler::default());
    let mut most = 0;
    for round in 0..120 {
        let length = if round % 2 == 0 { MAX_LETTER_BYTES } else { 100 };
        for datagram in code(&vec![1; length], 0.001, 1).datagrams.into_iter().take(800) {
            // With a check that is right.
            let mut body = datagram[4..].to_vec();
            mangle(&mut body, &mut rng);
            assembler.add(&[&blake3::hash(&body).as_bytes()[..4], &body].concat());
            assembler.add(&datagram);
            most = most.max(assembler.held_bytes());
        }
    }
    assert!((30 << 20..33 << 20).contains(&most), "{most}");
    assert_eq!(assembler.add(&code(b"real", 0.0, 1).datagrams[0]).unwrap(), b"real");
}
