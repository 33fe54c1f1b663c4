mod following;
mod layout;
mod listing;
mod outdated;
mod writing;

use std::io::{self, IsTerminal, Seek};
use std::path::{Path, PathBuf};

use anyhow::anyhow;
use corvid_api::{
    Client, Code, Content, Edition, Error, GetQuery, NameQuery, TaskState, ViewQuery, limits, words,
};
use corvid_core::plan::INTO_FOLDER;
use corvid_core::time::Millis;
use corvid_formats::values::show_size;
use serde::Serialize;

use self::layout::Layout;
use self::listing::{Row, Sources};
use self::writing::{Earlier, Writer, Written};
use crate::exit::{Exit, Outcome};
use crate::planner::download;
use crate::planner::drafts::{self, Drafts};
use crate::planner::output::{self, Output};
use crate::planner::patience::Patience;
use crate::planner::{self, Connection, Freshness};

/// Read a dataset, all under a prefix or all of a plan's results, fetching from other nodes if need be
///
/// It checks the hash. A file appears whole or not at all, and is on the disk when `get` returns. It
/// never replaces a folder. On standard output, trust the bytes only if it exits 0.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  corvid get hazard/sol-3/rover-7/0 -o hazard.png
  corvid get mesh/rover-7/0//lod/1.obj -o 1.obj
  corvid get notes/sol-3 | less
  corvid get map/sol-3 --best -o map.png
  corvid get --plan sol-3 --prefix hazard/ -o results/
  corvid get --prefix raw/rover-7/sol-3/ -o frames/
  corvid get raw/rover-9/sol-1/4 -o frame --timeout 6h")]
pub struct Args {
    /// The dataset's name, or NAME//PATH for one file of a folder
    #[arg(required_unless_present_any = ["plan", "prefix"], conflicts_with = "plan")]
    name: Option<String>,
    /// Where to write; a tree of files becomes a folder [default: standard output]
    #[arg(short, long, value_name = "PATH", required_if_eq("json", "true"))]
    out: Option<PathBuf>,
    /// Write this plan's accepted results under --out, each at its name
    #[arg(long, requires = "out")]
    plan: Option<String>,
    /// Write the datasets on this node whose names start with this; with --plan, only such results
    #[arg(long, conflicts_with = "name", requires = "out")]
    prefix: Option<String>,
    /// With --plan or --prefix: also results that are not yet accepted, as NAME.provisional.
    /// With a name: this node's run, though it has yet to be confirmed, or compared with the accepted one
    #[arg(long)]
    provisional: bool,
    /// Read the full result if there is one, or else its fullest edition, and say what that lacks. It waits until --timeout for a better one that is on its way
    #[arg(long, conflicts_with_all = ["plan", "prefix", "hash"])]
    best: bool,
    /// Read what revisions have put in place of the result, or of the plan's, under the plain names
    #[arg(long)]
    latest: bool,
    /// With --plan: go on writing results as they are accepted, until all are there, or with exit code 1 until the rest cannot come
    #[arg(long, requires = "plan", conflicts_with_all = ["name", "provisional"])]
    follow: bool,
    /// Choose one side of a flagged name, by its hash or the start of it
    #[arg(long, conflicts_with_all = ["plan", "prefix"])]
    hash: Option<String>,
    /// Only this file of a dataset that is a folder
    #[arg(long, value_name = "PATH", conflicts_with_all = ["plan", "prefix"])]
    file: Option<PathBuf>,
    /// Read results even if they are withdrawn
    #[arg(long)]
    withdrawn: bool,
    /// Replace files that hold other bytes
    #[arg(long)]
    force: bool,
    /// Fetch at this priority, from 0 to 9 with 9 first. The request then stands for a week.
    /// With --plan, this also asks for the outputs that are sent only on request
    #[arg(long, value_parser = clap::value_parser!(u8).range(..=9))]
    priority: Option<u8>,
    /// How long to wait for data from other nodes, and for a plan. A request for data stands for a day
    #[arg(long, default_value = "30s", value_parser = planner::duration)]
    timeout: Millis,
    #[command(flatten)]
    freshness: Freshness,
    #[command(flatten)]
    connection: Connection,
}

