//! Short stories that begin and end with a fleet at rest, amid whatever the rounds have left.

mod corrections;
mod names;
mod rivals;

use rand::Rng;

use crate::story::Story;

impl Story {
    pub fn draw_episode(&mut self) {
        self.acts += 1;
        let id = format!("e{}", self.acts);
        let is_tempting = !self.overtaken.is_empty();
        match self.site.dice.random_range(0..10) {
            draw if (draw < 2 || is_tempting) && !self.names_versions => self.withdraw_and_mend(),
            2 | 8 if !self.names_versions => self.withdraw_and_redo(&id),
            3 | 4 => self.site.make_a_name_twice(&id),
            5 => self.site.seal_what_was_put(&id),
            6 => self.site.submit_across_a_rollout(&id),
            7 if !self.names_versions => self.withdraw_across_a_revision(),
            _ => {}
        }
    }

    /// It needs every task to be accepted, and leaves some without their bytes.
    pub fn draw_last_episode(&mut self) {
        if !self.names_versions {
            self.revise_after_a_release();
        }
    }
}
