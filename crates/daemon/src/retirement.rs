//! Keeps the links and the ledger agreed on who is retired, whichever of them learns it first.

use corvid_core::Node;
use corvid_core::io::{Command, Notice};
use corvid_link::RosterHandle;
use tokio::sync::broadcast::error::RecvError;

use crate::charter::Charter;
use crate::handle::{Handle, Input};

/// Passes the nodes that the charter revokes on to the ledger, and so to the fleet. Those in the
/// node's own file of revoked keys are barred only here.
pub fn declare(handle: &Handle, charter: &Charter) {
    let fleet = handle.fleet();
    let named =
        fleet.ids().filter(|&node| charter.clauses.revoked.contains(&fleet.node(node).name));
    let lost: Vec<_> = named.collect();
    handle.send(Input::Change(Box::new(move |node, now| {
        for lost in lost {
            if let Err(refusal) = node.command(now, Command::Retire(lost)) {
                tracing::warn!(%refusal, "cannot retire a node whose key is revoked");
            }
        }
        Box::new(|| ())
    })));
}

/// The retired nodes that this node's fleet file has. It links with no others anyway.
pub fn names(handle: &Handle, node: &Node) -> Vec<String> {
    let fleet = handle.fleet();
    let specs = node.ledger().retired().filter_map(|(lost, _)| fleet.nodes.get(lost.index()));
    specs.map(|spec| spec.name.clone()).collect()
}

/// Bars each node that the ledger retires from this call on.
pub fn enforce(handle: Handle, roster: RosterHandle) -> impl Future<Output = ()> {
    let mut notices = handle.notices();
    async move {
        loop {
            match notices.recv().await {
                Ok(batch) if !batch.iter().any(|n| matches!(n, Notice::Retired(_))) => continue,
                Ok(_) | Err(RecvError::Lagged(_)) => {}
                Err(RecvError::Closed) => return,
            }
            let asker = handle.clone();
            let Ok(names) = handle.query(move |node, _| names(&asker, node)).await else { return };
            roster.revoke(names);
        }
    }
}
