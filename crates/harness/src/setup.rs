//! Writes each node's keys and settings. Nodes get the fleet file and the forecast, and nothing
//! else of a scenario.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::path::{self, Path, PathBuf};
use std::time::Duration;
use std::{fs, io};

use corvid_core::fleet::{Fleet, Forecast, LetterPairs};
use corvid_daemon::Settings;
use corvid_daemon::settings::{FILE_NAME, Rehearsal, Timestamp};
use corvid_deploy::{equip, node_dir};
use corvid_link::{Authority, Credentials, write_private};
use corvid_mail::PublicKey;
use rayon::prelude::*;

use crate::clock::MissionClock;
use crate::error::{At, Error, Result};
use crate::fleet::{Links, Options};

// In the fleet's folder.
pub const NODES: &str = "nodes";
pub const WORLD: &str = "world";
pub const KEYS: &str = "keys.toml";
pub const FORECAST: &str = "forecast.csv";

// In a node's folder.
pub const ADDRESS: &str = "api-address";
pub const CLOCK: &str = "clock.toml";
pub const EVENTS: &str = "events.log";
pub const LOG: &str = "node.log";

/// Time to start each process before the mission does.
const LEAD_PER_NODE: Duration = Duration::from_millis(15);
/// More time for each of them to read each contact of the forecast, on one core.
const LEAD_PER_CONTACT: Duration = Duration::from_micros(4);

/// Returns the mission's clock, and each node's folder. Without a radio, nodes dial each other.
pub fn lay_out(
    dir: &Path,
    fleet: &Fleet,
    fleet_path: &Path,
    radio: Option<SocketAddr>,
    options: &Options,
) -> Result<(MissionClock, Vec<PathBuf>)> {
    let dirs: Vec<_> = fleet.nodes.iter().map(|node| node_dir(dir, &node.name)).collect();
    // Keys take several fsyncs each, so they are made before the mission's start is set.
    let authority =
        options.authority.as_deref().map_or_else(Authority::generate, Authority::load)?;
    fleet.nodes.par_iter().zip(&dirs).try_for_each(|(node, dir)| {
        // A folder that `init` has made keeps its keys, and gets other settings.
        _ = fs::remove_file(dir.join(FILE_NAME));
        equip(&authority, dir, &Settings::new(&node.name, Timestamp::UNIX_EPOCH)).map(drop)
    })?;
    let forecast = write_forecast(dir, fleet, &options.forecast)?;
    let keys = write_keys(dir, fleet, &options.links)?;
    let listeners = if radio.is_some() { 0 } else { fleet.nodes.len() };
    let addresses = free_addresses(listeners).map_err(Error::Links)?;

    let reading = LEAD_PER_CONTACT * options.forecast.contacts.len() as u32;
    let reading = reading / rayon::current_num_threads() as u32;
    let lead = (LEAD_PER_NODE + reading) * fleet.nodes.len() as u32;
    let clock = MissionClock::starting_at(Timestamp::now() + lead, options.time_scale);
    for (index, (node, dir)) in fleet.nodes.iter().zip(&dirs).enumerate() {
        let mut settings = Settings::new(&node.name, clock.epoch);
        if !dir.join(&settings.fleet).exists() {
            settings.fleet = path::absolute(fleet_path).at(fleet_path)?;
        }
        settings.radios.extend(radio.map(|radio| radio.to_string()));
        settings.mail.keys = keys.clone();
        settings.listen = addresses.get(index).copied();
        let peers = fleet.nodes.iter().zip(&addresses).filter(|(peer, _)| peer.name != node.name);
        settings.peers.extend(peers.map(|(peer, at)| (peer.name.clone(), at.to_string())));
        write_settings(dir, &mut settings, forecast.clone(), EVENTS.into(), options)?;
    }
    Ok((clock, dirs))
}

/// A scenario's fleet file is not signed, so it lists no keys. Returns the file, if any are needed.
fn write_keys(dir: &Path, fleet: &Fleet, links: &Links) -> Result<Option<PathBuf>> {
    let Links::Trace(contacts) = links else { return Ok(None) };
    let mut lines = BTreeMap::new();
    for node in LetterPairs::of(contacts).iter().flat_map(<[_; 2]>::from) {
        let settings = Settings::new(&fleet.node(node).name, Timestamp::UNIX_EPOCH);
        let credentials = Credentials::load(&node_dir(dir, &settings.name).join(settings.keys))?;
        let key = String::from(PublicKey::of(&credentials));
        lines.insert(node, format!("{:?} = {key:?}\n", settings.name));
    }
    if lines.is_empty() {
        return Ok(None);
    }
    let path = dir.join(KEYS);
    fs::write(&path, String::from_iter(lines.into_values())).at(&path).map(|()| Some(path))
}

