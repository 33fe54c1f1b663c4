//! What the repeats of a standing plan will read, found without making them.

use super::index::Index;
use super::template::Numbered;
use super::{BlockDef, Each, Plan, Repeat, Template, Values};

/// Gives the first repeat that is to come, from a number on.
pub type NextRepeat<'a> = &'a dyn Fn(u32) -> Option<u32>;

/// The inputs of all repeats. A release asks about each of its items, so they are compiled once.
#[derive(Debug)]
pub(super) struct LaterInputs {
    inputs: Vec<Numbered>,
    index: Index<u32>,
}

impl LaterInputs {
    fn new(plan: &Plan, repeat: &Repeat) -> Self {
        let mark = Values::List(vec![Numbered::MARK.into()]);
        let mut inputs = Vec::new();
        for block in &plan.def.blocks {
            let Some(each) = repeat.variables_of(block, &mark) else { continue };
            let marked = block.inputs.iter().flat_map(|input| Template::name(input, &each));
            inputs.extend(marked.map(Numbered::new));
        }
        Self { index: Numbered::index(inputs.iter()), inputs }
    }
}

impl Repeat {
    /// The block's variables, with this value in place of the repeat's number.
    fn variables_of(&self, block: &BlockDef, value: &Values) -> Option<Each> {
        let mut variables = block.each.clone();
        self.fill_in(&mut variables, value);
        Each::new(&variables).ok()
    }
}

impl Plan {
    /// Whether a repeat that is to come reads the name.
    pub fn is_read_later(&self, name: &str, next: NextRepeat) -> bool {
        let Some(repeat) = self.def.repeat() else { return false };
        let later = self.later.get_or_init(|| Box::new(LaterInputs::new(self, repeat)));
        let mut inputs = later.index.candidates(name).map(|at| &later.inputs[at as usize]);
        inputs.any(|input| input.matches(name, |number| next(number) == Some(number)))
            && next(0).is_some()
    }

    /// The same for any name under a prefix that ends in `/`. That either spells the number of the
    /// repeat that it concerns, or concerns all alike.
    pub fn is_read_later_under(&self, prefix: &str, next: NextRepeat) -> bool {
        let (Some(repeat), Some(first)) = (self.def.repeat(), next(0)) else { return false };
        let hole = format!("{{{}}}", repeat.variable);
        let inputs = self.def.blocks.iter().flat_map(|it| it.inputs.iter().map(move |i| (it, i)));
        let mut inputs = inputs.filter(|(_, input)| {
            let head = &input[..input.find(['{', '}']).unwrap_or(input.len())];
            prefix.starts_with(head) || head.starts_with(prefix)
        });
        inputs.any(|(block, input)| {
            let before = input.split_once(&hole).and_then(|(it, _)| it.rsplit(['{', '}']).next());
            let spelled = before.into_iter().flat_map(|before| numbers_after(prefix, before));
            spelled.filter(|&number| next(number) == Some(number)).chain([first]).any(|number| {
                let each = repeat.variables_of(block, &Values::range(number.into(), number.into()));
                let input = each.and_then(|each| Template::name(input, &each).ok());
                input.is_some_and(|input| input.first_under(prefix).is_some())
            })
        })
    }
}

/// Every number that follows `before` somewhere in the text, also if more digits follow it.
fn numbers_after(text: &str, before: &str) -> impl Iterator<Item = u32> {
    let starts = text.char_indices().filter(move |&(at, _)| text[..at].ends_with(before));
    starts.flat_map(move |(at, _)| (at + 1..).map_while(move |end| text.get(at..end)?.parse().ok()))
}
