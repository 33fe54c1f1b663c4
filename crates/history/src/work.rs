//! The data and tasks of the load. The programs are shell lines, so every right answer can
//! be worked out here without any of the product's code.

use serde::{Deserialize, Serialize};
use serde_json::json;

/// Of the die that a `roll` task throws.
pub const FACES: u8 = 4;

pub fn raw_bytes(name: &str, size: usize) -> Vec<u8> {
    let mut bytes = vec![0; size];
    blake3::Hasher::new().update(name.as_bytes()).finalize_xof().fill(&mut bytes);
    bytes
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Job {
    pub name: String,
    /// Each comes after those whose outputs it reads.
    pub tasks: Vec<Task>,
    /// Without any, the node chooses.
    pub witnesses: Vec<String>,
    /// The node was asked for a redo, and this is the plan that the manual says it makes.
    #[serde(default)]
    pub redo: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Task {
    pub name: String,
    pub kind: Kind,
    pub inputs: Vec<String>,
    pub near: String,
    pub verify: bool,
    pub deliver: Vec<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    /// Its name, then its inputs.
    Join,
    /// Its name and the roll of a die, so two runs agree only now and then.
    Roll,
    /// Random bytes, so two runs never agree.
    Noise,
    /// It always fails.
    Broken,
}

impl Job {
    pub fn new(name: &str, tasks: Vec<Task>) -> Self {
        Self { name: name.into(), tasks, witnesses: Vec::new(), redo: false }
    }

    /// The plan that runs `first`, and all that is built on it, again.
    pub fn redone(&self, first: &str, name: &str) -> Self {
        let (mut chosen, mut tasks) = (vec![first], Vec::new());
        let renamed = |old: &str| format!("{name}/{old}");
        for task in &self.tasks {
            let is_chosen = |name: &String| chosen.contains(&&**name);
            if task.name == first || task.inputs.iter().any(is_chosen) {
                let input = |old: &String| if is_chosen(old) { renamed(old) } else { old.clone() };
                let inputs = task.inputs.iter().map(input).collect();
                tasks.push(Task { name: renamed(&task.name), inputs, ..task.clone() });
                chosen.push(&task.name);
            }
        }
        Self { redo: true, ..Self::new(name, tasks) }
    }

    pub fn plan_file(&self) -> String {
        let block = |task: &Task| {
            json!({
                "name": task.name, "kind": task.kind, "inputs": task.inputs, "near": task.near,
                "verify": task.verify, "deliver": task.deliver,
                "runtime": "3s", "output_size": "20 kB", "deadline": "2h",
            })
        };
        let tasks: Vec<_> = self.tasks.iter().map(block).collect();
        let mut plan = json!({ "name": self.name, "tasks": tasks });
        if !self.witnesses.is_empty() {
            plan["witnesses"] = json!(self.witnesses);
        }
        plan.to_string()
    }
}

impl Task {
    /// Every output that a run can give, if each input is one of `input(name)`. Noise lists none.
    pub fn outputs<'a>(&self, input: impl Fn(&str) -> &'a [Vec<u8>]) -> Vec<Vec<u8>> {
        match self.kind {
            Kind::Noise | Kind::Broken => Vec::new(),
            Kind::Roll => (0..FACES).map(|face| format!("{} {face}\n", self.name).into()).collect(),
            Kind::Join => {
                let first = vec![format!("{}\n", self.name).into_bytes()];
                self.inputs.iter().fold(first, |heads, name| {
                    let tails = input(name);
                    let extend = |head: Vec<u8>| tails.iter().map(move |t| [&head[..], t].concat());
                    heads.into_iter().flat_map(extend).collect()
                })
            }
        }
    }
}
