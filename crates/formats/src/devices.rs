//! A node's `devices`.

use std::collections::BTreeMap;
use std::path::PathBuf;

use corvid_protocol::fleet::{Device, MAX_DEVICES};
use serde::Deserialize;

use crate::fleet::{MAX_SLOTS, check_label};
use crate::source::Flaw;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct DeviceTable {
    paths: Vec<String>,
    tasks: Option<u32>,
}

pub(crate) fn read_devices(tables: &BTreeMap<String, DeviceTable>) -> Result<Vec<Device>, Flaw> {
    if tables.len() > MAX_DEVICES {
        return Err(Flaw::at("devices", format!("the limit is {MAX_DEVICES}")));
    }
    let read = |(name, table): (&String, &DeviceTable)| {
        table.device(name).map_err(|flaw| flaw.within(name).within("devices"))
    };
    tables.iter().map(read).collect()
}

impl DeviceTable {
    fn device(&self, name: &str) -> Result<Device, Flaw> {
        check_label(name).map_err(Flaw::new)?;
        let is_path = |it: &String| it.starts_with('/') && !it.contains(['\0', '*', '?', '{']);
        if self.paths.is_empty() || !self.paths.iter().all(is_path) {
            let cause = "name each of its files in full, as in [\"/dev/accel/accel0\"]";
            return Err(Flaw::at("paths", cause));
        }
        let tasks = self.tasks.unwrap_or(1);
        if !(1..=MAX_SLOTS).contains(&tasks) {
            return Err(Flaw::at("tasks", format!("must be from 1 to {MAX_SLOTS}")));
        }
        Ok(Device {
            name: name.into(),
            paths: self.paths.iter().map(PathBuf::from).collect(),
            tasks,
        })
    }
}

#[test]
fn a_device_that_cannot_be_meant_is_refused() {
    for (devices, cause) in [
        ("npu.paths = ['/dev/a']", "the device \"gpu\""),
        ("gpu.paths = []", "in full"),
        ("gpu.paths = ['/dev/nvidia*']", "in full"),
        ("gpu.paths = ['nvidia0']", "in full"),
        ("gpu = { paths = ['/dev/a'], tasks = 0 }", "from 1 to"),
    ] {
        let text = format!(
            "name = 'f'\nmax_drift_ppm = 1\nkind.k = {{ command = ['p'], device = 'gpu' }}\n\
             [[node]]\nname = 'a'\nrole = 'rover'\nstorage = '1 GB'\nslots = 1\ndevices.{devices}"
        );
        let error = crate::parse_fleet(&crate::Source::new("fleet.toml", &text)).unwrap_err();
        assert!(error.to_string().contains(cause), "{error}");
    }
}