pub fn run(mut args: Args) -> Outcome {
    let inside = args.name.as_ref().and_then(|name| name.split_once(INTO_FOLDER));
    if let Some((name, file)) = inside.filter(|_| args.file.is_none()) {
        (args.name, args.file) = (Some(name.to_owned()), Some(file.into()));
    }
    args.connection.clone().within(Some(args.timeout)).run(async |client, output| {
        match (&args.name, &args.out) {
            (Some(name), _) => get_one(client, output, &args, name).await,
            (None, Some(folder)) => get_many(client, output, &args, folder).await,
            _ => unreachable!("clap requires a name, or --out"),
        }
    })
}

impl Args {
    fn query(&self, name: &str) -> GetQuery {
        let (hash, withdrawn, stale) = (self.hash.clone(), self.withdrawn, self.freshness.stale);
        GetQuery { name: name.to_owned(), hash, provisional: self.provisional, withdrawn, stale }
    }
}

#[derive(Serialize)]
struct Receipt<'a> {
    #[serde(flatten)]
    content: &'a Content,
    #[serde(skip_serializing_if = "Option::is_none")]
    edition: Option<&'a Edition>,
}

async fn get_one(client: &Client, output: Output, args: &Args, name: &str) -> Outcome {
    let query = NameQuery { name: name.to_owned(), stale: args.freshness.stale };
    if args.latest {
        let latest = download::latest(client, &query, args.timeout).await?;
        return write_one(client, output, args, &latest).await.map(|_| Exit::Done);
    }
    let written = write_one(client, output, args, name).await;
    // Only now is the node sure to have caught up.
    match client.latest(&query).await {
        Ok(latest) if latest.answer != name => {
            output.note(format!("{name} has been revised; --latest reads {}.", latest.answer))
        }
        _ if written.as_ref().is_ok_and(|content| content.outdated && !content.revised) => {}
        Err(Error::Refused(problem)) if problem.code == Code::Ambiguous => {
            output.note(problem.message)
        }
        _ => {}
    }
    written.map(|_| Exit::Done)
}

