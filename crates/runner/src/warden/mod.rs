//! The process that supervises one slot's tasks, one after another.

mod anchor;
mod attributes;
mod bundles;
mod calls;
mod family;
mod folder;
mod guards;
mod heaps;
mod inherited;
mod inputs;
mod joins;
mod keeper;
mod lasting;
mod lessons;
mod listener;
mod log;
mod lookups;
mod memory;
mod misses;
mod moves;
mod namespaces;
mod open;
mod openings;
mod output;
mod outsiders;
mod places;
mod processors;
mod program;
mod progress;
mod read_only;
mod readings;
mod refusals;
mod room;
mod sandbox;
mod semaphores;
mod sentry;
mod settings;
mod shared;
mod size;
mod sorting;
mod stand_ins;
mod stdout;
mod sys;
mod unpacking;
mod watch;
mod ways;

use std::cell::{Cell, LazyCell};
use std::fs::{self, File};
use std::io::{self, ErrorKind, PipeReader, PipeWriter, Read, Write};
use std::os::fd::{AsFd, OwnedFd};
use std::path::{Path, PathBuf};
use std::time::Duration;

use corvid_kinds::synthetic;
use serde::de::DeserializeOwned;

use self::bundles::Bundles;
use self::folder::Folder;
pub use self::folder::{empty_but_for, furnish_slot, remove as remove_folder};
pub use self::inherited::bar_to_unchecked_programs;
use self::inputs::{Home, Inputs};
use self::joins::{Joins, Witness};
use self::keeper::Keeper;
use self::lasting::Lasting;
use self::lessons::Habits;
pub use self::lessons::Lessons;
use self::log::Log;
use self::misses::Misses;
use self::openings::Held;
use self::outsiders::Outsiders;
use self::places::{Places, Survey};
use self::processors::Processors;
pub use self::program::find as find_program;
use self::progress::Progress;
use self::read_only::ReadOnly;
use self::readings::Readings;
use self::room::Counter;
use self::sandbox::{Granted, Sandbox};
pub use self::sandbox::{available as landlock_available, installed_files};
use self::sentry::Sentry;
pub use self::settings::{Snapshot, is_setting};
use self::shared::SharedFolders;
use self::size::Size;
use self::stdout::{Stdout, Terms};
use self::sys::Launch;
pub use self::sys::urgent_events;
use self::watch::Watch;
use crate::machine::{self, Kills, RefusedForks};
use crate::protocol::{self, GO, ORDER, Order, OutputForm, Program, SET_UP, Verdict};
use crate::{Doubt, checkpoints};

const REOPENED: &str = "the program opens its standard output again, as by /dev/stdout, and cannot \
    be given it here; have it write to {output} instead";
const UNWATCHED: &str = "this user has no inotify instance or watch left";
/// Programs read their settings as they start.
const INQUIRY_TIME: Duration = Duration::from_secs(5);
const INPUT_BUFFER_BYTES: u64 = 64 << 10;
/// After so many tries in a row, another node may fare better.
const MOST_DISTURBED: u32 = 5;

