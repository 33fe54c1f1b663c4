//! What is asked of this node: the tasks that it should run, the jobs that it is running, and the
//! names that any node wants.

mod agenda;
mod arrears;
mod chains;
mod displaced;
mod failures;
mod fetches;
mod groups;
mod missing;
mod occupancy;
mod requests;
mod slots;
mod task_set;
mod window;

pub use self::agenda::{Agenda, Duty, State};
pub use self::chains::Step;
pub use self::displaced::{Displaced, TURN_BEATS};
pub use self::failures::Excused;
pub use self::groups::Group;
pub use self::missing::{Rank, Reader, ShortChange, rank};
pub use self::occupancy::Capacity;
pub use self::requests::{Asker, List, Requests, TASKS_A_STEP};
pub use self::slots::{Curfew, Running, Slots};
pub use self::task_set::TaskSet;
pub use self::window::Moment;