async fn write_one(
    client: &Client,
    output: Output,
    args: &Args,
    name: &str,
) -> anyhow::Result<Content> {
    let query = args.query(name);
    let edition = match args.best {
        true => download::best_edition(client, output, &query, args.timeout, args.priority).await?,
        false => None,
    };
    let name = edition.as_ref().map_or(&*query.name, |edition| &edition.name);
    let download =
        match download::open(client, &args.query(name), args.timeout, args.priority).await {
            Err(Error::Refused(mut problem)) if problem.code == Code::NotHere => {
                if has_failed(client, name).await {
                    problem.message =
                        format!("{name} has failed; see `corvid logs`, and then `corvid retry`");
                } else {
                    problem.message.push_str("; other nodes are asked for it, so try again later");
                    name_full_disk(client, output).await;
                }
                return Err(problem.into());
            }
            opened => opened?,
        };
    let mut content = download.content.clone();
    match &args.out {
        Some(path) if content.empty && path.exists() => {
            return Err(anyhow!(
                "{name} is empty, so {} is not its result; delete that",
                path.display()
            ));
        }
        out if content.empty => {
            output.note(format!("{name} is empty, so nothing was written; see `corvid why`."));
            if out.is_some() {
                output.show(&Receipt { content: &content, edition: edition.as_ref() }, |_| ())?;
            }
        }
        None if let Some(file) = &args.file => {
            download::drain_file(download, file, &mut io::stdout().lock()).await?
        }
        None if content.tree && io::stdout().is_terminal() => {
            return Err(Exit::BadInput
                .because(anyhow!("{name} is a tree of files; give -o FOLDER, or pipe it to tar")));
        }
        None => download::drain(download, &mut io::stdout().lock()).await?,
        Some(path) => {
            let mut drafts = Drafts::default();
            let mut draft = drafts.begin(path)?;
            if let Some(file) = &args.file {
                download::drain_file(download, file, &mut draft.file).await?;
                let mut hasher = blake3::Hasher::new();
                draft.file.rewind()?;
                hasher.update_reader(&draft.file)?;
                let (hash, size) = (hasher.finalize().to_string(), hasher.count());
                content = Content { hash, size, tree: false, ..content };
            } else {
                download::drain(download, &mut draft.file).await?;
            }
            drafts.finish(draft, &content, args.force)?;
            drafts.publish()?;
            drafts::sync(path)?;
            let (size, state) = (show_size(content.size), content.state.as_str());
            let receipt = Receipt { content: &content, edition: edition.as_ref() };
            output.show(&receipt, |text| text.row([name, &size, state]))?;
        }
    }
    // The bytes are written, so a node that has no more to say does not fail the command.
    let why = match content.outdated || edition.is_none() && name.contains('@') {
        true => client.why(&NameQuery { name: name.into(), stale: true }).await.ok(),
        false => None,
    };
    if let Some(edition) = &edition {
        output.note(format!("{name} is an edition with {}.", edition.text));
    } else if let Some(full) = why.as_ref().and_then(|it| it.answer.edition_of.as_ref()) {
        output.note(format!("{name} is only an edition of {full}."));
    }
    if content.outdated {
        let text =
            why.as_ref().and_then(|it| Some(&*it.answer.task.as_ref()?.outdated.as_ref()?.text));
        let text = text.unwrap_or("is built on a result that a revision has replaced");
        output.note(format!("{name} {text}."));
    }
    if content.provisional {
        output.note(format!("{name} is provisional: these bytes are not accepted."));
    }
    if content.uncompared {
        output.note(format!("{name} has yet to be compared with a result accepted elsewhere."));
    }
    if content.withdrawn {
        output.note(format!("{name} is withdrawn."));
    }
    if content.in_doubt {
        output.note(format!(
            "{name} is in doubt: only a faulty node has made it, or what it was built on."
        ));
    }
    if content.flagged {
        output.note(format!("{name} is flagged: see `corvid why` and `corvid flags`."));
    }
    Ok(content)
}

/// Whether the node knows that the task which makes this name has failed.
async fn has_failed(client: &Client, name: &str) -> bool {
    let why = client.why(&NameQuery { name: name.to_owned(), stale: true }).await;
    why.is_ok_and(|why| why.answer.task.is_some_and(|task| task.state == TaskState::Failed))
}

/// Says so if it is for lack of room that data has not come. That is only a hint, so it cannot fail.
async fn name_full_disk(client: &Client, output: Output) {
    let view = client.nodes(&ViewQuery { stale: true }).await;
    for it in view.iter().filter_map(|view| output::full_disk(&view.as_of)) {
        output.note(it);
    }
}

#[derive(Default, Serialize)]
struct Report {
    /// Accepted results, and raw data, that are now in the folder.
    accepted: u64,
    provisional: u64,
    /// Results of tasks that had nothing to do. They get no file.
    empty: u64,
    /// Tasks with no result, or none that is accepted unless --provisional was given.
    unfinished: u64,
    /// Results that did not reach this node in time.
    elsewhere: u64,
    /// Results that `--follow` gave up on, since they did not come, and may be released or lost.
    gone: u64,
    /// Outputs that are sent only on request, and were not asked for.
    on_request: u64,
    withdrawn: u64,
    /// Results that were written, and are flagged.
    flagged: u64,
    /// The same for those that only a faulty node has made.
    in_doubt: u64,
    /// The same for those that a revision has replaced.
    revised: u64,
    /// The same for those that are built on one that a revision has replaced.
    outdated: u64,
    /// The same for those that are withdrawn.
    written_withdrawn: u64,
    /// Results whose own path is a folder of other results, or another task's.
    moved: u64,
    failures: Vec<String>,
    /// The names of those that are `elsewhere`.
    #[serde(skip)]
    absent: Vec<String>,
}

