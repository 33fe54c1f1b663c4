//! The process that supervises one slot's tasks, one after another.

mod family;
mod folder;
mod keeper;
mod log;
mod memory;
mod open;
mod openings;
mod program;
mod read_only;
mod room;
mod sandbox;
mod shared;
mod stdout;
mod sys;
mod watch;

use std::cell::LazyCell;
use std::fs::{self, File};
use std::io::{self, BufReader, ErrorKind, Read, Write};
use std::os::fd::{AsFd, OwnedFd};
use std::path::{Path, PathBuf};

use corvid_kinds::synthetic;
use seccompiler::BpfProgram;

use self::folder::Folder;
pub use self::folder::empty as empty_folder;
use self::log::Log;
pub use self::program::find as find_program;
use self::read_only::ReadOnly;
use self::room::{Counter, Room};
use self::sandbox::Sandbox;
pub use self::sandbox::available as landlock_available;
use self::shared::SharedMemory;
use self::stdout::{Stdout, Terms};
use self::sys::Launch;
use self::watch::Watch;
use crate::protocol::{self, GO, ORDER, OUTPUT, Order, OutputForm, Program, Verdict};

const REOPENED: &str = "the program opens its standard output again, as by /dev/stdout, and cannot \
    be given it here; have it write to {output} instead";

/// Why a run gave no output.
enum Fault {
    /// The task is to blame, for this reason.
    Task(String),
    /// This machine is to blame.
    Host(io::Error),
    /// The disk cannot hold the archive of an output of this size.
    NoRoom(u64),
    /// The program opened its standard output again, which may have truncated it.
    Reopened,
    /// The node closed the socket.
    Dismissed,
}

impl From<io::Error> for Fault {
    fn from(error: io::Error) -> Self {
        Self::Host(error)
    }
}

impl From<rustix::io::Errno> for Fault {
    fn from(errno: rustix::io::Errno) -> Self {
        Self::Host(errno.into())
    }
}

struct Warden {
    node: BufReader<File>,
    folder: Folder,
    sandbox: Sandbox,
    shared: SharedMemory,
    read_only: ReadOnly,
    null: File,
    openings: LazyCell<Option<BpfProgram>>,
    counter: LazyCell<Counter>,
    events: Option<OwnedFd>,
    has_keeper: bool,
}

/// Takes orders on standard input until the node closes it.
pub fn serve(folder: PathBuf) -> io::Result<()> {
    sys::become_warden()?;
    let mut warden = Warden {
        node: BufReader::new(io::stdin().as_fd().try_clone_to_owned()?.into()),
        folder: Folder::enter(folder)?,
        sandbox: Sandbox::default(),
        shared: SharedMemory::default(),
        read_only: ReadOnly::default(),
        null: File::open("/dev/null")?,
        openings: LazyCell::new(openings::filter),
        counter: LazyCell::new(Counter::find),
        events: None,
        has_keeper: false,
    };
    loop {
        if let Err(error) = warden.take_order() {
            return match error.kind() {
                ErrorKind::UnexpectedEof | ErrorKind::BrokenPipe | ErrorKind::ConnectionReset => {
                    Ok(())
                }
                // The node has gone, and its next start or its operator has removed the folder.
                ErrorKind::NotFound => Ok(()),
                _ => Err(error),
            };
        }
    }
}

impl Warden {
    fn take_order(&mut self) -> io::Result<()> {
        // The node may have suspended or resumed the last task just as that ended.
        while self.receive()? != [ORDER] {}
        let mut body = vec![0; u32::from_le_bytes(self.receive()?) as usize];
        self.node.read_exact(&mut body)?;
        let order: Order = protocol::decode(&body)?;

        let mut bytes = (&mut self.node).take(order.inputs.iter().map(|input| input.size).sum());
        let laid_out = self.folder.lay_out(&order.inputs, &mut bytes);
        io::copy(&mut bytes, &mut io::sink())?;
        if self.receive()? != [GO] {
            return Err(io::Error::other("the inputs do not match their order"));
        }

        let mut log = Log::new(order.limits.log_bytes);
        let verdict = match laid_out.and_then(|()| self.run(&order, &mut log)) {
            Ok(verdict) => verdict,
            Err(Fault::Dismissed) => return Err(ErrorKind::UnexpectedEof.into()),
            Err(Fault::Host(error)) => Verdict::Aborted(error.to_string()),
            Err(Fault::Reopened) => Verdict::Failed(format!("{REOPENED}\n{log}")),
            Err(Fault::NoRoom(bytes)) => Verdict::NoRoom(bytes),
            Err(Fault::Task(reason)) if room::disk_is_full() => {
                Verdict::Aborted(format!("the disk is full: {reason}"))
            }
            Err(Fault::Task(reason)) => Verdict::Failed(format!("{reason}\n{log}")),
        };
        // Answering first lets the node store this output while the folder is cleared.
        self.node.get_mut().write_all(&protocol::encode(&verdict)?)?;
        self.shared.clear()?;
        self.folder.clear()
    }

    fn receive<const N: usize>(&mut self) -> io::Result<[u8; N]> {
        let mut bytes = [0; N];
        self.node.read_exact(&mut bytes)?;
        Ok(bytes)
    }

