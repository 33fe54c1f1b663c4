//! What a store takes from another store of the same node.

use std::collections::{BTreeMap, BTreeSet};

use crate::book::Book;
use crate::ledger::{Shard, ShardKey};
use crate::record::Record;

const SHARDS_A_RECORD: usize = 64;

/// The records to add to the `own`, besides those of packs. The `other` must be of this disk format.
///
/// The ledger merges by union, so its facts come as news. Clients' fetches stand too. The rest describes one disk's past, and
/// is taken only by a store that has none.
pub fn joined(own: &[Record], book: &dyn Book, other: &[Record]) -> Vec<Record> {
    let is_of_pack =
        |it: &&Record| matches!(it, Record::Pack(_) | Record::OpenItem { .. } | Record::Partial(_));
    let other = other.iter().filter(|it| !is_of_pack(it));
    if own.iter().all(Record::is_drivers) {
        return other.cloned().collect();
    }
    let keys = BTreeSet::from_iter(own.iter().map(Record::key));
    let (mut records, mut facts) = (Vec::new(), Vec::<(ShardKey, Shard)>::new());
    for record in other.clone() {
        match record {
            Record::Shard(key, shard) => facts.push((*key, shard.clone())),
            Record::News(_, news) => facts.extend_from_slice(news),
            Record::Fold(key, runs) => facts.extend(key.shards(runs)),
            Record::Volume(_, volume) => facts.extend(volume.dossiers().flatten()),
            Record::Page(pack, _) | Record::PartialPage(pack) if book.page(*pack).is_none() => {
                records.push(record.clone());
            }
            Record::Unlisted(_) => records.push(record.clone()),
            // The next start enters these in the book.
            Record::Departed(..)
            | Record::DepartedCompressed(..)
            | Record::Prints(..)
            | Record::Remains(..)
                if !keys.contains(&record.key()) =>
            {
                records.push(record.clone());
            }
            _ => {}
        }
    }
    records.extend(joined_fetches(own, other));
    let after = |record: &Record| match record {
        Record::News(number, _) | Record::OldNews(number, _) => Some(number + 1),
        _ => None,
    };
    let numbers = own.iter().filter_map(after).max().unwrap_or(0)..;
    let news = numbers.zip(facts.chunks(SHARDS_A_RECORD));
    records.extend(news.map(|(number, facts)| Record::News(number, facts.into())));
    records
}

/// Those that the `own` lack, numbered after them.
fn joined_fetches<'a>(own: &'a [Record], other: impl Iterator<Item = &'a Record>) -> Vec<Record> {
    let fetch = |record: &'a Record| match record {
        Record::Fetches(number, until, names) => Some(((*until, names), *number)),
        _ => None,
    };
    let own = BTreeMap::from_iter(own.iter().filter_map(fetch));
    let numbers = own.values().max().map_or(0, |last| last + 1)..;
    let new = other.filter_map(fetch).map(|(it, _)| it).filter(|it| !own.contains_key(it));
    numbers
        .zip(new)
        .map(|(number, (until, names))| Record::Fetches(number, until, names.clone()))
        .collect()
}
