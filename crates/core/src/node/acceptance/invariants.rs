//! Checking that no plan is left out of the panels.

use std::collections::BTreeSet;

use super::Acceptance;
use crate::ledger::terms::PanelId;
use crate::node::directory::Directory;
use crate::recount::Outcome;

impl Acceptance {
    pub fn check_invariants(&self, plans: &Directory) -> Outcome {
        let panels: BTreeSet<_> = self.panels.ids().collect();
        match plans.open().find(|(_, it)| !panels.contains(&PanelId::of(&it.header.witnesses))) {
            Some((plan, _)) => Err(format!("takes no part in the panel of {plan}")),
            None => Ok(()),
        }
    }
}
