//! Which of a dropped pack's bytes must stay: those that are being read, or have gone to other packs.

use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use rangemap::RangeSet;

use crate::heap::{Place, Span};
use crate::layout::Layout;

/// What the users of a pack's bytes share. It outlives the pack until those bytes are freed.
#[derive(Default)]
pub struct Users {
    kept: Mutex<Vec<Weak<Layout>>>,
    moved: Mutex<RangeSet<Place>>,
}

impl Users {
    /// Keeps these bytes, and no others, for as long as the result lives.
    pub fn keep(&self, layout: Layout) -> Arc<Layout> {
        let (layout, mut kept) = (Arc::new(layout), self.kept.lock());
        kept.retain(|earlier| earlier.strong_count() > 0);
        kept.push(Arc::downgrade(&layout));
        layout
    }

    /// Leaves bytes that are being kept for another pack to free.
    pub fn note_moved(&self, layout: &Layout) {
        self.moved.lock().extend(layout.spans().map(|span| span.places()));
    }

    /// Takes out what can be freed now, and leaves what is kept.
    pub fn take_unused(&self, spans: &mut Vec<Span>) -> Vec<Span> {
        // In this order, since bytes that move are kept until they have.
        let kept: Vec<_> = self.kept.lock().iter().filter_map(Weak::upgrade).collect();
        let mut unused: RangeSet<_> =
            spans.drain(..).filter(|span| span.len > 0).map(|span| span.places()).collect();
        for places in self.moved.lock().iter() {
            unused.remove(places.clone());
        }
        for places in kept.iter().flat_map(|layout| layout.spans()).map(|span| span.places()) {
            let shared = unused.overlapping(&places);
            spans.extend(
                shared.map(|it| Span::from(it.start.max(places.start)..it.end.min(places.end))),
            );
            unused.remove(places);
        }
        unused.into_iter().map(Span::from).collect()
    }
}
