//! Printing answers. Results go to standard output; notes and progress go to standard error.

use std::io::{self, Seek, Write};
use std::time::Duration;

use anyhow::anyhow;
use corvid_api::{AsOf, Code, Dataset, Error, Origin, Page, View, words};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use serde::Serialize;
use tabwriter::TabWriter;

use super::{exit_for, problem_of, upload};
use crate::exit::{self, Exit, Outcome};
use crate::print::Stdout;

/// A longer listing in JSON waits for its end in a temporary file.
const LISTING_BYTES: usize = 64 << 20;

#[derive(Clone, Copy)]
pub struct Output {
    json: bool,
}

/// Lines of cells, which are printed in aligned columns.
#[derive(Default)]
pub struct Table(String);

impl Table {
    pub fn row(&mut self, cells: impl IntoIterator<Item = impl ToString>) {
        let cells: Vec<_> = cells.into_iter().map(|cell| printable(&cell.to_string())).collect();
        self.0.push_str(cells.join("\t").trim_end());
        self.0.push('\n');
    }

    pub fn line(&mut self, text: impl ToString) {
        self.row([text]);
    }

    pub fn field(&mut self, label: &str, value: impl ToString) {
        self.row([label, &value.to_string()]);
    }

    fn print(&self) -> io::Result<()> {
        let mut sink = io::BufWriter::new(Stdout);
        let mut columns = TabWriter::new(&mut sink);
        columns.write_all(self.0.as_bytes())?;
        // This stops short of the writer below it.
        columns.flush()?;
        sink.flush()
    }
}

/// Escapes control characters, so that nobody's attribute or reason can drive the terminal.
pub fn printable(text: &str) -> String {
    let mut shown = String::with_capacity(text.len());
    for letter in text.chars() {
        match letter.is_control() {
            true => shown.extend(letter.escape_default()),
            false => shown.push(letter),
        }
    }
    shown
}

impl Output {
    pub fn new(json: bool) -> Self {
        Self { json }
    }

    /// Prints the value as JSON, or else what `text` writes.
    pub fn show(self, value: &impl Serialize, text: impl FnOnce(&mut Table)) -> Outcome {
        if self.json {
            writeln!(Stdout, "{}", serde_json::to_string(value)?)?;
        } else {
            let mut table = Table::default();
            text(&mut table);
            table.print()?;
        }
        Ok(Exit::Done)
    }

    /// Shows an answer, and how old it is.
    pub fn view<T: Serialize>(self, view: &View<T>, text: impl FnOnce(&mut Table, &T)) -> Outcome {
        self.show(view, |table| text(table, &view.answer))?;
        self.sum_up(&age(&view.as_of));
        Ok(Exit::Done)
    }

    /// Shows every page of a listing as one view, and returns the number of rows. Text is printed
    /// page by page, and JSON only once it is whole.
    pub async fn listing<T: Serialize + Send + 'static>(
        self,
        heading: &'static [&str],
        page: impl AsyncFn(Option<String>) -> Result<View<Page<T>>, Error>,
        text: fn(&mut Table, &T),
    ) -> anyhow::Result<usize> {
        let View { as_of, answer: first } = page(None).await?;
        let mut json = tempfile::spooled_tempfile(LISTING_BYTES);
        write!(json, "{{\"as_of\":{},\"answer\":[", serde_json::to_string(&as_of)?)?;
        let (mut current, mut shown) = (Some(first), 0);
        while let Some(Page { rows, next }) = current.take() {
            let before = shown;
            shown += rows.len();
            let printing = tokio::task::spawn_blocking(move || {
                self.print_rows(&rows, before == 0, heading, text, &mut json).map(|()| json)
            });
            let following = match next.filter(|_| !Stdout::is_unread()) {
                Some(next) => Some(page(Some(next)).await),
                None => None,
            };
            json = printing.await??;
            current = following.transpose()?.map(|view| view.answer);
        }
        if self.json {
            writeln!(json, "]}}")?;
            json.rewind()?;
            io::copy(&mut json, &mut Stdout)?;
        }
        if !Stdout::is_unread() {
            self.sum_up(&format!("{}. {}", words::count(shown, "row"), age(&as_of)));
        }
        Ok(shown)
    }

    fn print_rows<T: Serialize>(
        self,
        rows: &[T],
        first: bool,
        heading: &[&str],
        text: fn(&mut Table, &T),
        json: &mut impl Write,
    ) -> io::Result<()> {
        if rows.is_empty() {
            return Ok(());
        } else if self.json {
            let list = serde_json::to_string(rows)?;
            return write!(json, "{}{}", if first { "" } else { "," }, &list[1..list.len() - 1]);
        }
        let mut table = Table::default();
        if first {
            table.row(heading);
        }
        for row in rows {
            text(&mut table, row);
        }
        table.print()
    }

    /// Tells something on standard error, also beside a JSON answer.
    pub fn note(self, text: impl AsRef<str>) {
        note!("{}", printable(text.as_ref()));
    }

    /// Ends a view with what its JSON has in `as_of`.
    fn sum_up(self, text: &str) {
        if !self.json {
            self.note(text);
        }
    }

    /// Gives an error its exit code and the option that would help, and prints it as JSON if asked.
    pub fn failure(self, error: anyhow::Error) -> anyhow::Error {
        let code = problem_of(&error).map(|problem| problem.code);
        let hint = match code {
            Some(Code::CatchingUp) => "; --stale answers anyway",
            Some(Code::Incomplete) => "; --partial seals the names that it knows",
            Some(Code::Withdrawn) => "; --withdrawn reads it anyway",
            _ => "",
        };
        let error = match (code, error.downcast_ref::<Error>()) {
            (Some(code), _) => {
                exit_for(code).because(anyhow!(printable(&format!("{error:#}{hint}"))))
            }
            (None, Some(Error::Unreachable(cause))) if cause.is_connect() => {
                let address = cause.url().map_or("its address", |url| url.authority());
                let cause = error.root_cause();
                Exit::Unreachable.because(anyhow!(
                    "no answer from the node at {address}: {cause}; is it running?"
                ))
            }
            (None, Some(_)) => Exit::Unreachable.because(error),
            (None, None) => error,
        };
        let error = match exit::code_of(&error) {
            Exit::Unreachable if upload::has_spent_input() => Exit::Failed.because(anyhow!(
                "{error:#}; the input has been read from, so put it again only from its start"
            )),
            _ => error,
        };
        if self.json {
            print_error(code, exit::code_of(&error), &format!("{error:#}"));
        }
        error
    }
}

