//! What the repeats of a standing plan will read and make, found without making them.

use super::index::Index;
use super::template::Numbered;
use super::{BlockDef, Each, Plan, Repeat, Template, Values};

/// Gives the first repeat that is to come, from a number on.
pub type NextRepeat<'a> = &'a dyn Fn(u32) -> Option<u32>;

/// The names of all repeats. A release asks about each of its items, so they are compiled once.
#[derive(Debug)]
pub(super) struct LaterNames {
    inputs: Patterns,
    outputs: Patterns,
}

#[derive(Debug)]
struct Patterns {
    all: Vec<Numbered>,
    index: Index<u32>,
}

impl Patterns {
    fn new(plan: &Plan, repeat: &Repeat, texts: fn(&BlockDef) -> &[String]) -> Self {
        let mark = Values::List(vec![Numbered::MARK.into()]);
        let mut all = Vec::new();
        for block in &plan.def.blocks {
            let Some(each) = repeat.variables_of(block, &mark) else { continue };
            let marked = texts(block).iter().flat_map(|text| Template::name(text, &each));
            all.extend(marked.map(Numbered::new));
        }
        Self { index: Numbered::index(all.iter()), all }
    }

    fn have(&self, name: &str, wanted: impl Fn(u32) -> bool) -> bool {
        self.index.candidates(name).any(|at| self.all[at as usize].matches(name, &wanted))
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
    fn later_names(&self) -> Option<&LaterNames> {
        let repeat = self.def.repeat()?;
        Some(self.later.get_or_init(|| {
            let inputs = Patterns::new(self, repeat, |block| &block.inputs);
            let outputs = Patterns::new(self, repeat, |block| std::slice::from_ref(&block.name));
            Box::new(LaterNames { inputs, outputs })
        }))
    }

    /// Whether a repeat whose number is `wanted` would make the name.
    pub fn is_made_by_repeat(&self, name: &str, wanted: impl Fn(u32) -> bool) -> bool {
        self.later_names().is_some_and(|later| later.outputs.have(name, wanted))
    }

    /// Whether a repeat that is to come reads the name.
    pub fn is_read_later(&self, name: &str, next: NextRepeat) -> bool {
        let is_to_come = |number| next(number) == Some(number);
        self.later_names().is_some_and(|later| later.inputs.have(name, is_to_come))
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
