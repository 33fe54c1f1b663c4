//! A lander in the middle of a mission, with another lander and two rovers in contact.

use std::fmt::Write;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Result, ensure};
use corvid_api::{
    Action, Bytes, Client, Code, NewDataset, Order, PlanQuery, PutOutcome, Selection, frames,
};
use corvid_core::fleet::Contact;
use corvid_core::ids::NodeId;
use corvid_emulator::{UNTHROTTLED, always_up};
use corvid_harness::{Links, LocalFleet, LocalNode, Options};
use serde_json::json;

const PEERS: [&str; 3] = ["rover-1", "rover-2", "lander-2"];
const HOME: &str = "lander-3";
/// Frames and tiles are named in groups of this many.
const GROUP: u32 = 100;
const POLL: Duration = Duration::from_millis(500);
const HURRIED_TIME_SCALE: f64 = 200.0;

#[derive(Clone, Copy)]
pub struct Size {
    pub nodes: u16,
    /// In the plan `backlog`, which other nodes have partly done.
    pub backlog: u32,
    pub frames: u32,
    /// In the plan `survey`, which the running nodes finish.
    pub results: u32,
    /// In each plan that is submitted.
    pub sol: u32,
    /// The frames are old enough for their manifests to have left memory.
    pub stowed: bool,
}

pub struct Stage {
    pub dir: PathBuf,
    pub client: Client,
    program: PathBuf,
    http: reqwest::Client,
    origin: String,
    credential: String,
    fleet: LocalFleet,
    size: Size,
}

impl Stage {
    pub async fn set(dir: &Path, program: &Path, size: Size) -> Result<Self> {
        fs::write(dir.join("fleet.toml"), corvid_rejoin::fleet_toml(size.nodes) + KINDS)?;
        // The first two nodes, and the last two.
        let place = |NodeId(k)| NodeId(if k < 2 { k } else { size.nodes - 4 + k });
        let link =
            |contact: Contact| Contact { a: place(contact.a), b: place(contact.b), ..contact };
        let links = Links::Trace(always_up(4, UNTHROTTLED).into_iter().map(link).collect());
        let options = Options { links, ..Options::new(program) };
        let fleet = LocalFleet::lay_out(dir, &dir.join("fleet.toml"), options)?;
        corvid_rejoin::write_backlog(fleet.fleet(), fleet.node(HOME).settings(), size.backlog)?;
        let client = fleet.node(HOME).start().await?;
        for peer in PEERS {
            fleet.node(peer).start().await?;
        }
        let settings = fleet.node(HOME).settings();
        let mut stage = Self {
            dir: dir.into(),
            client,
            program: program.into(),
            http: reqwest::Client::builder().no_proxy().build()?,
            origin: format!("http://{}", settings.api_address()?),
            credential: fs::read_to_string(&settings.api.credential)?.trim().to_owned(),
            fleet,
            size,
        };
        stage.put_frames().await?;
        if size.stowed {
            stage.age().await?;
        }
        stage.run_survey().await?;
        Ok(stage)
    }

    pub fn home(&self) -> &LocalNode {
        self.fleet.node(HOME)
    }

    async fn put_frames(&self) -> Result<()> {
        let frame = |k: u32| {
            let mut new = NewDataset::named(format!("frame/{}/{}", k / GROUP, k % GROUP));
            new.attributes.insert("stop".into(), (k / GROUP).to_string());
            (new, format!("{k:100}"))
        };
        for first in (0..self.size.frames).step_by(1_000) {
            let batch = Vec::from_iter((first..first + 1_000).map(frame));
            let outcomes = self.client.put_batch(&batch).await?;
            ensure!(outcomes.iter().all(|outcome| matches!(outcome, PutOutcome::Stored(_))));
        }
        self.client.flush().await?;
        Ok(())
    }

    /// Has the lander live through some hours, until it has stowed all that it has.
    async fn age(&mut self) -> Result<()> {
        self.until_zero("corvid_unsaved_datasets").await?;
        self.restart(HURRIED_TIME_SCALE).await?;
        self.until_zero("corvid_datasets_in_memory").await?;
        self.restart(1.0).await
    }

    async fn restart(&mut self, time_scale: f64) -> Result<()> {
        let mut settings = self.home().settings().clone();
        if let Some(rehearsal) = &mut settings.rehearsal {
            rehearsal.time_scale = time_scale;
        }
        self.home().kill();
        fs::write(self.home().dir().join("node.toml"), settings.to_toml()?)?;
        self.client = self.home().start().await?;
        self.origin = format!("http://{}", settings.api_address()?);
        Ok(())
    }

    async fn until_zero(&self, metric: &str) -> Result<()> {
        loop {
            let page = self.request("GET", "/metrics", Vec::new()).await?;
            if str::from_utf8(&page)?.contains(&format!("\n{metric} 0\n")) {
                return Ok(());
            }
            tokio::time::sleep(POLL).await;
        }
    }

