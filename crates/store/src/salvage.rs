//! Reading a database that may be damaged.

use std::collections::VecDeque;
use std::ops::Range;
use std::path::Path;

use corvid_protocol::record::Record;
use rusqlite::{Connection, ErrorCode, Row};

use crate::census::Census;
use crate::error::{At, Damage, Error, Result};
use crate::table::{self, Contents, ENTRY, STOWAGE};

/// Bounds the search for readable rows between unreadable ones, to about a second.
const MAX_PROBES: usize = 50_000;

/// Whether an error says that the file's contents are bad, as opposed to this process's luck.
pub fn is_damage(error: &rusqlite::Error) -> bool {
    // `Unknown` is SQLITE_ERROR, which is how a damaged schema shows: "no such table".
    let codes = [ErrorCode::DatabaseCorrupt, ErrorCode::NotADatabase, ErrorCode::Unknown];
    match error {
        // An unreadable sector counts as corruption only once a statement runs, so not in the schema.
        rusqlite::Error::SqliteFailure(failure, _) => {
            codes.contains(&failure.code)
                || failure.extended_code.get() == rusqlite::ffi::SQLITE_IOERR_CORRUPTFS
        }
        _ => true,
    }
}

/// Reads every row that can be read, and notes what is wrong.
pub fn read(
    connection: &Connection,
    path: &Path,
    census: Census,
    damage: &mut Vec<Damage>,
) -> Result<Contents> {
    let mut contents = Contents { census, ..Contents::default() };
    let verdict = table::has_sound_schema(connection).and_then(|is_sound| match is_sound {
        true => verdict(connection, "integrity_check(1)"),
        false => Ok("its schema is wrong".into()),
    });
    let verdict: String = match verdict {
        Err(error) if is_damage(&error) => error.to_string(),
        other => other.at(path)?,
    };
    for table in [ENTRY, STOWAGE] {
        contents.census.is_counting = table == STOWAGE;
        let mut take = |row: &Row| contents.add(row);
        if verdict != "ok" {
            probe_in(connection, table, &mut take).at(path)?;
        } else if table::exists(connection, table).at(path)? {
            scan(connection, table, &mut (0..i64::MAX), Order::Rising, &mut take).at(path)?;
        }
    }
    if verdict != "ok" {
        damage.push(Damage::Database(verdict.lines().last().unwrap_or_default().into()));
    }
    contents.census.compare(connection, &contents.summary);
    if contents.unknown > 0 {
        return Err(Error::UnknownRecord(path.into()));
    }
    if contents.bad_checksums > 0 {
        damage.push(Damage::Checksums(contents.bad_checksums));
    }
    Ok(contents)
}

/// Gives every record, or fails.
pub fn read_all(connection: &Connection) -> rusqlite::Result<Vec<Record>> {
    let mut contents = Contents { takes_pages: true, ..Contents::default() };
    for table in [ENTRY, STOWAGE] {
        if table::exists(connection, table)? {
            let mut statement = connection.prepare(&table::select(table))?;
            let mut rows = statement.query([])?;
            while let Some(row) = rows.next()? {
                contents.add(row);
            }
        }
    }
    match contents.bad_checksums + contents.unknown {
        0 => Ok(contents.records),
        rows => Err(table::undecodable(Damage::Checksums(rows))),
    }
}

/// The first flaw that this check of SQLite's finds, or `ok`.
pub fn verdict(connection: &Connection, check: &str) -> rusqlite::Result<String> {
    connection.query_row(&format!("PRAGMA {check}"), [], |row| row.get(0))
}

#[derive(Clone, Copy)]
enum Order {
    Rising,
    Falling,
}

/// Reads rows from one end of `ids`, and leaves in `ids` those that an error kept it from.
fn scan(
    connection: &Connection,
    table: &str,
    ids: &mut Range<i64>,
    order: Order,
    take: &mut dyn FnMut(&Row),
) -> rusqlite::Result<()> {
    let direction = if let Order::Rising = order { "ASC" } else { "DESC" };
    let select = table::select(table);
    let sql = format!("{select} WHERE rowid >= ?1 AND rowid < ?2 ORDER BY rowid {direction}");
    let mut statement = connection.prepare_cached(&sql)?;
    let mut rows = statement.query([ids.start, ids.end])?;
    while let Some(row) = rows.next()? {
        let id = row.get(0)?;
        // A damaged page can give rows out of order.
        if ids.contains(&id) {
            take(row);
            *ids = if let Order::Rising = order { id + 1..ids.end } else { ids.start..id };
        }
    }
    ids.end = ids.start;
    Ok(())
}

/// Takes every row of both tables that can be read.
pub fn probe(connection: &Connection, take: &mut dyn FnMut(&Row)) -> rusqlite::Result<()> {
    [ENTRY, STOWAGE].into_iter().try_for_each(|table| probe_in(connection, table, take))
}

/// Closes in on each unreadable stretch of ids from both ends, then tries its middle.
fn probe_in(db: &Connection, table: &str, take: &mut dyn FnMut(&Row)) -> rusqlite::Result<()> {
    if db.prepare(&table::select(table)).is_err_and(|error| is_damage(&error)) {
        return Ok(());
    }
    let mut unread: VecDeque<_> = (0..48).map(|bit| 1_i64 << bit..2 << bit).collect();
    for _ in 0..MAX_PROBES {
        let Some(mut ids) = unread.pop_front() else { break };
        for order in [Order::Rising, Order::Falling] {
            match scan(db, table, &mut ids, order, take) {
                Err(error) if !is_damage(&error) => return Err(error),
                _ => {}
            }
        }
        if ids.end - ids.start > 1 {
            let middle = ids.start.midpoint(ids.end);
            unread.extend([ids.start..middle, middle..ids.end]);
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use rusqlite::ffi;

    #[test]
    fn an_unreadable_sector_is_damage_and_a_failed_fsync_is_not() {
        let is_damage =
            |code| super::is_damage(&rusqlite::Error::SqliteFailure(ffi::Error::new(code), None));
        assert!(is_damage(ffi::SQLITE_IOERR_CORRUPTFS) && !is_damage(ffi::SQLITE_IOERR_FSYNC));
    }
}