    fn run(&mut self, order: &Order, log: &mut Log) -> Result<Verdict, Fault> {
        let name = match &order.program {
            Program::Command(command) => command.first().map_or("", String::as_str),
            Program::Synthetic(_) => "corvid",
        };
        // The synthetic program is one process, which dies with its parent.
        if !self.has_keeper && matches!(order.program, Program::Command(_)) {
            keeper::stand_by()?;
            self.has_keeper = true;
        }
        let search_path = &order.search_path;
        self.arrange_mounts(order, name)?;
        let program = find_program(name, search_path).ok_or_else(|| {
            Fault::Task(format!("the program {name:?} is not installed in {search_path}"))
        })?;
        match self.supervise_until_sure(order, &program, log) {
            Ok(()) => self.folder.collect(order.output, &order.spool),
            Err(Fault::Task(reason)) => {
                let cause =
                    program::interpreter_fault(&program, search_path, order.access.as_ref());
                Err(Fault::Task(
                    cause.into_iter().fold(reason, |all, cause| format!("{all}: {cause}")),
                ))
            }
            Err(fault) => Err(fault),
        }
    }

    /// The synthetic program needs no mounts of its own, but may follow a program that did.
    fn arrange_mounts(&mut self, order: &Order, program: &str) -> io::Result<()> {
        let Some(access) = &order.access else { return Ok(()) };
        let is_command = matches!(order.program, Program::Command(_));
        if is_command {
            self.shared.enter_namespace();
        } else {
            self.shared.provide(None, Vec::new())?;
        }
        if self.shared.has_namespace() {
            self.read_only.all_but(&self.folder.work(), &access.writable)?;
        }
        if !is_command {
            return Ok(());
        }
        let paths = access.readable.iter().chain(&access.writable).cloned();
        let searched = order.search_path.split(':').map(PathBuf::from);
        let needed = paths.chain(searched).chain([program.into(), self.folder.work()]);
        self.shared.provide(Some(order.limits.memory_bytes), needed.collect())
    }

    /// Starts the program again for as long as a try leaves its standard output in doubt. Each has
    /// stricter terms than the last. Openings are held up only once the program is known
    /// to need that, or if that cannot be told.
    fn supervise_until_sure(
        &mut self,
        order: &Order,
        program: &Path,
        log: &mut Log,
    ) -> Result<(), Fault> {
        let mut terms = Terms::default();
        if order.output != OutputForm::Stdout {
            return self.supervise(order, program, terms, log).map(drop);
        }
        self.events = self.events.take().or_else(stdout::events);
        let inputs = order.access.is_none().then(folder::state_of_inputs);
        loop {
            let next = match self.supervise(order, program, terms, log) {
                Ok(Some(next)) => next,
                Err(Fault::Reopened) if self.openings.is_some() => {
                    terms.stricter().ok_or(Fault::Reopened)?
                }
                ended => return ended.map(drop),
            };
            if inputs.as_ref().is_some_and(|it| *it != folder::state_of_inputs()) {
                // It cannot start again.
                return Err(Fault::Reopened);
            }
            self.shared.clear()?;
            self.folder.clear_all_but_inputs()?;
            (terms, *log) = (next, Log::new(order.limits.log_bytes));
        }
    }

    /// Gives the terms of another try, if one is needed.
    fn supervise(
        &mut self,
        order: &Order,
        program: &Path,
        terms: Terms,
        log: &mut Log,
    ) -> Result<Option<Terms>, Fault> {
        let ruleset = match &order.access {
            Some(access) => {
                let is_synthetic = matches!(order.program, Program::Synthetic(_));
                Some(self.sandbox.ruleset(
                    program,
                    access,
                    self.shared.is_private(),
                    is_synthetic,
                )?)
            }
            None => None,
        };
        let (printed, printer) = io::pipe()?;
        if order.output == OutputForm::Folder {
            fs::create_dir(OUTPUT)?;
        }
        let events = self.events.as_ref().map(AsFd::as_fd);
        let create = || Stdout::create(events, terms);
        let (stdout, redirected) =
            (order.output == OutputForm::Stdout).then(create).transpose()?.unzip();
        let work = self.folder.work();
        let mut environment = order.environment.clone();
        let paths = [("HOME", work.clone()), ("TMPDIR", self.shared.short_path_to(&work)?)];
        environment.extend(paths.map(|(key, path)| format!("{key}={}", path.display())));

        let (limits, work) = (&order.limits, work.canonicalize()?);
        let launch = Launch {
            environment: &environment,
            stdin: self.null.as_fd(),
            stdout: redirected.as_ref().map_or(printer.as_fd(), AsFd::as_fd),
            stderr: printer.as_fd(),
            // One byte over, so that a program that ignores the failed write is still found out. The
            // kernel holds files in shared memory to the same size.
            file_bytes: (limits.patrol)
                .then(|| limits.output_bytes.max(limits.memory_bytes).saturating_add(1)),
            ruleset,
        };
        let unwatched = || io::Error::other("this user has no inotify instance or watch left");
        let filter = stdout.as_ref().filter(|it| it.is_shared());
        let filter = filter.map(|_| self.openings.as_deref().ok_or_else(unwatched)).transpose()?;
        let room = limits.patrol.then(|| Room::measure(*self.counter));
        let started = match &order.program {
            Program::Command(command) => sys::spawn(&launch, program, command, filter),
            Program::Synthetic(args) => {
                sys::fork(&launch, || synthetic::main(args.iter().map(Into::into)))
                    .map(|pid| (pid, None))
            }
        };
        let (leader, listener) = started.map_err(|error| match error.kind() {
            ErrorKind::WouldBlock | ErrorKind::OutOfMemory => Fault::Host(error),
            _ => Fault::Task(format!("cannot start {program:?}: {error}")),
        })?;
        drop(redirected);
        let (node, shared) = (&mut self.node, &self.shared);
        Watch { leader, printed, stdout, listener, room, work: &work, node, limits, shared, log }
            .until_over()
    }
}