/// Why a run gave no output.
enum Fault {
    /// The task is to blame, for this reason.
    Task(String),
    /// This machine is to blame.
    Host(io::Error),
    /// The disk cannot hold an output of this size.
    NoRoom(u64),
    /// Its files are more than it may keep in memory, or it needs its inputs on the disk beside them.
    Outgrown,
    /// Only a try whose openings are noted can tell whether that matters.
    SettingReplaced,
    /// The program needs to be started otherwise.
    Misled(Habits),
    /// The program opened its standard output again, which may have truncated it.
    Reopened,
    /// The try does not count, for this reason, and neither the task nor the machine is to blame.
    Disturbed(String),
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

/// How a try ended that kept within its limits.
enum Try {
    /// With what makes it unsure, beyond what its machine and folder do.
    Last(Option<Doubt>),
    Another(Terms),
}

/// Each try has its own, since an opening keeps the flags and locks that a task puts on it.
struct Streams {
    null: File,
    printed: PipeReader,
    printer: PipeWriter,
}

impl Streams {
    fn open() -> io::Result<Self> {
        let (printed, printer) = io::pipe()?;
        Ok(Self { null: File::open("/dev/null")?, printed, printer })
    }
}

struct Warden {
    node: File,
    folder: Folder,
    inputs: Inputs,
    bundles: Bundles,
    sandbox: Sandbox,
    shared: SharedFolders,
    size: Size,
    /// The machine's own `/proc/stat`, which `size` covers.
    counts: Option<File>,
    readings: Readings,
    read_only: ReadOnly,
    can_hold_calls: LazyCell<bool>,
    lasting: Lasting,
    misses: Misses,
    /// These two are opened and closed while the node takes a verdict.
    next_streams: Option<Streams>,
    spent: Option<(Streams, Option<Processors>)>,
    counter: Option<Counter>,
    kills: Kills,
    forks: RefusedForks,
    events: Option<OwnedFd>,
    keeper: Option<Keeper>,
    /// Or why there is none.
    sentry: Result<Sentry, Doubt>,
    /// What the machine's threads must stay under, as [`machine::most_threads`] gives it.
    most_threads: u64,
    /// Whether the last try ended by a signal that a machine sends to every process as it shuts down.
    may_be_shut_down: Cell<bool>,
    /// Why a write of any run here can fail.
    doubt: Option<Doubt>,
}

/// Takes orders on standard input until the node closes it.
pub fn serve(folder: PathBuf) -> io::Result<()> {
    sys::become_warden()?;
    let mut warden = Warden {
        node: io::stdin().as_fd().try_clone_to_owned()?.into(),
        folder: Folder::enter(folder)?,
        inputs: Inputs::default(),
        bundles: Bundles::default(),
        sandbox: Sandbox::default(),
        shared: SharedFolders::default(),
        size: Size::default(),
        counts: None,
        readings: Readings::default(),
        read_only: ReadOnly::default(),
        can_hold_calls: LazyCell::new(openings::can_be_held),
        lasting: Lasting::default(),
        misses: Misses::default(),
        next_streams: None,
        spent: None,
        counter: None,
        kills: Kills::default(),
        forks: RefusedForks::default(),
        events: None,
        keeper: None,
        sentry: Err(Doubt::Signals),
        most_threads: u64::MAX,
        may_be_shut_down: Cell::new(false),
        doubt: None,
    };
    loop {
        if let Err(error) = warden.take_order() {
            return match error.kind() {
                ErrorKind::UnexpectedEof | ErrorKind::BrokenPipe | ErrorKind::ConnectionReset => {
                    Ok(())
                }
                // The node has gone, and its next start or its operator has removed the folder.
                ErrorKind::NotFound => Ok(()),
                _ if !warden.folder.work().exists() => Ok(()),
                _ => Err(error),
            };
        }
    }
}

impl Warden {
    fn take_order(&mut self) -> io::Result<()> {
        match self.receive()? {
            [ORDER] => {}
            [SET_UP] => {
                let (is_sandboxed, machine): (bool, PathBuf) = self.receive_frame()?;
                self.set_up(is_sandboxed, &machine)?;
                let is_crowded = machine::is_near(self.most_threads, self.readings.load.now());
                let doubt = self.doubt.or(self.sentry.as_ref().err().copied());
                let doubt = doubt.or(is_crowded.then_some(Doubt::FewProcesses));
                return self.node.write_all(&protocol::encode(&doubt)?);
            }
            // The node has suspended or resumed the last task just as that ended.
            _ => return Ok(()),
        }
        let mut order: Order = self.receive_frame()?;

        // After a failure the mounts are in no known state, so this warden must end.
        self.prepare(&order)?;
        let laid_out = self.receive_inputs(&mut order)?;

        if let Some(locker) = &mut order.checkpoint {
            locker.note_readable_files(
                find_program(order.program.name(), &order.search_path),
                &order.machine,
            );
        }
        let mut log = Log::new(order.limits.log_bytes);
        self.may_be_shut_down.set(false);
        let ended = laid_out.and_then(|()| self.run(&mut order, &mut log));
        let ended = self.discard_checkpoint_if_failed(&order, ended);
        let verdict = match ended {
            Ok(verdict) => verdict,
            Err(Fault::Dismissed) => return Err(ErrorKind::UnexpectedEof.into()),
            Err(Fault::Host(error)) => Verdict::Aborted(error.to_string()),
            Err(Fault::Reopened) => Verdict::Failed(format!("{REOPENED}\n{log}")),
            Err(Fault::NoRoom(bytes)) => Verdict::NoRoom(bytes),
            Err(Fault::Disturbed(cause)) => Verdict::Aborted(cause),
            Err(Fault::Outgrown | Fault::Misled(_) | Fault::SettingReplaced) => {
                unreachable!("another try follows")
            }
            Err(Fault::Task(reason)) => Verdict::Failed(format!("{reason}\n{log}")),
        };
        self.inputs.give_back();
        // Answering first lets the node store this output while the folder is cleared.
        self.node.write_all(&protocol::encode(&verdict)?)?;
        self.clear()?;
        // Until the warden is set up, an opening would lead to the machine's writable mount.
        self.next_streams = self.keeper.as_ref().and_then(|_| Streams::open().ok());
        Ok(())
    }

