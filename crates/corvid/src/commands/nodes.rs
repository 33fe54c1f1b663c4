use std::collections::BTreeMap;

use corvid_api::{Contact, Letters, NodeStatus, RefusedLetters, ViewQuery, words};
use corvid_formats::values::show_size;

use crate::exit::Outcome;
use crate::planner::output::Table;
use crate::planner::{Connection, Freshness};

/// Show when each node was last heard, with its queue, disk and runway
///
/// Neighbours report these every two minutes, and other nodes every three hours. The use of a disk
/// includes records. It also names the programs that a node with slots lacks.
#[derive(clap::Args)]
#[command(after_help = "Examples:
  corvid nodes
  corvid nodes --contacts")]
pub struct Args {
    /// Show the nodes that this one has met since it started instead
    #[arg(long)]
    contacts: bool,
    #[command(flatten)]
    freshness: Freshness,
    #[command(flatten)]
    connection: Connection,
}

pub fn run(args: Args) -> Outcome {
    args.connection.run(async |client, output| {
        if args.contacts {
            return output.view(&client.contacts().await?, |text, all| list_contacts(text, all));
        }
        let view = client.nodes(&ViewQuery { stale: args.freshness.stale }).await?;
        let kinds = client.kinds(&ViewQuery { stale: true }).await?.answer;
        output.view(&view, |text, nodes| {
            list_nodes(text, nodes, &view.as_of.node);
            for it in kinds.iter().filter_map(|it| it.varying.as_ref()) {
                text.line(&it.text);
            }
        })
    })
}

fn list_nodes(text: &mut Table, nodes: &[NodeStatus], me: &str) {
    text.row(["NODE", "ROLE", "CONTACT", "SLOTS", "QUEUE", "DISK", "REPORTED", "RUNWAY"]);
    for node in nodes {
        let contact = match node.linked {
            _ if node.node == me => "this node".to_owned(),
            _ if node.retired => "retired".to_owned(),
            true => "linked".to_owned(),
            false => words::heard(node.heard_s),
        };
        let queue = node.queue.map_or("?".to_owned(), |tasks| tasks.to_string());
        let used = node.used_bytes.map(|bytes| bytes + node.record_bytes.unwrap_or(0));
        let used = used.map_or("?".to_owned(), show_size);
        let disk = format!("{used} of {}", show_size(node.storage_bytes));
        let reported = match node.reported_s {
            None => "never".to_owned(),
            Some(..1.0) => "now".to_owned(),
            Some(age) => format!("{} ago", words::span(age)),
        };
        text.row([
            &node.node,
            &node.role,
            &contact,
            &node.slots.to_string(),
            &queue,
            &disk,
            &reported,
            &node.runway_s.map_or("-".to_owned(), words::span),
        ]);
    }
    let mut owners = BTreeMap::<_, Vec<_>>::new();
    for NodeStatus { node, devices, .. } in nodes.iter().filter(|it| !it.retired) {
        for device in devices {
            owners.entry(device).or_default().push(node);
        }
    }
    for ((device, &tasks), nodes) in owners {
        let (tasks, nodes) = (words::count(tasks, "task"), words::some_of(nodes.iter(), 10));
        text.line(format!("device {device}, for {tasks} at a time: {nodes}"));
    }
    let mut unreached = BTreeMap::<_, Vec<_>>::new();
    for NodeStatus { node, failed_call, .. } in nodes.iter().filter(|it| !it.retired) {
        if let Some(cause) = failed_call {
            unreached.entry(cause).or_default().push(node);
        }
    }
    for (cause, nodes) in unreached {
        text.line(format!("calls to {} fail: {cause}", words::some_of(nodes.iter(), 10)));
    }
    for node in nodes.iter().filter(|node| node.lost_packs > 0) {
        text.line(words::loss(&node.node, node.lost_packs));
    }
    for NodeStatus { node, wakes_in_s, budget_s, budget_left_s, .. } in nodes {
        if let Some(left) = wakes_in_s {
            text.line(format!("{node} is asleep, and wakes in {}", words::span(*left)));
        }
        if let Some((left, all)) = budget_left_s.zip(*budget_s) {
            let [left, all] = [left, all].map(|seconds| seconds / 3600.0);
            text.line(format!("{node} has {left:.1} of this sol's {all:.1} slot-hours left"));
        }
    }
    for NodeStatus { node, store, .. } in nodes.iter().filter(|it| !it.retired) {
        if let Some(trouble) = store {
            text.line(format!("{node} {}", trouble.text()));
        }
    }
    let short = nodes.iter().filter(|node| node.short_of_links && !node.retired);
    for NodeStatus { node, runway_s, .. } in short {
        text.line(format!(
            "{node} is short of links, and may refuse raw data in {}; it leaves tasks below \
             priority 9 with bulky results to other nodes",
            words::span(runway_s.unwrap_or_default())
        ));
    }
    for trust in nodes.iter().filter_map(NodeStatus::notable_trust) {
        text.line(&trust.text);
    }
    for NodeStatus { node, failing, .. } in nodes.iter().filter(|node| !node.failing.is_empty()) {
        let kinds = words::list(failing);
        text.line(format!(
            "{node} fails tasks of {kinds} that others finish, and takes few; see its log"
        ));
    }
    for NodeStatus { node, lacking, .. } in nodes.iter().filter(|it| it.slots > 0 && !it.retired) {
        for kind in lacking {
            text.line(format!("{node} lacks the program of kind {kind}; see its log"));
        }
    }
    let unsure =
        Vec::from_iter(nodes.iter().filter(|it| it.unsure && !it.retired).map(|it| &it.node));
    if !unsure.is_empty() {
        text.line(format!(
            "scripts run twice on {}; to end that, run a node {}, or see its log for another cause",
            words::list(unsure),
            words::HOW_TO_BE_SURE
        ));
    }
    for NodeStatus { node, letters, refused_letters, .. } in nodes {
        if let Some(Letters { carrier, open, sent, received, arrived_s, unconfirmed_bytes }) =
            letters
        {
            let state = if *open { "open" } else { "closed" };
            let last = arrived_s.map(|age| format!(", the last {} ago", words::span(age)));
            text.line(format!(
                "letters with {node} ({carrier}, {state}): {sent} sent, {} unconfirmed, \
                 {received} received{}",
                show_size(*unconfirmed_bytes),
                last.unwrap_or_default()
            ));
        }
        if let Some(RefusedLetters { count, last_cause }) = refused_letters {
            text.line(format!("letters refused here: {count}, the last because {last_cause}"));
        }
    }
}

fn list_contacts(text: &mut Table, contacts: &[Contact]) {
    text.row(["PEER", "CONTACTS", "LAST"]);
    for Contact { peer, contacts, ended_s } in contacts {
        let last = ended_s.map_or("now".to_owned(), |age| format!("{} ago", words::span(age)));
        text.row([peer, &contacts.to_string(), &last]);
    }
}