/// Returns the file, unless the forecast is empty.
pub fn write_forecast(dir: &Path, fleet: &Fleet, forecast: &Forecast) -> Result<Option<PathBuf>> {
    let path = dir.join(FORECAST);
    if forecast.contacts.is_empty() {
        return Ok(None);
    }
    fs::write(&path, forecast_csv(fleet, forecast)).at(&path).map(|()| Some(path))
}

/// Adds what the harness needs to play and watch the node, and writes its settings.
pub fn write_settings(
    dir: &Path,
    settings: &mut Settings,
    forecast: Option<PathBuf>,
    event_log: PathBuf,
    options: &Options,
) -> Result<()> {
    settings.forecast = forecast;
    settings.policy = options.policy.clone();
    settings.api.listen.set_port(0);
    settings.api.address_file = Some(ADDRESS.into());
    settings.rehearsal = Some(Rehearsal {
        time_scale: options.time_scale,
        data_scale: options.data_scale,
        clock_file: Some(CLOCK.into()),
        event_log: Some(event_log),
    });
    let path = dir.join(FILE_NAME);
    let text = settings.to_toml().map_err(io::Error::other).at(&path)?;
    // Settings that are being replaced must outlast a power cut. A fleet in a new folder need not wait.
    if path.exists() { Ok(write_private(&path, &text)?) } else { fs::write(&path, text).at(&path) }
}

/// Ports on a loopback address that this process's id makes its own, so that no outgoing
/// connection and no other harness takes one while its node is down.
fn free_addresses(count: usize) -> io::Result<Vec<SocketAddr>> {
    let [_, high, middle, low] = std::process::id().to_be_bytes();
    let own = Ipv4Addr::new(127, 64 | high, middle, low);
    let held = (0..count).map(|_| TcpListener::bind((own, 0))).collect::<io::Result<Vec<_>>>()?;
    held.iter().map(TcpListener::local_addr).collect()
}

/// Only the CCSDS format can give each direction its own rate, but it takes twice the rows.
pub fn forecast_csv(fleet: &Fleet, forecast: &Forecast) -> String {
    let two_way = forecast.contacts.iter().all(|contact| contact.a_to_b_bps == contact.b_to_a_bps);
    let mut csv = String::from(if two_way {
        "a,b,start,end,rate,delay\n"
    } else {
        "source,destination,contact_start(s),contact_end(s),data_rate(bps),delay(s)\n"
    });
    for contact in &forecast.contacts {
        let (a, b) = (&fleet.node(contact.a).name, &fleet.node(contact.b).name);
        let [start, end, delay] =
            [contact.start, contact.end, contact.delay].map(|time| time as f64 / 1e3);
        let rows = [(a, b, contact.a_to_b_bps), (b, a, contact.b_to_a_bps)];
        for (from, to, bps) in rows.into_iter().take(if two_way { 1 } else { 2 }) {
            writeln!(csv, "{from},{to},{start},{end},{bps},{delay}").expect("a string takes all");
        }
    }
    csv
}

#[cfg(test)]
mod tests {
    use corvid_core::fleet::Contact;
    use corvid_core::ids::NodeId;
    use corvid_formats::{Source, TraceOptions, parse_fleet, parse_trace};

    use super::*;

    #[test]
    fn nodes_read_the_forecast_that_the_scenario_gave() {
        let fleet = "name = 'f'\nmax_drift_ppm = 1\n\
                     [[node]]\nname = 'r-{1..2}'\nrole = 'rover'\nstorage = '1 GB'\nslots = 1";
        let fleet = parse_fleet(&Source::new("fleet.toml", fleet)).unwrap();
        for b_to_a_bps in [2_000_000, 8_000] {
            let (a, b, a_to_b_bps) = (NodeId(0), NodeId(1), 2_000_000);
            let contact = Contact {
                start: 1_001,
                end: 90_007,
                a,
                b,
                a_to_b_bps,
                b_to_a_bps,
                delay: 7,
                loss: 0.0,
            };
            let csv = forecast_csv(&fleet, &Forecast { contacts: vec![contact] });
            let read = parse_trace(&Source::new(FORECAST, &csv), &fleet, &TraceOptions::default());
            assert_eq!(read.unwrap().contacts, [contact]);
        }
    }
}
