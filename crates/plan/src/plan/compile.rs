//! Turns a block's definition into templates, within the limits.

use super::{
    Block, BlockDef, Each, MAX_DELIVERIES, MAX_INPUTS, MAX_OUTPUT_BYTES, MAX_PLAN_EDGES,
    MAX_PRIORITY, MAX_SPAN, MAX_TASKS, PlanError, Template, Templates,
};

/// How much of a flawed template an error quotes.
const QUOTED_BYTES: usize = 80;

/// Takes a plan's blocks in turn.
#[derive(Default)]
pub(super) struct Compiler {
    tasks: u32,
    edges: u64,
}

impl Compiler {
    pub fn compile(&mut self, def: &BlockDef) -> Result<(Block, Templates), PlanError> {
        let (block, templates) = compile(def, self.tasks)?;
        let deliveries: u32 = templates.deliver.iter().map(Template::variants).sum();
        self.tasks = block.tasks.end;
        self.edges += block.tasks.len() as u64 * u64::from(block.input_count + deliveries);
        if self.edges > MAX_PLAN_EDGES {
            let cause = format!("more than {MAX_PLAN_EDGES} inputs and deliveries in the plan");
            return Err(PlanError::of_key("inputs", cause));
        }
        Ok((block, templates))
    }
}

/// Reads one block, whose tasks are numbered from `first`.
fn compile(def: &BlockDef, first: u32) -> Result<(Block, Templates), PlanError> {
    let mut each = Each::new(&def.each).map_err(|error| PlanError::of_key("each", error))?;
    // Token state is stored in runs of tasks, so tasks that go to the same node, and then those
    // that share their leading input, get neighbouring indices.
    let lead = def.inputs.iter().find(|input| each.varies_in(input));
    each.order_by_use(&[def.near.as_ref(), lead].map(|text| text.map_or("", String::as_str)));
    let read = |key, text: &String| {
        let parse = if key == "args" { Template::argument } else { Template::name };
        parse(text, &each).map_err(|error| {
            let quoted = &text[..text.floor_char_boundary(QUOTED_BYTES)];
            PlanError::of_key(key, format!("in {quoted:?}: {error}"))
        })
    };
    let read_all = |key, texts: &[String]| -> Result<Vec<_>, _> {
        texts.iter().map(|text| read(key, text)).collect()
    };
    let limit = |key, value: u64, most: u64, what: &str| match value <= most {
        true => Ok(value as u32),
        false => {
            Err(PlanError::of_key(key, format!("{what} is {value}, over the limit of {most}")))
        }
    };

    let name = read("name", &def.name)?;
    let end = u64::from(first) + u64::from(each.count()) * u64::from(name.variants());
    let end = limit("name", end, MAX_TASKS.into(), "the number of tasks in the plan")?;
    let mut inputs = Vec::with_capacity(def.inputs.len());
    let mut input_count = 0;
    for input in &def.inputs {
        let (position, input) = (input_count, read("inputs", input)?);
        let count = u64::from(position + input.variants());
        input_count = limit("inputs", count, MAX_INPUTS.into(), "the number of a task's inputs")?;
        inputs.push((position, input));
    }
    let near = def.near.as_ref().map(|near| read("near", near)).transpose()?;
    if near.as_ref().is_some_and(|near| near.variants() > 1) {
        return Err(PlanError::of_key("near", "`near` names one node, so it cannot hold a range"));
    }
    let deliver = read_all("deliver", &def.deliver)?;
    let deliveries = deliver.iter().map(|node| u64::from(node.variants())).sum();
    limit("deliver", deliveries, MAX_DELIVERIES.into(), "the number of a task's deliveries")?;
    limit("priority", def.priority.into(), MAX_PRIORITY.into(), "the priority")?;
    limit("runtime", def.runtime, MAX_SPAN, "the runtime in ms")?;
    limit("deadline", def.deadline, MAX_SPAN, "the deadline in ms")?;
    limit("output_size", def.output_bytes, MAX_OUTPUT_BYTES, "the output's size in bytes")?;

    let block = Block {
        tasks: first..end,
        kind: def.kind.clone(),
        kind_version: def.kind_version.clone(),
        runtime: def.runtime,
        output_bytes: def.output_bytes,
        deadline: def.deadline,
        priority: def.priority,
        urgent_deadline: def.deadline,
        urgent_priority: def.priority,
        verify: def.verify,
        gather: def.gather,
        keys: def.keys.clone(),
        input_count,
        lead: inputs.iter().find(|(_, input)| input.varies()).map_or(0, |&(position, _)| position),
    };
    Ok((block, Templates { name, inputs, args: read_all("args", &def.args)?, near, deliver }))
}
