//! Whether two templates can give the same string, decided without expanding either.

use super::template::{Hole, Template};

/// What is left of a template: literal text, then holes.
#[derive(Clone, Copy)]
struct Rest<'t> {
    text: &'t [u8],
    holes: &'t [Hole],
}

impl<'t> Rest<'t> {
    fn past_hole(self) -> Self {
        Self { text: self.holes[0].tail.as_bytes(), holes: &self.holes[1..] }
    }

    /// Whether it is plain where the first hole stops: at the end, or before a byte that
    /// `hole` cannot hold.
    fn stops_clear_of(self, hole: &Hole) -> bool {
        let after = self.past_hole();
        after.text.first().map_or(after.holes.is_empty(), |&byte| !hole.axis.uses(byte))
    }
}

/// `false` is certain. `true` is exact too for the usual templates, whose holes are set apart by
/// separators and name each variable once, and a guess for the rest.
pub(super) fn may_overlap(a: &Template, b: &Template) -> bool {
    if !a.tail().ends_with(b.tail()) && !b.tail().ends_with(a.tail()) {
        return false;
    }
    let [mut a, mut b] = [a, b].map(|t| Rest { text: t.head.as_bytes(), holes: &t.holes });
    loop {
        if a.text.len() > b.text.len() {
            (a, b) = (b, a);
        }
        let Some(text) = b.text.strip_prefix(a.text) else { return false };
        b.text = text;
        // `a` now stands at a hole or at its end.
        let Some(hole) = a.holes.first() else { return b.text.is_empty() && may_vanish(b.holes) };
        if !a.stops_clear_of(hole) {
            return true;
        }
        let run = b.text.iter().take_while(|&&byte| hole.axis.uses(byte)).count();
        if run < b.text.len() || b.holes.is_empty() {
            if !hole.axis.contains(&b.text[..run]) {
                return false;
            }
            b.text = &b.text[run..];
        } else {
            let other = &b.holes[0];
            let aligned =
                a.stops_clear_of(other) && b.stops_clear_of(other) && b.stops_clear_of(hole);
            if run > 0 || !aligned {
                return true;
            }
            if !hole.axis.meets(&other.axis) {
                return false;
            }
            b = b.past_hole();
        }
        a = a.past_hole();
    }
}

fn may_vanish(holes: &[Hole]) -> bool {
    holes.iter().all(|hole| hole.tail.is_empty() && hole.axis.contains(b""))
}
