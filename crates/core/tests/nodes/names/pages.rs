//! How often a question reads the book's pages from disk.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use corvid_core::Node;
use corvid_core::book::{Book, Pages, SharedPage};
use corvid_core::ids::{NameKey, NodeId, PackId, StartId};
use corvid_core::io::{Boot, Command};
use corvid_core::pack::SharedManifest;
use corvid_core::plan::{Plan, PlanDef};
use corvid_core::record::Record;
use corvid_core::vault::{Entry, Inventory, PackSet, Vault};

use super::near;
use crate::bench::Bench;
use crate::{block, plan};

/// A vault with no packs, and a book that counts.
#[derive(Debug, Default)]
struct Counting {
    pages: Pages,
    reads: AtomicUsize,
}

impl Book for Counting {
    fn is_empty(&self) -> bool {
        self.pages.is_empty()
    }

    fn packs(&self) -> PackSet {
        self.pages.packs()
    }

    fn has(&self, pack: PackId) -> bool {
        self.pages.has(pack)
    }

    fn page(&self, pack: PackId) -> Option<SharedPage> {
        self.reads.fetch_add(1, Ordering::Relaxed);
        self.pages.page(pack)
    }

    fn find(&self, key: &str) -> Vec<PackId> {
        self.pages.find(key)
    }

    fn entries(&self, after: (&str, Option<PackId>)) -> Vec<Entry> {
        self.pages.entries(after)
    }
}

impl Vault for Counting {
    fn inventory(&self) -> Inventory {
        Inventory::default()
    }

    fn has(&self, _: PackId) -> bool {
        false
    }

    fn manifest(&self, _: PackId) -> Option<SharedManifest> {
        None
    }

    fn find(&self, _: NameKey) -> Vec<PackId> {
        Vec::new()
    }

    fn entries(&self, _: (&str, Option<PackId>)) -> Vec<Entry> {
        Vec::new()
    }

    fn book(&self) -> &dyn Book {
        self
    }
}

#[test]
fn a_revision_reads_each_page_of_its_deleted_inputs_once() {
    let mut bench = Bench::new();
    bench.link_all();
    bench.submit(0, &plan(0..4, vec![near(0, block("x", 50, &[], false))]));
    let file = PlanDef { name: "y".into(), ..plan(0..4, vec![block("y", 50, &["x/{i}"], false)]) };
    let id = bench.submit(0, &file);
    assert!(bench.run_until(|it| it.accepted.len() == 100));
    let prefixes = vec!["x/".into(), "y/".into()];
    bench.command(0, Command::Release { prefixes, names: vec![] }).unwrap();
    assert!(bench.run_until(|it| it.hosts.iter().all(|it| it.node.locate("x/50").is_none())));
    let (mut book, mut pages, mut records) = (Counting::default(), 0, Vec::new());
    for record in bench.hosts[0].disk.values().cloned() {
        if let Record::Page(pack, page) = record {
            book.pages.insert(pack, page);
            pages += 1;
        } else {
            records.push(record);
        }
    }
    let book = Arc::new(book);
    let boot = Boot {
        fleet: bench.fleet.clone(),
        forecast: Arc::default(),
        start: StartId { node: NodeId(0), nonce: [0; 6] },
        wall: bench.now,
        data_scale: 1,
        vault: book.clone(),
        limits: bench.limits,
    };
    let policy = corvid_policy::by_name(corvid_policy::DEFAULT).unwrap();
    let mut node = Node::start(boot, policy, records);
    node.poll(0);
    book.reads.store(0, Ordering::Relaxed);
    node.inspect(0).kin(id, Some(&Plan::new(file, &bench.fleet).unwrap())).unwrap();
    let reads = book.reads.load(Ordering::Relaxed);
    assert!((1..=pages).contains(&reads), "{reads} reads of {pages} pages");
}