    fn receive_inputs(&mut self, order: &mut Order) -> io::Result<Result<(), Fault>> {
        let sent_bytes = order.inputs.iter().filter(|it| it.is_sent()).map(|it| it.size).sum();
        let capacity = INPUT_BUFFER_BYTES.min(sent_bytes) as usize;
        let mut bytes = io::BufReader::with_capacity(capacity, (&self.node).take(sent_bytes));
        let laid_out =
            self.inputs.lay_out(&mut order.inputs, &mut bytes, order.limits.memory_bytes);
        io::copy(&mut bytes, &mut io::sink())?;
        if self.receive()? != [GO] {
            return Err(io::Error::other("the inputs do not match their order"));
        }
        Ok(laid_out)
    }

    /// Leaves nothing of the last try, whose inputs it may have changed in ways that no time shows.
    fn start_afresh(
        &mut self,
        order: &mut Order,
        in_memory: bool,
        survey: &Survey,
    ) -> Result<(), Fault> {
        self.inputs.give_back();
        self.clear()?;
        self.arrange(order, in_memory, survey.moves_inputs())?;
        let again = protocol::encode(&Verdict::Again(inputs::wanted_again(&mut order.inputs)?))?;
        let mut exchange = || {
            self.node.write_all(&again)?;
            while self.receive()? != [ORDER] {}
            self.receive_inputs(order)
        };
        exchange().map_err(|_| Fault::Dismissed)?
    }

    /// Puts the run's folder and those of its inputs in memory or on the disk.
    fn arrange(&mut self, order: &Order, in_memory: bool, moves_inputs: bool) -> io::Result<()> {
        let is_command = matches!(order.program, Program::Command { .. });
        let has_mounts = is_command && order.access.is_some() && self.folder.has_mounts();
        let in_memory = in_memory && has_mounts && !moves_inputs;
        if in_memory != self.folder.is_in_memory() {
            self.inputs.move_to(Home::Disk)?;
            self.folder.keep_in_memory(in_memory)?;
        }
        self.inputs.move_to(match in_memory {
            true if inputs::are_small(&order.inputs) => Home::Run,
            _ if has_mounts && !moves_inputs => Home::Apart,
            _ => Home::Disk,
        })
    }

    fn clear(&mut self) -> io::Result<()> {
        self.spent = None;
        self.shared.clear()?;
        self.folder.clear()?;
        self.inputs.clear()
    }

    fn receive<const N: usize>(&mut self) -> io::Result<[u8; N]> {
        let mut bytes = [0; N];
        self.node.read_exact(&mut bytes)?;
        Ok(bytes)
    }

    fn receive_frame<T: DeserializeOwned>(&mut self) -> io::Result<T> {
        let mut body = vec![0; u32::from_le_bytes(self.receive()?) as usize];
        self.node.read_exact(&mut body)?;
        protocol::decode(&body)
    }

    /// What any real program needs, once.
    fn set_up(&mut self, is_sandboxed: bool, machine: &Path) -> io::Result<()> {
        if self.keeper.is_some() {
            return Ok(());
        }
        (self.sentry, self.most_threads) = (Sentry::post(), machine::most_threads(machine));
        self.folder.is_exposed = !is_sandboxed;
        if is_sandboxed && namespaces::enter_for_mounts(self.folder.root()) {
            self.folder.reenter(self.shared.lasting_path_to(self.folder.root())?)?;
        }
        let (keeper, has_network) = keeper::stand_by(self.folder.has_mounts())?;
        self.keeper = Some(keeper);
        _ = anchor::guard();
        if is_sandboxed {
            let has_loopback = has_network && namespaces::raise_loopback();
            self.sandbox.confine(has_loopback, || *self.can_hold_calls)?;
        }
        self.counts = File::open(machine.join("proc/stat")).ok();
        self.readings = Readings::open(machine);
        self.kills.note(machine);
        self.doubt = Doubt::first_of([
            (!is_sandboxed, Doubt::NoSandbox),
            (!self.folder.has_mounts(), Doubt::NoNamespace),
            (machine::refuses_memory(machine), Doubt::StrictMemory),
            (!self.kills.are_counted(), Doubt::UncountedKills),
        ]);
        Ok(())
    }

