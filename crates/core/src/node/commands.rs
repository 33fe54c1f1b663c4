//! Passing each command of a client to the component that carries it out.

use super::Node;
use crate::io::{Command, Order, Refusal, Reply, Sealing};
use crate::time::Millis;

/// A plan does too, and is announced as it is launched.
fn holds_data_back(command: &Command) -> bool {
    let is_retry = |order: &Order| matches!(order, Order::Retry);
    match command {
        Command::Pin { keep, .. } => *keep,
        Command::Order { order, .. } => is_retry(order),
        Command::OrderRepeats { orders, .. } => orders.iter().any(is_retry),
        _ => false,
    }
}

impl Node {
    pub fn command(&mut self, now: Millis, command: Command) -> Result<Reply, Refusal> {
        self.cx.now = self.cx.now.max(now);
        let is_hold = holds_data_back(&command);
        let outcome = self.obey(command);
        if is_hold && outcome.is_ok() {
            self.cx.announce_hold();
        }
        // A put can delete copies, and be refused all the same.
        self.settle();
        outcome
    }

    /// Gives the parts of one order, or none if any is refused. Only the first may be for repeats, and the
    /// reply is to that.
    pub fn command_all(&mut self, now: Millis, commands: Vec<Command>) -> Result<Reply, Refusal> {
        for command in commands.iter().skip(1) {
            if let Command::Order { plan, tasks, order } = command {
                self.storage_mut().check_order(*plan, tasks, order)?;
                self.plans_mut().check_order(*plan, tasks, order)?;
            }
        }
        let mut first = None;
        for command in commands {
            first.get_or_insert(self.command(now, command)?);
        }
        Ok(first.unwrap_or(Reply::Done))
    }

    fn obey(&mut self, command: Command) -> Result<Reply, Refusal> {
        let mut reply = Reply::Done;
        match command {
            Command::Put { name, bytes, blob, priority, attributes } => {
                self.names_mut().put(name, bytes, blob, priority, attributes)?;
            }
            Command::ExpectPuts(bytes) => {
                let bytes = self.cx.full_size(bytes);
                self.storage_mut().clear_for_puts(bytes)
            }
            Command::Flush => self.storage_mut().close_packs(),
            Command::Submit(def) => reply = self.submit(def)?,
            Command::Pin { node, names, keep } => {
                reply = self.names_mut().pin(node, names, keep)?
            }
            Command::FetchAt(priority, names) => {
                self.names_mut().request_at(&names, priority)?;
                self.storage_mut().review_loans();
            }
            Command::Fetch(names) => {
                self.names_mut().fetch(&names);
                self.storage_mut().review_loans();
            }
            Command::Order { plan, tasks, order } => {
                self.storage_mut().check_order(plan, &tasks, &order)?;
                self.plans_mut().order(plan, &tasks, &order)?
            }
            Command::BeginOrder { plan, tasks, order } => {
                self.storage_mut().check_order(plan, &tasks, &order)?;
                self.plans_mut().begin_order(plan, tasks, order)?
            }
            Command::EndOrder => self.plans_mut().end_order(),
            Command::Throttle { node, slots, after, lasting } => {
                self.work_mut().set_throttle(node, slots, after, lasting)?
            }
            Command::Release { prefixes, names } => self.release(prefixes, &names)?,
            Command::Seal(sealing) => reply = self.names_mut().seal_prefix(sealing, None)?,
            Command::SealCounted { prefix, count } => {
                let sealing = Sealing { prefix, empty: count == 0, partial: true };
                reply = self.names_mut().seal_prefix(sealing, Some(count as usize))?
            }
            Command::Publish(forecast) => self.transport_mut().publish(&forecast)?,
            Command::Spread(kind, bytes) => self.spread(kind, &bytes)?,
            Command::Retire(node) => self.retire(node)?,
            Command::RetireDestroyed(node) => self.retire_destroyed(node)?,
            Command::Rule { node, ruling } => self.work_mut().rule(node, ruling)?,
            Command::TakeOver(plan) => self.plans_mut().take_over(plan)?,
            Command::OrderRepeats { plan, numbers, tasks, orders } => {
                reply = self.plans_mut().order_repeats(plan, numbers, &tasks, &orders)?
            }
        }
        Ok(reply)
    }

    fn release(&mut self, prefixes: Vec<String>, names: &[String]) -> Result<(), Refusal> {
        for release in self.storage_mut().draft_release(prefixes, names)? {
            self.storage_mut().publish_release(release);
            // The next can build on this one once it has been heard.
            self.settle();
        }
        self.cx.push_soon();
        Ok(())
    }
}
