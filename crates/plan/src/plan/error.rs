//! Why a plan is refused, and where in it the fault lies.

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{cause}")]
pub struct PlanError {
    pub block: Option<usize>,
    /// The key at fault, as a plan file spells it.
    pub key: Option<&'static str>,
    pub cause: String,
}

impl PlanError {
    pub(super) fn of_plan(cause: String) -> Self {
        Self { block: None, key: None, cause }
    }

    pub(super) fn damaged(cause: &str) -> Self {
        Self::of_plan(format!("damaged plan: {cause}"))
    }

    pub(super) fn of_key(key: &'static str, cause: impl ToString) -> Self {
        Self { block: None, key: Some(key), cause: cause.to_string() }
    }

    pub(super) fn in_block(self, block: usize) -> Self {
        Self { block: Some(block), ..self }
    }
}