    /// Arranges the processes and mounts that the order needs.
    fn prepare(&mut self, order: &Order) -> io::Result<()> {
        // The synthetic program is one process, which dies with its parent and checks its writes.
        let is_command = matches!(order.program, Program::Command { .. });
        if is_command {
            self.set_up(order.access.is_some(), &order.machine)?;
        }
        let Some(access) = order.access.as_ref().filter(|_| self.folder.has_mounts()) else {
            return Ok(());
        };
        if !is_command {
            self.shared.withdraw()?;
        }
        self.read_only.all_but(&self.folder.work(), &access.writable)?;
        self.folder.fix_path();
        if !access.device.is_empty() {
            self.read_only.but_for_processes()?;
        }
        self.arrange(order, order.starts_in_memory, false)?;
        if is_command {
            self.shared.provide(order)?;
            self.size.show(&order.limits, self.folder.root())?;
        }
        order.bundle.iter().try_for_each(|it| self.bundles.show(it, self.folder.root()))
    }

    fn run(&mut self, order: &mut Order, log: &mut Log) -> Result<Verdict, Fault> {
        let (name, search_path) = (order.program.name(), &order.search_path.clone());
        let program = find_program(name, search_path).ok_or_else(|| {
            Fault::Task(format!("the program {name:?} is not installed in {search_path}"))
        })?;
        if order.limits.patrol {
            heaps::drop_hook_unless_open(order, &self.folder.run_as_seen());
        }
        let (mut next, mut terms) = (Lessons::default(), Terms::default());
        next.survey.inquires = order.inquires;
        let ended = self
            .supervise_until_settled(order, &program, &mut next, &mut terms, log)
            .and_then(|of_try| {
                let (blob, bytes) = output::collect(order, &self.folder.beside(&order.spool))?;
                let doubt = self.doubt_of(order, of_try).or_else(|| self.inputs.doubt());
                let refusals = next.survey.refusals.report();
                Ok(Verdict::Finished { blob, bytes, doubt, refusals, log: log.to_string() })
            });
        match ended {
            Err(Fault::Task(reason))
                if !self.folder.is_in_memory() && room::is_full(self.folder.root()) =>
            {
                Ok(Verdict::Aborted(format!("the disk is full: {reason}")))
            }
            Err(Fault::Task(reason)) => {
                let cause =
                    program::interpreter_fault(&program, search_path, order.access.as_ref());
                let mut text =
                    cause.into_iter().fold(reason, |all, cause| format!("{all}: {cause}"));
                if [watch::EXITED, output::MISSING].iter().any(|it| text.starts_with(it)) {
                    self.inquire(order, &program, &mut next, &terms)?;
                }
                text.extend(next.survey.refusals.report().map(|it| format!("\n{it}")));
                Err(Fault::Task(text))
            }
            ended => ended,
        }
    }

    /// Starts a program that has failed once more, only to learn what the sandbox refuses it. Holding
    /// up every opening of a try that counts would let signals fail them.
    fn inquire(
        &mut self,
        order: &mut Order,
        program: &Path,
        next: &mut Lessons,
        terms: &Terms,
    ) -> Result<(), Fault> {
        let is_idle = order.inquires || order.access.is_none() || !order.limits.patrol;
        // It would keep checkpoints.
        if is_idle || self.may_be_shut_down.get() || order.checkpoint.is_some() {
            return Ok(());
        }
        self.start_afresh(order, self.folder.is_in_memory(), &next.survey)?;
        next.survey.begin_inquiry();
        order.limits.time = order.limits.time.min(INQUIRY_TIME);
        let tried = self.supervise(order, program, next, *terms, &mut Log::new(0));
        self.folder.unlock()?;
        if let Err(Fault::Dismissed) = tried { Err(Fault::Dismissed) } else { Ok(()) }
    }

    /// Why the run that has just ended could have been disturbed unseen.
    fn doubt_of(&self, order: &Order, of_try: Option<Doubt>) -> Option<Doubt> {
        if order.checks_writes {
            return of_try;
        }
        self.doubt.or((!self.folder.is_in_memory()).then_some(Doubt::OnDisk)).or(of_try)
    }