pub fn print_error(code: Option<Code>, exit: Exit, message: &str) {
    let json = serde_json::json!({"error": {"code": code, "exit": exit as u8, "message": message}});
    // The error itself is still reported if this cannot be written.
    _ = writeln!(Stdout, "{json}");
}

pub fn age(as_of: &AsOf) -> String {
    let contact = match (as_of.links, as_of.heard_s) {
        (0, None) => "which has heard from no other node".to_owned(),
        (0, Some(age)) if as_of.correspondents > 0 => {
            format!("which has only letters, and news that is at least {} old", words::span(age))
        }
        (0, Some(age)) => format!("which has been out of contact for {}", words::span(age)),
        (links, _) => format!("which is in contact with {}", words::count(links, "node")),
    };
    let warning =
        if as_of.caught_up { "" } else { " It is catching up, so this may be out of date." };
    let full = full_disk(as_of).map(|words| format!(" {words}")).unwrap_or_default();
    format!("As known to {}, {contact}.{warning}{full}", as_of.node)
}

/// A sentence, if the node's disk keeps results or inputs from reaching it.
pub fn full_disk(as_of: &AsOf) -> Option<String> {
    let full = as_of.disk_full?;
    let [needed, free] =
        [full.needed_bytes, full.free_bytes].map(corvid_formats::values::show_size);
    Some(format!(
        "The disk of {} is full: it needs {needed} for a result or an input, and can free {free}. \
         Release or unpin data there, or ask a node with more room.",
        as_of.node
    ))
}

/// The labels that apply, between commas.
pub fn marks<const N: usize>(labels: [(bool, &str); N]) -> String {
    labels
        .iter()
        .filter(|(applies, _)| *applies)
        .map(|(_, label)| *label)
        .collect::<Vec<_>>()
        .join(", ")
}

/// A dataset's state, with whatever should make a reader careful.
pub fn standing(dataset: &Dataset) -> String {
    marks([
        (true, dataset.state.as_str()),
        (dataset.empty, "empty"),
        (
            dataset.origin == Origin::Result && dataset.state < corvid_api::State::Accepted,
            "provisional",
        ),
        (dataset.flagged, "flagged"),
        (dataset.refused, "refused"),
        (dataset.withdrawn.is_some(), "withdrawn"),
        (dataset.replaced, "replaced"),
        (dataset.outdated.is_some(), "outdated"),
    ])
}

pub fn due(due_in_s: f64) -> String {
    let span = words::span(due_in_s);
    if due_in_s < 0.0 { format!("{span} ago") } else { format!("in {span}") }
}

/// A bar that counts things. It shows only on a terminal, and goes when dropped.
pub fn count_bar(total: u64) -> ProgressBar {
    bar(Some(total), "{bar:30} {human_pos}/{human_len} {wide_msg}")
}

pub fn byte_bar(total: Option<u64>) -> ProgressBar {
    match total {
        Some(_) => {
            bar(total, "{bar:30} {decimal_bytes}/{decimal_total_bytes} {decimal_bytes_per_sec}")
        }
        None => bar(total, "{spinner} {decimal_bytes} {decimal_bytes_per_sec}"),
    }
}

pub fn spinner(message: String) -> ProgressBar {
    bar(None, "{spinner} {wide_msg}").with_message(message)
}

fn bar(total: Option<u64>, template: &str) -> ProgressBar {
    let style = ProgressStyle::with_template(template).expect("the templates are fixed");
    let bar = ProgressBar::with_draw_target(total, indicatif::ProgressDrawTarget::stderr());
    let bar = bar.with_style(style).with_finish(ProgressFinish::AndClear);
    bar.enable_steady_tick(Duration::from_millis(200));
    bar
}

pub fn made(dataset: &corvid_api::Dataset) -> String {
    dataset.made_s.map_or("-".into(), |at| corvid_formats::show_mission_time((at * 1e3) as u64))
}
