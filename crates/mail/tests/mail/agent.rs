//! A stand-in for an agent, which delivers every bundle to its own endpoint. A test of the
//! command line runs real ones.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};

use axum::body::Bytes;
use axum::extract::State;
use axum::http::{StatusCode, Uri};
use corvid_mail::{Agent, Carriers, MAX_LETTER_BYTES, Way};
use hardy_bpv7::builder::Builder;
use hardy_bpv7::bundle::{FragmentInfo, ParsedBundle};
use hardy_bpv7::creation_timestamp::CreationTimestamp;
use hardy_bpv7::editor::{Chunk, Editor};

use crate::carriers::{config, post, soon, until};
use crate::{EARTH, Fleet, MARS};

/// `None` until the endpoint is registered.
type Queue = Arc<Mutex<Option<VecDeque<Bytes>>>>;

async fn answer(State(queue): State<Queue>, uri: Uri, body: Bytes) -> Result<Bytes, StatusCode> {
    let mut queue = queue.lock().unwrap();
    match (uri.to_string().as_str(), &mut *queue) {
        ("/status/eids", None) => {}
        ("/status/eids", Some(_)) => return Ok(r#"["ipn:1.7"]"#.into()),
        ("/register?ipn:1.7", _) => _ = queue.get_or_insert_default(),
        ("/endpoint?ipn:1.7", Some(queue)) => {
            return Ok(queue.pop_front().unwrap_or("Nothing to receive".into()));
        }
        ("/insert", Some(queue)) => {
            let bundle = ParsedBundle::parse(&body, hardy_bpv7::bpsec::no_keys).unwrap().bundle;
            assert_eq!(bundle.destination.to_string(), "ipn:2.7");
            assert_eq!(bundle.lifetime.as_secs(), 3600);
            queue.push_back(body);
        }
        _ => return Err(StatusCode::NOT_FOUND),
    }
    Ok(Bytes::new())
}

async fn carriers_through(server: axum::Router) -> Carriers {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let [endpoint, to] = ["ipn:1.7", "ipn:2.7"].map(|text| text.to_owned().try_into().unwrap());
    let agent = Agent { address: listener.local_addr().unwrap(), endpoint };
    tokio::spawn(axum::serve(listener, server).into_future());
    Carriers::start(config(EARTH, MARS, Way::Bpv7Bundles { agent, to })).unwrap()
}

#[tokio::test]
async fn a_bundle_that_the_agent_has_stored_and_not_queued_is_collected() {
    let (delete, mut deleted) = tokio::sync::mpsc::unbounded_channel();
    let with_store = move |queue, uri: Uri, body| async move {
        match (uri.path(), uri.query()) {
            ("/status/bundles/filtered", _) => Ok(r#"["a-ipn:1.70", "b-ipn:1.7"]"#.into()),
            ("/download", Some(id)) => {
                let builder = Builder::new("ipn:2.7".parse().unwrap(), id[2..].parse().unwrap());
                let built =
                    builder.with_payload(id.as_bytes().into()).build(CreationTimestamp::now());
                Ok(built.unwrap().1.into())
            }
            ("/delete", Some(id)) => Ok(delete.send(id.to_owned()).map(|()| Bytes::new()).unwrap()),
            _ => answer(queue, uri, body).await,
        }
    };
    let server = axum::Router::new().fallback(with_store).with_state(Queue::default());
    let mut earth = carriers_through(server).await;
    assert_eq!(soon(earth.arrivals.recv()).await.unwrap(), b"b-ipn:1.7");
    assert_eq!(soon(deleted.recv()).await.unwrap(), "b-ipn:1.7");
}

#[tokio::test]
async fn letters_pass_as_bundles_also_after_the_agent_has_forgotten_all() {
    let queue = Queue::default();
    let server = axum::Router::new().fallback(answer).with_state(queue.clone());
    let mut earth = carriers_through(server).await;
    let pass = soon(earth.passes.recv()).await.unwrap();
    let longest = vec![1; pass.allowance.borrow().letter_bytes as usize];
    assert!(Fleet::new().letter(MARS, &longest).len() < 64_000, "it must fit a UDP datagram");
    for letter in [vec![1], vec![2; MAX_LETTER_BYTES]] {
        assert!(post(&pass, &letter).await);
        assert!(soon(earth.arrivals.recv()).await.unwrap() == letter);
        queue.lock().unwrap().take();
        until(|| queue.lock().unwrap().is_some()).await;
    }
    *queue.lock().unwrap() = Some([vec![0; 20 * MAX_LETTER_BYTES].into()].into());
    assert!(soon(earth.arrivals.recv()).await.unwrap().len() < 2 * MAX_LETTER_BYTES);
}

#[tokio::test]
async fn bundles_that_an_agent_has_cut_up_are_one_letter_each() {
    let letters = [b"a letter", b"an other"];
    let created = [CreationTimestamp::now(), CreationTimestamp::now()];
    // They come mixed, out of order, overlapping and repeated.
    let parts = [(0, 4..8), (1, 0..3), (0, 4..8), (1, 6..8), (0, 0..5), (1, 2..6)];
    let fragments = parts.map(|(number, range): (usize, std::ops::Range<usize>)| {
        let builder = Builder::new("ipn:2.7".parse().unwrap(), "ipn:1.7".parse().unwrap());
        let place = FragmentInfo { offset: range.start as u64, total_adu_length: 8 };
        let builder = builder.with_payload(letters[number][range].into());
        let (bundle, bytes) = builder.build(created[number].clone()).unwrap();
        let editor = Editor::new(&bundle, &bytes).with_fragment_info(Some(place)).ok().unwrap();
        Bytes::from(Chunk::flatten(editor.rebuild().unwrap(), &bytes))
    });
    let queue = Queue::new(Mutex::new(Some(fragments.into())));
    let mut earth = carriers_through(axum::Router::new().fallback(answer).with_state(queue)).await;
    for letter in letters {
        assert_eq!(soon(earth.arrivals.recv()).await.unwrap(), letter);
    }
}