    /// It would let the next try or run begin past the cause of the failure.
    fn discard_checkpoint_if_failed<T>(
        &self,
        order: &Order,
        ended: Result<T, Fault>,
    ) -> Result<T, Fault> {
        if matches!(ended, Err(Fault::Task(_))) && !self.may_be_shut_down.get() {
            self.discard_checkpoint(order)?;
        }
        ended
    }

    fn discard_checkpoint(&self, order: &Order) -> io::Result<()> {
        let mut files =
            order.checkpoint.iter().map(|it| it.file(&self.folder.beside(checkpoints::FOLDER)));
        files.try_for_each(|it| it.discard()).map_err(io::Error::other)
    }

    /// Starts the program again if its files outgrow memory or something has disturbed it,
    /// and for as long as a try leaves its standard output in doubt.
    /// Each of those has stricter terms than the last. Openings are held up
    /// only once the program is known to need that, or if that cannot be told.
    fn supervise_until_settled(
        &mut self,
        order: &mut Order,
        program: &Path,
        next: &mut Lessons,
        terms: &mut Terms,
        log: &mut Log,
    ) -> Result<Option<Doubt>, Fault> {
        let prints = order.output == OutputForm::Stdout;
        if prints {
            self.events = self.events.take().or_else(stdout::events);
        }
        let mut disturbed = 0;
        loop {
            let mut stays_in_memory = self.folder.is_in_memory();
            let tried = self.supervise(order, program, next, *terms, log);
            let tried = self.discard_checkpoint_if_failed(order, tried);
            self.folder.unlock()?;
            match tried {
                Err(Fault::Misled(habits)) => {
                    // It may hold paths that the next try is not given.
                    if std::mem::replace(&mut next.habits, habits).joins != habits.joins {
                        self.discard_checkpoint(order)?;
                    }
                }
                Err(Fault::SettingReplaced) => {
                    next.survey.begin_noting_settings();
                    self.discard_checkpoint(order)?;
                }
                Ok(Try::Last(_)) | Err(Fault::Task(_))
                    if !self.may_be_shut_down.get()
                        && (next.survey.end_suspicion() | next.survey.end_if_intrusive()) =>
                {
                    self.discard_checkpoint(order)?;
                }
                Ok(Try::Last(doubt)) => return Ok(doubt),
                Ok(Try::Another(stricter)) => *terms = stricter,
                Err(Fault::Reopened) if *self.can_hold_calls => {
                    *terms = terms.stricter().ok_or(Fault::Reopened)?;
                }
                Err(Fault::Disturbed(_)) if disturbed < MOST_DISTURBED => disturbed += 1,
                Err(Fault::Outgrown) => stays_in_memory = false,
                Err(fault) => return Err(fault),
            }
            self.start_afresh(order, stays_in_memory, &next.survey)?;
            *log = Log::new(order.limits.log_bytes);
        }
    }

