//! Refusing raw data under a name that is spoken for.

use super::NamesMut;
use crate::io::{Refusal, Staged};
use crate::pack::Blob;

impl NamesMut<'_> {
    pub fn put(
        &mut self,
        name: String,
        bytes: Staged,
        blob: Blob,
        priority: u8,
        attributes: Vec<(String, String)>,
    ) -> Result<(), Refusal> {
        let admitted = self.storage_mut().admit_raw(&name, blob, priority, attributes);
        let admitted = admitted.and_then(|it| self.check_free(&name, blob).map(|()| it));
        self.storage_mut().put(name, bytes, blob, admitted)
    }

    fn check_free(&self, name: &str, blob: Blob) -> Result<(), Refusal> {
        let unreleased = || self.storage.unreleased_copies(self.cx, name);
        let has_raw = unreleased().any(|(_, item)| item.is_raw());
        let is_taken = match self.lookup().locate(name) {
            Some((known, _)) => {
                known.blob != blob || !has_raw && self.plans.producer_of(name).is_some()
            }
            None => self.plans.producer_of(name).is_some() || self.lookup().contradicts(name, blob),
        };
        if is_taken {
            return Err(Refusal::NameTaken(name.into()));
        } else if let Some(prefix) = self.lookup().sealed_out(name)
            && unreleased().next().is_none()
        {
            return Err(Refusal::Sealed { name: name.into(), prefix: prefix.into() });
        }
        Ok(())
    }
}
