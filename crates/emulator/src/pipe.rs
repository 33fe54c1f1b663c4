//! A transmitter or receiver of limited rate, on which bytes book their turn.

use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

use corvid_link::Channel;

/// Messages go first: they queue only behind each other, and push the payload back.
pub struct Pipe(Mutex<Bookings>);

struct Bookings {
    /// In real time.
    bits_a_second: f64,
    messages_end: Instant,
    all_end: Instant,
}

impl Pipe {
    pub fn new(bits_a_second: f64) -> Self {
        let now = Instant::now();
        Self(Mutex::new(Bookings { bits_a_second, messages_end: now, all_end: now }))
    }

    pub fn rate(&self) -> f64 {
        self.bookings().bits_a_second
    }

    pub fn set_rate(&self, bits_a_second: f64) {
        self.bookings().bits_a_second = bits_a_second;
    }

    /// Returns when bytes that were ready at `ready` will have passed.
    pub fn book(&self, channel: Channel, bytes: f64, ready: Instant) -> Instant {
        let mut bookings = self.bookings();
        let time = Duration::from_secs_f64(8.0 * bytes / bookings.bits_a_second);
        bookings.all_end = bookings.all_end.max(ready) + time;
        if channel == Channel::Payload {
            return bookings.all_end;
        }
        bookings.messages_end = bookings.messages_end.max(ready) + time;
        bookings.messages_end
    }

    /// When everything booked so far will have passed.
    pub fn idle_at(&self) -> Instant {
        self.bookings().all_end
    }

    fn bookings(&self) -> MutexGuard<'_, Bookings> {
        self.0.lock().expect("no holder panics")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_message_passes_queued_payload_and_delays_the_next() {
        let pipe = Pipe::new(8_000.0);
        let start = pipe.idle_at();
        let seconds = |end: Instant| (end - start).as_secs();
        assert_eq!(seconds(pipe.book(Channel::Payload, 10_000.0, start)), 10);
        assert_eq!(seconds(pipe.book(Channel::Messages, 1_000.0, start)), 1);
        assert_eq!(seconds(pipe.book(Channel::Payload, 1_000.0, start)), 12);
    }

    #[test]
    fn idle_time_is_not_saved_up() {
        let pipe = Pipe::new(8_000.0);
        let later = pipe.idle_at() + Duration::from_secs(100);
        assert_eq!(pipe.book(Channel::Payload, 2_000.0, later), later + Duration::from_secs(2));
    }
}