    fn supervise(
        &mut self,
        order: &Order,
        program: &Path,
        lessons: &mut Lessons,
        terms: Terms,
        log: &mut Log,
    ) -> Result<Try, Fault> {
        let is_command = matches!(order.program, Program::Command { .. });
        is_command.then(|| anchor::open(order, &self.folder.run_as_seen())).transpose()?;
        is_command.then(heaps::provide_hook).transpose()?;
        self.folder.note_bare()?;
        let resume = |locker| {
            Progress::resume(
                locker,
                self.folder.beside(checkpoints::FOLDER),
                self.doubt_of(order, None),
            )
        };
        let mut progress = order.checkpoint.as_ref().map(resume).transpose()?;
        // Those of this run's own tries are the later ones.
        let resumed = progress.as_mut().and_then(|it| it.lessons.take());
        if let Some(resumed) = resumed.filter(|_| !lessons.are_own) {
            *lessons = resumed;
        }
        lessons.are_own = true;
        if progress.as_ref().is_some_and(|it| it.was_outdated) {
            self.discard_checkpoint(order)?;
            // That may happen every night.
            if *self.can_hold_calls {
                lessons.survey.begin_noting_settings();
            }
        }
        if let Some(access) = &order.access {
            self.shared.make_copies(order.limits.memory_bytes)?;
            self.sandbox.prepare(program, access, &self.shared)?;
        }
        let granted = self.sandbox.granted();
        let streams = self.next_streams.take().map_or_else(Streams::open, Ok)?;
        let Streams { null, printed, printer } = &streams;
        if order.output == OutputForm::Folder {
            fs::create_dir(output::path(order))?;
        }
        let events = self.events.as_ref().map(AsFd::as_fd);
        let create = || Stdout::create(events, terms);
        let (stdout, redirected) =
            (order.output == OutputForm::Stdout).then(create).transpose()?.unzip();
        let witness = match &order.program {
            Program::Command { words, .. } => {
                Witness::call(&mut lessons.habits, program, words, &self.misses)?
            }
            Program::Synthetic(_) => Witness::default(),
        };
        let choose = || Processors::choose(order.limits.processors, &order.machine);
        let mut processors = is_command.then(choose).and_then(Result::ok);

        let unbounded = heaps::unbounded_environment(order, &mut lessons.habits);
        let tripwire;
        let mut launch = Launch {
            environment: unbounded.as_ref().unwrap_or(&order.environment),
            stdin: null.as_fd(),
            stdout: redirected.as_ref().map_or(printer.as_fd(), AsFd::as_fd),
            stderr: printer.as_fd(),
            ruleset: granted.and_then(Granted::ruleset),
            memory_bytes: order.limits.memory_bytes,
            tripwire: None,
        };
        let (root, mut counter) = (self.folder.root(), None);
        if order.limits.patrol {
            self.kills.note(&order.machine);
            if !self.folder.is_in_memory() {
                counter = Some(*self.counter.get_or_insert_with(|| Counter::find(root)));
            }
        }
        let mut places = Places::of(
            order,
            (&self.folder, &self.inputs),
            counter,
            &self.shared,
            granted,
            &mut lessons.survey,
        )?;
        if lessons.habits.joins == Joins::Traced {
            places.trace_lookups();
        }
        let reopenings = stdout.as_ref().is_some_and(Stdout::is_shared);
        let held = Some(Held { reopenings, ..places.held() });
        let held = held.filter(|it| *it != Held::default() && *self.can_hold_calls);
        if reopenings && held.is_none() {
            return Err(io::Error::other(UNWATCHED).into());
        }
        if held.is_none() && places.go_unheard() {
            tripwire = openings::tripwire(places.held()).map_err(io::Error::other)?;
            launch.tripwire = Some(&tripwire);
        }
        let forks = (!order.checks_writes)
            .then(|| self.forks.note(&order.machine, self.readings.cgroups.now()));
        let keeper = self.keeper.as_ref().filter(|_| !order.suspendable);
        keeper.map(Keeper::forget_pauses);
        let begin = || Outsiders::begin(self.sentry.as_ref().map_err(|it| *it), order);
        let outsiders = matches!(order.program, Program::Command { .. }).then(begin).transpose()?;
        processors.as_mut().map(Processors::join);
        let mut lent =
            held.and_then(|it| self.lasting.lend(it, processors.as_ref().map(Processors::set)));
        let filter = held.filter(|_| lent.is_none()).map(openings::filter);
        let filter = filter.transpose().map_err(io::Error::other)?;
        let started = match &order.program {
            Program::Command { words, .. } => {
                let words = lessons.habits.joins.words(words, order.output);
                sys::spawn(&launch, &anchor::path_of(program, order), &words, filter.as_deref())
            }
            Program::Synthetic(args) => {
                sys::fork(&launch, || synthetic::main(args.iter().map(Into::into)))
                    .map(|pid| (pid, None))
            }
        };
        let (leader, mut listener) = started.map_err(|error| match error.kind() {
            ErrorKind::WouldBlock | ErrorKind::OutOfMemory => Fault::Host(error),
            _ => Fault::Task(format!("cannot start {program:?}: {error}")),
        })?;
        drop(redirected);
        let watch = Watch {
            warden: self,
            order,
            habits: &mut lessons.habits,
            witness,
            leader,
            printed,
            stdout,
            is_gone: false,
            is_lent: lent.is_some(),
            listener: lent.as_mut().or(listener.as_mut()),
            places,
            processors: processors.as_mut(),
            forks,
            log,
            outsiders,
            doubt: None,
            keeper,
            progress: progress.as_mut(),
        };
        let ended = watch.until_over();
        self.spent = Some((streams, processors));
        if let Some(listener) = lent {
            self.lasting.take_back(listener);
        }
        ended
    }
}
