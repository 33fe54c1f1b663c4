//! Tells whether a runtime has met the [bound that the node set](crate::sizing) on its heap.
//!
//! That ends only one thread or step, and the task may go on without it.

use std::fs::{self, Permissions};
use std::io;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::LazyLock;

use super::lessons::Habits;
use super::log::Log;
use crate::names::ANCHOR;
use crate::protocol::{Order, Program};
use crate::sizing::{HEAP_HOOK, HEAP_SIGN, hook_option};
use crate::view;

pub const FULL: &str = "a step of Node.js ran out of heap; give the kind more `memory`, and leave it \
    the node's NODE_OPTIONS";
/// Node.js leaves no sign if a script has taken its options away.
const COMPLAINTS: [&str; 2] =
    ["ERR_WORKER_OUT_OF_MEMORY", "Allocation failed - JavaScript heap out of memory"];
/// The options that turn on its permission model.
const CONFINING: [&str; 2] = ["--permission", "--experimental-permission"];

/// While the node's bounds are out of reach, a step that leaves the sign has met one of its own, as by hand.
pub fn one_was_full(log: &Log, is_bounded: bool) -> bool {
    if Path::new("..").join(HEAP_SIGN).exists() {
        return is_bounded;
    }
    let log = log.to_string();
    COMPLAINTS.iter().any(|it| log.contains(it))
}

/// Whether the permission model of Node.js has refused something, which may have been the hook.
pub fn was_denied(log: &Log) -> bool {
    log.to_string().contains("ERR_ACCESS_DENIED")
}

/// That of a try without the node's bounds. One without the hook has none, since it could meet them unseen.
pub fn unbounded_environment(order: &Order, habits: &mut Habits) -> Option<Vec<String>> {
    if let Program::Command { words, .. } = &order.program {
        let mut all = words.iter().chain(&order.environment);
        habits.shuns_hook |= all.any(|word| CONFINING.iter().any(|it| word.contains(it)));
    }
    habits.fills_heap |= habits.shuns_hook;
    let mut all = habits.fills_heap.then(|| order.unbounded_environment())?;
    for pair in all.iter_mut().filter(|_| habits.shuns_hook) {
        *pair = pair.replace(&hook_option(), "");
    }
    Some(all)
}

/// A monitor sees the error without handling it, so the program goes on as it would by hand. The node's
/// option overrules a worker's own bound, so one that has asked for no more would have met that first.
static HOOK: LazyLock<String> = LazyLock::new(|| {
    format!(
        "const threads = require('worker_threads'), own = new WeakMap();
const bound = /--max-old-space-size=([0-9]+)/.exec(process.env.NODE_OPTIONS) || [];
threads.Worker = new Proxy(threads.Worker, {{ construct(target, words, newTarget) {{
  const made = Reflect.construct(target, words, newTarget);
  own.set(made, ((words[1] || {{}}).resourceLimits || {{}}).maxOldGenerationSizeMb);
  return made;
}} }});
process.on('worker', it => it.on(require('events').errorMonitor, error => {{
  const isOwn = own.get(it) > 0 && own.get(it) <= Number(bound[1]);
  if (error && error.code === 'ERR_WORKER_OUT_OF_MEMORY' && !isOwn)
    require('fs').writeFileSync('{ANCHOR}/{HEAP_SIGN}', '');
}}));
"
    )
});

pub fn hook() -> PathBuf {
    Path::new("..").join(HEAP_HOOK)
}

/// Writes the hook into the run's folder, or mends it.
pub fn provide_hook() -> io::Result<()> {
    let (path, mode) = (hook(), Permissions::from_mode(libc::S_IFREG | 0o644));
    if path.metadata().is_ok_and(|it| it.len() == HOOK.len() as u64 && it.permissions() == mode) {
        return Ok(());
    }
    _ = fs::set_permissions(&path, mode.clone());
    fs::write(&path, &*HOOK).and_then(|()| fs::set_permissions(path, mode))
}

/// Node.js opens the hook by its real path, and would not start if a folder on that is closed to tasks.
pub fn drop_hook_unless_open(order: &mut Order, run: &Path) {
    if view::probe(run).is_err() {
        let option = hook_option();
        let all = order.environment.iter_mut().chain(&mut order.unbounded_options);
        all.for_each(|it| *it = it.replace(&option, ""));
    }
}