impl Report {
    fn count_doubts(&mut self, content: &Content) {
        self.flagged += u64::from(content.flagged);
        self.in_doubt += u64::from(content.in_doubt);
        self.revised += u64::from(content.revised);
        self.outdated += u64::from(content.outdated);
        self.written_withdrawn += u64::from(content.withdrawn);
    }
}

async fn get_many(client: &Client, output: Output, args: &Args, folder: &Path) -> Outcome {
    let sources = listing::sources(client, output, args).await?;
    let report = match args.plan.as_ref().filter(|_| args.follow) {
        Some(plan) => following::follow(client, args, plan, folder).await?,
        None => write_many(client, args, &sources, folder, &mut Earlier::default()).await?,
    };
    let noun = if args.plan.is_some() { "accepted result" } else { "dataset" };
    if report.elsewhere > 0 {
        name_full_disk(client, output).await;
    }
    show(output, &report, noun, folder)?;
    if args.plan.is_none() {
        output.note("These are the datasets on this node. Other nodes may have more.");
    }
    Ok(match report {
        _ if !report.failures.is_empty() || report.withdrawn > 0 => Exit::Failed,
        Report { unfinished: 0, elsewhere: 0, gone: 0, .. } => Exit::Done,
        _ if args.follow => Exit::Failed,
        _ => Exit::NotYet,
    })
}

