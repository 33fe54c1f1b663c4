//! Leaving word for the next start of what each correspondent has confirmed, and of half-sent packs.

use crate::ids::NodeId;
use crate::io::Write;
use crate::io::mail::Rests;
use crate::node::transport::TransportMut;
use crate::record::Record;
use crate::sync::ResumePoint;
use crate::time::{MINUTE, Millis, SOL};

/// Drawing one up goes over the whole ledger, so the rest after it grows with that.
const LEAST_REST: Millis = 30 * MINUTE;
const REST_A_SHARD: Millis = 200;
/// A reader that has confirmed nothing for this long may have lost its disk, with no way to say so.
const TRUSTED_FOR: Millis = 4 * SOL;

impl TransportMut<'_> {
    pub fn load_resume_point(&mut self, reader: NodeId, resume_point: &ResumePoint) {
        if self.cx.mission_time().abs_diff(resume_point.dated) < TRUSTED_FOR {
            self.correspondent(reader).deltas.resume_point = Some(resume_point.clone());
        }
    }

    pub fn load_rests(&mut self, reader: NodeId, rests: Rests) {
        self.correspondent(reader).shipments.resume(rests);
    }

    pub(super) fn save_rests(&mut self, reader: NodeId) {
        if let Some(rests) = self.correspondent(reader).shipments.changed_rests() {
            self.cx.write(Write::Put(Record::Rests(reader, rests)));
        }
    }

    pub fn save_resume_points_in_time(&mut self) {
        for (&reader, correspondent) in &mut self.neighbours.correspondents {
            let ((delta, mark), (last, next_at)) =
                (correspondent.deltas.confirmed(), correspondent.bequeathed);
            if delta > last && self.cx.now >= next_at {
                let dated = self.cx.mission_time();
                let resume_point =
                    ResumePoint::of(&self.cx.ledger, (self.cx.start, delta), &mark, dated);
                let rest = LEAST_REST.max(resume_point.shards() * REST_A_SHARD);
                correspondent.bequeathed = (delta, self.cx.now + rest);
                self.cx.write(Write::Put(Record::ResumePoint(reader, resume_point.into())));
            }
        }
    }
}
