//! The hosts file: which machine each node runs on.

use std::collections::{BTreeMap, HashMap};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

use corvid_core::fleet::Fleet;
use corvid_core::ids::NodeId;
use corvid_core::plan::expand;
use corvid_daemon::settings::DEFAULT_API_PORT;
use corvid_formats::{Error, Source};

/// Where a machine's radio, or `corvid emulate`, listens.
pub const RADIO_PORT: u16 = DEFAULT_API_PORT - 1;

/// Where a machine that plays its part of a scenario serves the evidence.
const EVIDENCE_PORT: u16 = RADIO_PORT - 1;

/// Indexed by [`NodeId`].
#[derive(Clone, Debug)]
pub struct Hosts(Vec<Place>);

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Place {
    /// A name or an IP address, with no port.
    pub host: String,
    /// How many nodes before this one in the fleet file share the machine.
    rank: u16,
}

impl Hosts {
    /// Every node on this machine, and reachable from no other.
    pub fn loopback(fleet: &Fleet) -> Self {
        Self::ranked(fleet.ids().map(|_| Ipv4Addr::LOCALHOST.to_string()))
    }

    /// Each line is a node, or a pattern such as `rover-{1..20}`, and then its machine.
    pub fn parse(source: &Source, fleet: &Fleet) -> Result<Self, Error> {
        let error = |line, cause| Error { file: source.path().display().to_string(), line, cause };
        let ids: HashMap<_, _> = fleet.ids().map(|id| (fleet.node(id).name.as_str(), id)).collect();
        let mut hosts = BTreeMap::new();
        for (index, line) in source.text().lines().enumerate() {
            let mut place = |pattern: &str, host: &str| {
                check_host(host)?;
                for name in expand(pattern).map_err(|cause| cause.to_string())? {
                    let id = ids.get(&*name).ok_or(format!("the fleet has no node {name:?}"))?;
                    if hosts.insert(*id, host.to_owned()).is_some() {
                        return Err(format!("{name} is listed twice"));
                    }
                }
                Ok(())
            };
            let words = line.split('#').next().unwrap_or_default().split_whitespace();
            let outcome = match words.collect::<Vec<_>>()[..] {
                [] => Ok(()),
                [pattern, host] => place(pattern, host),
                _ => Err("expected a node and its machine, as in `rover-1 10.0.0.1`".into()),
            };
            outcome.map_err(|cause| error(Some(index + 1), cause))?;
        }
        match fleet.ids().find(|id| !hosts.contains_key(id)) {
            Some(id) => Err(error(None, format!("{} has no machine", fleet.node(id).name))),
            None => Ok(Self::ranked(hosts.into_values())),
        }
    }

    fn ranked(hosts: impl Iterator<Item = String>) -> Self {
        let mut counts: HashMap<String, u16> = HashMap::new();
        let place = |host: String| {
            let count = counts.entry(host.clone()).or_default();
            Place { host, rank: std::mem::replace(count, *count + 1) }
        };
        Self(hosts.map(place).collect())
    }

    pub fn of(&self, node: NodeId) -> &Place {
        &self.0[node.index()]
    }

    /// Each machine's nodes, in the fleet's order.
    pub fn machines(&self) -> BTreeMap<&str, Vec<NodeId>> {
        let mut machines: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for (place, id) in self.0.iter().zip(0..) {
            machines.entry(place.host.as_str()).or_default().push(NodeId(id));
        }
        machines
    }
}

fn check_host(host: &str) -> Result<(), String> {
    let in_name = |c: char| c.is_ascii_alphanumeric() || "-._".contains(c);
    if host.parse::<IpAddr>().is_ok() || host.chars().all(in_name) {
        return Ok(());
    }
    Err(format!("{host:?} is not a host name or an IP address; ports are assigned, so give none"))
}

impl Place {
    pub fn api(&self) -> SocketAddr {
        (Ipv4Addr::LOCALHOST, DEFAULT_API_PORT + 2 * self.rank).into()
    }

    fn link_port(&self) -> u16 {
        self.api().port() + 1
    }

    /// What peers dial.
    pub fn link(&self) -> String {
        self.with_port(self.link_port())
    }

    /// What the node listens on. Its machine may have another address than its peers dial.
    pub fn listen(&self) -> SocketAddr {
        let ip = match self.host.parse() {
            Ok(ip) if IpAddr::is_loopback(&ip) => ip,
            Ok(IpAddr::V4(_)) => Ipv4Addr::UNSPECIFIED.into(),
            _ if self.host == "localhost" => Ipv4Addr::LOCALHOST.into(),
            // This takes both families, and a name may stand for either.
            _ => Ipv6Addr::UNSPECIFIED.into(),
        };
        SocketAddr::new(ip, self.link_port())
    }

    pub fn radio(&self) -> String {
        self.with_port(RADIO_PORT)
    }

    pub fn evidence(&self) -> String {
        self.with_port(EVIDENCE_PORT)
    }

    fn with_port(&self, port: u16) -> String {
        match self.host.parse() {
            Ok(ip) => SocketAddr::new(ip, port).to_string(),
            Err(_) => format!("{}:{port}", self.host),
        }
    }
}
