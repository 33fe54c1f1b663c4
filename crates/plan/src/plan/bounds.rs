//! How large a plan and its parts may be.

use crate::time::Millis;

/// The most tasks in a plan, and the most strings that one template may stand for.
pub const MAX_TASKS: u32 = 20_000_000;
/// The most inputs of one task.
pub const MAX_INPUTS: u32 = 1_000_000;
/// The most inputs of a task that is submitted now. Its result lists them all, in one message.
pub const MAX_LISTED_INPUTS: u32 = 200_000;
/// The most inputs of all a plan's wide tasks together. Their results can come far faster than a
/// node can put their lists out of memory, and each input takes about 60 bytes.
pub const MAX_WIDE_INPUTS: u64 = 5_000_000;
/// The most inputs and deliveries of all a plan's tasks together.
pub const MAX_PLAN_EDGES: u64 = 200_000_000;
/// The most `deliver` nodes of one task.
pub const MAX_DELIVERIES: u32 = 65_535;
/// The longest name of a dataset, a node or a plan.
pub const MAX_NAME_BYTES: usize = 255;
/// The longest argument of a task.
pub const MAX_ARG_BYTES: usize = 65_536;
/// The most variables in a block, and the most holes in a template.
pub const MAX_HOLES: usize = 16;
/// The largest plan, encoded but not compressed.
pub const MAX_PLAN_BYTES: usize = 128 << 20;
/// The most memory that a plan which is submitted now may take on a node.
pub const MAX_PLAN_MEMORY: usize = 192 << 20;
/// The longest runtime or deadline: a century, so that sums of times cannot overflow.
pub const MAX_SPAN: Millis = 100 * 365 * 86_400_000;
/// The largest estimate of an output, so that a plan's total cannot overflow.
pub const MAX_OUTPUT_BYTES: u64 = 500_000_000_000;
pub const MAX_PRIORITY: u8 = 9;