/// What `earlier` passes have settled is counted, but read again only if it has since been withdrawn or flagged.
async fn write_many(
    client: &Client,
    args: &Args,
    sources: &Sources,
    folder: &Path,
    earlier: &mut Earlier,
) -> anyhow::Result<Report> {
    let bar = output::spinner(String::new());
    let listing = listing::list_all(client, args, sources).await?;
    let layout = Layout::new(listing.tags.clone(), listing.standing().map(|row| &*row.name));
    let fileless = listing.standing().filter(|row| row.is_fileless);
    let layout = layout.with_fileless(fileless.map(|row| &*row.name));
    let ever = Layout::new(listing.tags.clone(), listing.rows.iter().map(|row| &*row.name));
    let (drafts, report, unpublished) = Default::default();
    earlier.update(&listing, &layout);
    let settled = earlier.settled.clone();
    // Other datasets come in no known order.
    let mere_folders =
        args.plan.as_ref().map(|_| outdated::mere_folders(&listing, &ever)).unwrap_or_default();
    let plans =
        listing.standing().filter_map(|it| Some((&*it.name, it.plan.as_deref()?))).collect();
    let mut writer = Writer {
        client,
        args,
        folder,
        layout,
        mere_folders,
        plans,
        drafts,
        report,
        settled,
        unpublished,
    };
    let mut wanted = Vec::new();
    for row @ &Row { ref name, state, needs_request, is_doubted, .. } in listing.standing() {
        // A file that is there may be of the task that this one replaces.
        let may_be_stale = || {
            ever.plain(name) != name
                && ever.possible_paths(name, false).iter().any(|path| folder.join(path).exists())
        };
        let is_made = matches!(state, TaskState::Local | TaskState::Saved);
        if state == TaskState::Skipped {
            writer.settled.insert(name.clone(), Written::Nothing);
        } else if state != TaskState::Accepted && !(is_made && args.provisional) {
            writer.report.unfinished += 1;
        } else if needs_request && args.priority.is_none() && !may_be_stale() {
            writer.report.on_request += 1;
        } else {
            match writer.settled.get(name).filter(|_| !is_doubted) {
                Some(Written::Empty) => writer.report.empty += 1,
                Some(Written::Accepted) => {
                    writer.report.accepted += 1;
                    writer.report.moved += u64::from(writer.layout.path(name, false).1);
                }
                _ => {
                    wanted.push(name.clone());
                    continue;
                }
            }
            writer.report.revised += u64::from(row.is_revised);
            writer.report.outdated += u64::from(row.is_outdated);
            writer.report.in_doubt += u64::from(row.is_in_doubt);
        }
    }
    if listing.rows.is_empty() {
        return Err(match &args.plan {
            Some(plan) => Exit::BadInput.because(anyhow!("no task of {plan} has that prefix")),
            None => Exit::NotYet.because(anyhow!("no dataset on this node has that prefix")),
        });
    }
    // What an earlier command wrote at a path that others now need goes first, the outermost first.
    let is_in_the_way = |name: &mut String| {
        writer.layout.path(name, false).1 && folder.join(writer.layout.plain(name)).exists()
    };
    let mut first = Vec::from_iter(wanted.extract_if(.., is_in_the_way));
    let pages = wanted.chunks(limits::ITEMS).map(<[_]>::to_vec);
    first.sort();
    let mut elsewhere = Vec::new();
    for names in first.into_iter().map(|name| vec![name]).chain(pages) {
        let absent = writer.write(names).await?;
        if !absent.is_empty() {
            download::fetch_all(client, &absent, args.priority).await?;
            elsewhere.push(absent);
        }
        bar.set_message(format!("{} written", writer.report.accepted + writer.report.provisional));
    }
    let mut patience = Patience::new(Some(args.timeout));
    while !elsewhere.is_empty() && !args.follow && patience.pause().await {
        for names in &mut elsewhere {
            let lacked = names.len();
            *names = writer.write(std::mem::take(names)).await?;
            if names.len() < lacked {
                patience.quicken();
            } else {
                // A request ends when the data comes, and a full node may have deleted it again.
                download::fetch_all(client, names, args.priority).await?;
            }
        }
        elsewhere.retain(|names| !names.is_empty());
        bar.set_message(format!("fetching {}", elsewhere.iter().map(Vec::len).sum::<usize>()));
    }
    drop(bar);

    let absent = elsewhere.concat();
    let mut report = Report { elsewhere: absent.len() as u64, absent, ..writer.report };
    // Their owner may release the fleet's copies next.
    writer.drafts.sync()?;
    drop(writer.drafts);
    if args.latest {
        let outdated = outdated::find(
            folder,
            &listing,
            &writer.layout,
            &ever,
            &writer.mere_folders,
            &writer.settled,
        )?;
        let cause = "is no result of the plan as it now stands; delete it";
        report.failures.extend(outdated.iter().map(|path| format!("{} {cause}", path.display())));
    }
    earlier.settled = writer.settled;
    Ok(report)
}

fn show(output: Output, report: &Report, noun: &str, folder: &Path) -> Outcome {
    for failure in &report.failures {
        output.note(format!("error: {failure}"));
    }
    output.show(report, |text| {
        let accepted = words::count(report.accepted, noun);
        text.line(format!("{accepted} in {}", folder.display()));
        let others = [
            (report.provisional, "provisional, written as NAME.provisional"),
            (report.moved, "written as NAME.result, since other results need the path NAME"),
            (report.flagged, "written, but flagged; see `corvid flags`"),
            (
                report.in_doubt,
                "written, but in doubt: only a faulty node has made them, or their inputs",
            ),
            (report.written_withdrawn, "written, but withdrawn"),
            (
                report.revised,
                "written, but replaced by a revision; --latest writes a plan's new results",
            ),
            (
                report.outdated,
                "written, but built on a result that a revision has replaced; see `corvid why`",
            ),
            (report.empty, "left out as empty"),
            (report.unfinished, "left out as unfinished"),
            (report.elsewhere, "still on other nodes, which are asked for them"),
            (report.gone, "left out, since they did not come and may be gone"),
            (report.on_request, "left out as sent only on request; --priority asks for them"),
            (report.withdrawn, "left out as withdrawn; --withdrawn writes them"),
        ];
        for (count, what) in others.into_iter().filter(|(count, _)| *count > 0) {
            text.line(format!("{count} {what}"));
        }
    })
}
