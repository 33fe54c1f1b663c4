//! Promise 5: after 60 s of contact, each node knows all that the other knew at the start about
//! the tokens that both knew. By letter, a node that has merged a delta knows all that its writer did.

use corvid_core::fleet::Fleet;
use corvid_core::ids::NodeId;
use corvid_core::time::{Millis, SOL};

use crate::evidence::Contact;
use crate::findings::{Findings, Promise};
use crate::report::{Rejoin, Rejoins};

/// The share of contacts that stalls of the host may excuse.
const MOST_EXCUSED: f64 = 0.01;

#[derive(Debug, Default)]
pub struct AgreementCheck {
    pub contacts: u64,
    pub excused: u64,
    pub worst_rejoin: Option<Rejoin>,
    pub rejoins_by_sol: Vec<Rejoins>,
}

impl AgreementCheck {
    pub fn contact(&mut self, contact: &Contact, findings: &mut Findings) {
        self.contacts += 1;
        match contact.gap() {
            None => {}
            Some(_) if contact.stalled => self.excused += 1,
            Some((own, gap)) => findings.broke(Promise::Agreement, |fleet| {
                let (peer, who) = (&fleet.node(contact.peer).name, ["first", "second"][own]);
                format!("and {peer} had been in contact for 60 s, and the {who} lacked {gap}")
            }),
        }
    }

    pub fn merged(&mut self, writer: NodeId, gap: Option<String>, findings: &mut Findings) {
        self.contacts += 1;
        if let Some(gap) = gap {
            findings.broke(Promise::Agreement, |fleet| {
                format!(
                    "merged an edition of {}'s state, and lacked {gap}",
                    fleet.node(writer).name
                )
            });
        }
    }

    /// A node that is bogged down may not answer at all, and that must not pass for agreement.
    pub fn unanswered(&mut self, peer: NodeId, cause: &str, findings: &mut Findings) {
        self.contacts += 1;
        findings.broke(Promise::Agreement, |fleet| {
            format!("and {} could not be compared: {cause}", fleet.node(peer).name)
        });
    }

    pub fn rejoined(
        &mut self,
        at: Millis,
        pair: [NodeId; 2],
        took: Millis,
        bytes: u64,
        fleet: &Fleet,
    ) {
        let sol = (at / SOL) as usize;
        self.rejoins_by_sol.resize(self.rejoins_by_sol.len().max(sol + 1), Rejoins::default());
        let rejoins = &mut self.rejoins_by_sol[sol];
        rejoins.count += 1;
        rejoins.total_bytes += bytes;
        rejoins.most_bytes = rejoins.most_bytes.max(bytes);
        if self.worst_rejoin.as_ref().is_none_or(|worst| worst.metadata_bytes < bytes) {
            self.worst_rejoin = Some(Rejoin {
                nodes: pair.map(|node| fleet.node(node).name.clone()),
                at_s: at.saturating_sub(took) as f64 / 1e3,
                agreed_after_s: took as f64 / 1e3,
                metadata_bytes: bytes,
            });
        }
    }

    pub fn finish(&self, findings: &mut Findings) {
        if self.excused as f64 > self.contacts as f64 * MOST_EXCUSED {
            findings.broke(Promise::Agreement, |_| {
                format!(
                    "{} of {} contacts needed a stall to excuse them",
                    self.excused, self.contacts
                )
            });
        }
    }
}
