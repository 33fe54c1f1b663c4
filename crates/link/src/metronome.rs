//! One timer for the periodic work of many links, since each wakeup costs power.

use std::io;
use std::time::Duration;

use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, timerfd_create, timerfd_settime,
};
use tokio::io::AsyncReadExt;
use tokio::net::unix::pipe::Receiver;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep_until};

pub struct Metronome {
    period: Duration,
    /// When the last tick was due.
    last: watch::Sender<Instant>,
    wanted: Notify,
}

impl Metronome {
    pub fn new(period: Duration) -> Self {
        Self { period, last: watch::Sender::new(Instant::now()), wanted: Notify::new() }
    }

    /// Waits for `least`, and then for the next tick.
    pub async fn tick(&self, least: Duration) {
        let (earliest, mut last) = (Instant::now() + least, self.last.subscribe());
        self.wanted.notify_one();
        _ = last.wait_for(|&due| due > earliest).await;
    }

    /// Ticks while anything waits for that. The moments differ between nodes, lest two always dial at once.
    pub async fn run(&self) {
        let (origin, offset_ns) = (Instant::now(), u128::from(rand::random::<u32>()));
        let mut timer = kernel_timer();
        loop {
            while self.last.is_closed() {
                self.wanted.notified().await;
            }
            let now = Instant::now();
            let passed_ns = ((now - origin).as_nanos() + offset_ns) % self.period.as_nanos();
            let left = self.period - Duration::from_nanos(passed_ns as u64);
            let has_waited = match &mut timer {
                Ok(timer) => wait(timer, left).await.is_ok(),
                Err(_) => false,
            };
            if !has_waited {
                sleep_until(now + left).await;
            }
            self.last.send_replace(now + left);
        }
    }
}

/// Tokio's own timers wake their thread once for each level of its wheel. This one is read as a pipe is.
fn kernel_timer() -> io::Result<Receiver> {
    let flags = TimerfdFlags::CLOEXEC | TimerfdFlags::NONBLOCK;
    Receiver::from_owned_fd_unchecked(timerfd_create(TimerfdClockId::Monotonic, flags)?)
}

/// The span must not be zero, which stands for never.
async fn wait(timer: &mut Receiver, span: Duration) -> io::Result<usize> {
    let it_value = span.try_into().map_err(io::Error::other)?;
    let once = Itimerspec { it_value, it_interval: Default::default() };
    timerfd_settime(&*timer, TimerfdTimerFlags::empty(), &once)?;
    timer.read_exact(&mut [0; 8]).await
}

#[tokio::test]
async fn a_tick_wakes_its_thread_once() {
    const TICKS: u64 = 10;
    let sleeps = || {
        let status = std::fs::read_to_string("/proc/thread-self/status").unwrap();
        let count = status.lines().find_map(|it| it.strip_prefix("voluntary_ctxt_switches:"));
        count.unwrap().trim().parse::<u64>().unwrap()
    };
    let metronome = Metronome::new(Duration::from_millis(150));
    let count = async {
        metronome.tick(Duration::ZERO).await;
        let before = sleeps();
        for _ in 0..TICKS {
            tokio::join!(metronome.tick(Duration::ZERO), metronome.tick(Duration::ZERO));
        }
        sleeps() - before
    };
    tokio::select! {
        () = metronome.run() => unreachable!(),
        count = count => assert!(count < TICKS * 3 / 2, "{count}"),
    }
}
