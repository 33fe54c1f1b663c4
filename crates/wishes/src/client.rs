//! The calls that the planners make. One that must succeed fails the story if it is refused.

use corvid_api::{
    Code, Done, Ordered, Page, Released, Revised, Stored, Submitted, Task, View, headers,
};
use corvid_core::ids::{Hash, NodeId};
use http::{Method, Response};
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

use crate::site::{Query, Site, Told, parse};

/// A `[[tasks]]` block of a plan's file.
pub fn block(name: &str, label: &str, inputs: &[impl AsRef<str>], keys: &str) -> String {
    let inputs = Vec::from_iter(inputs.iter().map(AsRef::as_ref));
    let size = if keys.contains("outputs.") { "" } else { "output_size = '1 kB'" };
    format!(
        "[[tasks]]\nname = '{name}'\nkind = 'work'\nargs = ['{label}']\ninputs = {inputs:?}\n\
         runtime = '1s'\ndeadline = '30h'\n{size}\n{keys}\n"
    )
}

#[track_caller]
pub fn granted<T>(told: Told<T>) -> T {
    told.unwrap_or_else(|refusal| panic!("refused: {refusal}"))
}

impl Site {
    pub fn ask<T: DeserializeOwned>(&mut self, node: NodeId, path: &str, query: Query) -> Told<T> {
        let response = self.call(node, Method::GET, path, query, "")?;
        Ok(parse::<View<T>>(response.body()).answer)
    }

    /// A call that goes into the story. A body that is a string is sent as it is.
    pub fn post<T: DeserializeOwned>(
        &mut self,
        node: NodeId,
        path: &str,
        query: Query,
        body: Value,
    ) -> Told<T> {
        let method = if path == "data" { Method::PUT } else { Method::POST };
        let text = body.as_str().map_or_else(|| body.to_string(), String::from);
        let told = self.call(node, method, path, query, &text).map(Response::into_body);
        let said = match &told {
            Ok(body) => String::from_utf8_lossy(body).into_owned(),
            Err(problem) => format!("{:?}: {problem}", problem.code),
        };
        let (node, sent) = (self.name(node), if body.is_string() { "" } else { &text });
        self.tell(format!("{node} {path} {query:?} {sent} -> {said:.400}"));
        told.map(|body| parse(&body))
    }

    /// Raw data holds its own name.
    pub fn put(&mut self, node: NodeId, name: &str) -> Told<Stored> {
        self.post(node, "data", &[("name", name)], name.into())
    }

    pub fn submit(&mut self, node: NodeId, plan: &str, text: &str) -> Submitted {
        let file = format!("name = '{plan}'\n{text}");
        granted(self.post(node, "plans", &[("file", "plan.toml")], file.into()))
    }

    pub fn revise(&mut self, node: NodeId, plan: &str, text: &str) -> Revised {
        granted(self.try_revise(node, plan, text))
    }

    pub fn try_revise(&mut self, node: NodeId, plan: &str, text: &str) -> Told<Revised> {
        let file = format!("name = '{plan}'\n{text}");
        self.post(node, "revisions", &[("plan", plan), ("file", "plan.toml")], file.into())
    }

    pub fn latest(&mut self, node: NodeId, name: &str) -> String {
        granted(self.ask(node, "latest", &[("name", name)]))
    }

    pub fn order(&mut self, node: NodeId, plan: &str, tasks: Value, action: Value) -> Ordered {
        let order = json!({"tasks": tasks, "action": action});
        granted(self.post(node, "orders", &[("plan", plan)], order))
    }

    pub fn withdraw(&mut self, node: NodeId, plan: &str, tasks: Value) {
        self.order(node, plan, tasks, json!({"withdraw": {"reason": "wrong"}}));
    }

    pub fn release(&mut self, node: NodeId, prefix: &str) {
        granted::<Released>(self.post(node, "releases", &[], json!({"prefixes": [prefix]})));
    }

    /// The tasks that now stand for the plan's.
    pub fn tasks(&mut self, node: NodeId, plan: &str) -> Vec<Task> {
        granted::<Page<Task>>(self.ask(node, "tasks", &[("plan", plan), ("latest", "true")])).rows
    }

    /// Fetches the dataset until it is accepted and read, or refused for good. Gives its hash.
    pub fn get(&mut self, node: NodeId, name: &str) -> Result<String, Code> {
        let mut has_asked = false;
        self.eventually(|site| {
            let flaw = match site.call(node, Method::GET, "data", &[("name", name)], "") {
                Ok(got) if got.headers()[headers::PROVISIONAL] == "true" => "is provisional".into(),
                Ok(got) => return Ok(Ok(got.headers()[headers::HASH].to_str().unwrap().into())),
                Err(refusal) if refusal.code == Code::NotHere => refusal.message,
                Err(refusal) => return Ok(Err(refusal.code)),
            };
            let names = json!({"names": [name]});
            match std::mem::replace(&mut has_asked, true) {
                true => _ = site.call(node, Method::POST, "data/fetch", &[], &names.to_string()),
                false => _ = granted::<Done>(site.post(node, "data/fetch", &[], names)),
            }
            Err(format!("{name} at {}: {flaw}", site.name(node)))
        })
    }

    pub fn expect(&mut self, node: NodeId, name: &str, wanted: Result<Hash, Code>) {
        let wanted = wanted.map(|hash| hash.to_string());
        assert_eq!(self.get(node, name), wanted, "{name} at {}", self.name(node));
    }

    pub fn expect_everywhere(&mut self, name: &str, wanted: Result<Hash, Code>) {
        for node in self.nodes.clone() {
            self.expect(node, name, wanted);
        }
    }
}
