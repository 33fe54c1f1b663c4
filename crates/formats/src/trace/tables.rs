//! The two CSV formats: Corvid's own, and that of the CCSDS reference scenarios.

use super::links::{DEFAULT_DELAY_S, Links, Span};
use crate::source::Error;
use crate::table::Table;
use crate::values::parse_rate;

pub(super) const NATIVE: &[&str] = &["start", "end", "a", "b", "rate"];
pub(super) const CCSDS: &[&str] =
    &["source", "destination", "contact_start(s)", "contact_end(s)", "data_rate(bps)"];

pub(super) fn read_native(table: &Table, links: &mut Links) -> Result<(), Error> {
    table.expect(NATIVE, &["rate_back", "delay", "loss", "notes"])?;
    table.rows(|row| {
        let rate = |column| {
            row.check_number_ends(column)?;
            let with_unit = parse_rate(row.text(column)?).map(|rate| rate as f64);
            with_unit.or_else(|_| row.number(column))
        };
        let back_bps = row.get("rate_back").map(|_| rate("rate_back")).transpose()?;
        let span = Span {
            line: row.line,
            from: links.labels.node(row.text("a")?)?,
            to: links.labels.node(row.text("b")?)?,
            two_way: back_bps.is_none(),
            start_s: row.number("start")?,
            end_s: row.number("end")?,
            rate_bps: rate("rate")?,
            delay_s: row.number_or("delay", DEFAULT_DELAY_S)?,
            loss: row.number_or("loss", 0.0)?,
        };
        // Published traces have such rows, but in a file written for Corvid they are slips.
        if span.end_s < span.start_s {
            Err("the contact ends before it starts".into())
        } else if span.from == span.to {
            Err("a and b are the same node".into())
        } else if let Some(rate_bps) = back_bps.filter(|&bps| bps != 0.0) {
            links.add(Span { from: span.to, to: span.from, rate_bps, ..span })?;
            if span.rate_bps == 0.0 { Ok(()) } else { links.add(span) }
        } else {
            links.add(span)
        }
    })
}

pub(super) fn read_ccsds(table: &Table, links: &mut Links) -> Result<(), Error> {
    table.expect(CCSDS, &["delay(s)", "link_type"])?;
    table.rows(|row| {
        let end_s = row.number("contact_end(s)")?;
        links.add(Span {
            line: row.line,
            from: links.labels.node(row.text("source")?)?,
            to: links.labels.node(row.text("destination")?)?,
            two_way: false,
            start_s: row.number("contact_start(s)")?,
            end_s: if end_s == -1.0 { f64::INFINITY } else { end_s },
            rate_bps: row.number("data_rate(bps)")?,
            delay_s: row.number_or("delay(s)", DEFAULT_DELAY_S)?,
            loss: 0.0,
        })
    })
}
