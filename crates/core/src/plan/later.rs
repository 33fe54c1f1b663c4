//! What the repeats of a standing plan will read, found without making them.

use super::{Each, Plan, Repeat, Template};

/// Gives the first repeat that is to come, from a number on.
pub type NextRepeat<'a> = &'a dyn Fn(u32) -> Option<u32>;

impl Plan {
    /// Whether a repeat that is to come reads the name.
    pub fn is_read_later(&self, name: &str, next: NextRepeat) -> bool {
        self.any_later_input(name, next, |input| {
            let mut found = false;
            input.matches(name, |_, _| found = true);
            found
        })
    }

    /// The same for any name under a prefix that ends in `/`.
    pub fn is_read_later_under(&self, prefix: &str, next: NextRepeat) -> bool {
        self.any_later_input(prefix, next, |input| input.first_under(prefix).is_some())
    }

    /// The text either spells the number of the repeat that it concerns, or concerns all alike.
    fn any_later_input(
        &self,
        text: &str,
        next: NextRepeat,
        fits: impl Fn(&Template) -> bool,
    ) -> bool {
        let (Some(repeat), Some(first)) = (self.def.repeat(), next(0)) else { return false };
        let hole = format!("{{{}}}", repeat.variable);
        let inputs = self.def.blocks.iter().flat_map(|it| it.inputs.iter().map(move |i| (it, i)));
        let mut inputs = inputs.filter(|(_, input)| {
            let head = &input[..input.find(['{', '}']).unwrap_or(input.len())];
            text.starts_with(head) || head.starts_with(text)
        });
        inputs.any(|(block, input)| {
            let before = input.split_once(&hole).and_then(|(it, _)| it.rsplit(['{', '}']).next());
            let spelled = before.into_iter().flat_map(|before| numbers_after(text, before));
            spelled.filter(|&number| next(number) == Some(number)).chain([first]).any(|number| {
                let mut variables = block.each.clone();
                Repeat { number, ..repeat.clone() }.fill_in(&mut variables);
                let input = Each::new(&variables).and_then(|each| Template::name(input, &each));
                input.is_ok_and(|input| fits(&input))
            })
        })
    }
}

/// Every number that follows `before` somewhere in the text, also if more digits follow it.
fn numbers_after(text: &str, before: &str) -> impl Iterator<Item = u32> {
    let starts = text.char_indices().filter(move |&(at, _)| text[..at].ends_with(before));
    starts.flat_map(move |(at, _)| (at + 1..).map_while(move |end| text.get(at..end)?.parse().ok()))
}
