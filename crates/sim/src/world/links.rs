//! Links that are under a contact.

use corvid_core::fleet::Contact;
use corvid_core::ids::NodeId;

use super::mail::Carrier;
use super::sessions::Connection;
use super::watch::Watch;
use super::{Happening, World};
use crate::agenda::{Micros, micros};
use crate::network::{Direction, LinkId, Pipe, Quality, Traffic};

#[derive(Default)]
pub struct Link {
    /// `None` unless it can hold a session.
    quality: Option<Quality>,
    pub carrier: Carrier,
    until: Micros,
    pub pipes: [Pipe; 2],
    pub connection: Option<Connection>,
    pub watch: Option<Watch>,
}

impl World {
    /// Puts on the agenda the scenario's next contact among those that this node owns.
    pub(super) fn plan_contact(&mut self, id: NodeId) {
        if let Some(contact) = self.hosts[id].future_contacts.pop_front() {
            self.schedule(micros(contact.start), Happening::ContactBegins(contact));
        }
    }

    /// Puts the link under this contact, in place of any other.
    pub fn begin_contact(&mut self, contact: Contact) {
        let id = LinkId::between(contact.a, contact.b);
        if self.find_link(id).is_none() {
            for end in id.0 {
                self.hosts[end].contacts.push(id);
            }
        }
        let link = self.hosts[id.owner()].links.entry(id).or_default();
        let quality = Some(Quality::of(&contact, &self.setting.scenario.fleet));
        let is_dialled =
            contact.is_interactive() || self.setting.options.dials_far && contact.is_two_way();
        link.quality = quality.filter(|it| is_dialled && !it.bps.contains(&0));
        link.carrier.quality = quality.filter(|_| !is_dialled);
        link.until = micros(contact.end);
        self.schedule(micros(contact.end), Happening::ContactEnds(id));
        self.review(id);
    }

    /// Takes the link down if its contact is over by `time`.
    pub fn end_contact(&mut self, id: LinkId, time: Micros) {
        let Some(link) = self.find_link(id).filter(|link| link.until <= time) else { return };
        (link.quality, link.carrier.quality) = (None, None);
        self.review(id);
        self.hosts[id.owner()].links.remove(&id);
        for end in id.0 {
            self.hosts[end].contacts.retain(|&other| other != id);
        }
    }

    /// The links under a contact, each with its end, in order.
    pub fn contacts(&self) -> Vec<(LinkId, Micros)> {
        let links = self.hosts.iter().flat_map(|host| &host.links);
        let mut contacts: Vec<_> = links.map(|(&id, link)| (id, link.until)).collect();
        contacts.sort_unstable();
        contacts
    }

    pub(super) fn find_link(&mut self, id: LinkId) -> Option<&mut Link> {
        self.hosts[id.owner()].links.get_mut(&id)
    }

    pub(super) fn link(&mut self, id: LinkId) -> &mut Link {
        self.find_link(id).expect("the link is under a contact")
    }

    /// `None` while the link is down.
    pub(super) fn quality(&self, id: LinkId) -> Option<Quality> {
        self.hosts[id.owner()].links.get(&id)?.quality
    }

    /// Books bytes on a link that is up, and returns when the last one leaves.
    pub(super) fn book(&mut self, direction: Direction, traffic: Traffic, bytes: u64) -> Micros {
        let quality = self.quality(direction.link).expect("only a link that is up has a session");
        self.book_at(direction, traffic, bytes, quality.bps[direction.side])
    }

    pub(super) fn book_at(
        &mut self,
        direction: Direction,
        traffic: Traffic,
        bytes: u64,
        bps: u64,
    ) -> Micros {
        let (now, (sender, receiver), link) =
            (self.time, direction.ends(), self.link(direction.link));
        let mut done = link.pipes[direction.side].book(now, traffic, bytes, bps);
        if let Some(radio) = &mut self.hosts[sender].radio {
            done = done.max(radio.out.book(now, traffic, bytes, radio.bps));
        }
        if let Some(radio) = &mut self.hosts[receiver].radio {
            done = done.max(radio.into.book(now, traffic, bytes, radio.bps));
        }
        done
    }
}