    pub async fn request(&self, method: &str, path: &str, body: Vec<u8>) -> Result<Bytes> {
        let request = self.http.request(method.parse()?, format!("{}{path}", self.origin));
        let response = request.bearer_auth(&self.credential).body(body).send().await?;
        let (status, answer) = (response.status(), response.bytes().await?);
        ensure!(status.is_success(), "{}", String::from_utf8_lossy(&answer));
        Ok(answer)
    }

    pub fn corvid(&self) -> Command {
        let mut command = Command::new(&self.program);
        command.current_dir(&self.dir).env_clear().env("CORVID_NODE", self.home().dir());
        command
    }

    /// Leaves real results, a failed task and a withdrawal, which makes every read look for one.
    async fn run_survey(&self) -> Result<()> {
        let last = self.size.results / GROUP - 1;
        let groups = json!({"g": format!("0..{last}"), "i": format!("0..{}", GROUP - 1)});
        let all = format!("tile/{{0..{last}}}/{{0..{}}}", GROUP - 1);
        let survey =
            [("tile/{g}/{i}", "quick", groups, "frame/{g}/{i}"), ("sum", "quick", json!({}), &all)];
        self.finish("survey", &survey).await?;
        self.finish("mishaps", &[("broken", "broken", json!({}), "frame/0/0")]).await?;
        let action = Action::Withdraw { reason: "dust".into(), successor: None };
        self.client.order("mishaps", &Order { tasks: Selection::All, action }).await?;
        Ok(())
    }

    /// Each block is a name, a kind, its `each` and its input.
    async fn finish(
        &self,
        name: &str,
        blocks: &[(&str, &str, serde_json::Value, &str)],
    ) -> Result<()> {
        let block = |(name, kind, each, input): &(_, _, _, _)| {
            json!({
                "name": name, "kind": kind, "each": each, "inputs": [input], "near": HOME,
                "runtime": "20ms", "output_size": "100 B", "deadline": "1h",
            })
        };
        let witnesses = [&PEERS[..], &[HOME]].concat();
        let plan = json!({"name": name, "witnesses": witnesses, "tasks": Vec::from_iter(blocks.iter().map(block))});
        self.client.submit("plan.json", plan.to_string()).await?;
        let query = PlanQuery { plan: name.into(), stale: false };
        loop {
            match self.client.status(&query).await {
                Err(error) if error.code() == Some(Code::CatchingUp) => {}
                status => {
                    let status = status?.answer;
                    if status.counts.accepted + status.counts.failed == status.tasks {
                        return Ok(());
                    }
                }
            }
            tokio::time::sleep(POLL).await;
        }
    }

    /// The contents of a case's `@name`, for the run `n`.
    pub fn input(&self, name: &str, n: usize) -> Vec<u8> {
        let rovers = u32::from(self.size.nodes) - 3;
        let mut text = String::new();
        match name {
            "kilobyte" => text = format!("{n:1000}"),
            "frames" => {
                let mut batch = Vec::new();
                for k in 0..1_000 {
                    frames::push(
                        &mut batch,
                        &NewDataset::named(format!("batch/{n}/{k}")),
                        &[0; 1_000],
                    );
                }
                return batch;
            }
            "results.json" => {
                let name = |k| format!("tile/{}/{}", k / GROUP, k % GROUP);
                text =
                    json!({"names": Vec::from_iter((0..self.size.results).map(name))}).to_string();
            }
            "template.toml" => {
                text = format!(
                    "name = 'sol-{n}'\n[[tasks]]\nname = 'sol-{n}/{{r}}/{{i}}'\n\
                     each = {{ r = '1..{rovers}', i = '1..{}' }}\nkind = 'mesh'\n\
                     inputs = ['raw/sol-{n}/{{r}}/{{i}}']\nnear = 'rover-{{r}}'\n\
                     runtime = '40s'\noutput_size = '200 kB'\ndeadline = '1.5 sol'\n",
                    self.size.sol / rovers
                );
            }
            "rows.csv" => {
                text.push_str("name,kind,inputs,near,runtime,output_size,deadline\n");
                for k in 0..self.size.sol {
                    let r = k * rovers / self.size.sol + 1;
                    _ = writeln!(
                        text,
                        "sol-{n}/{k},mesh,raw/sol-{n}/{k},rover-{r},40s,200 kB,1.5 sol"
                    );
                }
            }
            "forecast.csv" => {
                text.push_str("start,end,a,b,rate\n");
                for k in 0..20 * rovers as usize {
                    let (start, r) = (n + 10 * k, k % rovers as usize + 1);
                    _ = writeln!(text, "{start},{},rover-{r},lander-1,2000000", start + 90);
                }
            }
            _ => panic!("cases.txt names the unknown input {name}"),
        }
        text.into_bytes()
    }
}

const KINDS: &str = r#"
[kind.quick]
command = ["touch", "{output}"]

[kind.broken]
command = ["false"]
"#;
