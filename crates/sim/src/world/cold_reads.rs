//! Stores that are far larger than memory. A fetch takes time, and the core's own reads that would have are noted.

use std::time::Duration;

use tessellate_wire::NodeId;

use super::{Place, Step, World};

impl World {
    /// Empties the nodes' caches, and makes each fetch take up to this long, also after restarts. Zero ends it.
    pub fn slow_reads(&mut self, place: impl Into<Place>, fetch_time: Duration) {
        for node in self.nodes_of(place.into()) {
            self.note(format_args!("FAULT fetches at {:?} take {fetch_time:?}", Place::from(node)));
            let machine = self.machine(node);
            machine.fetch_time = fetch_time;
            machine.core.iter_mut().for_each(|core| core.store_mut().inner.set_cold(!fetch_time.is_zero()));
        }
    }

    /// The table's keys for which the node's main thread would have waited, since the last call.
    pub fn take_blocking_reads(&mut self, node: NodeId) -> Vec<Vec<u8>> {
        self.machine(node).core.as_mut().expect("the node is down").store_mut().inner.take_misses()
    }

    /// How many of the node's fetches are under way.
    pub fn fetches(&self, node: NodeId) -> usize {
        let life = self.machines[&node].host.life;
        let is_its = |step: &&Step| matches!(step, Step::Fetch { node: at, life: of, .. } if (*at, *of) == (node, life));
        self.agenda.values().filter(is_its).count()
    }

    pub(super) fn start_fetches(&mut self, node: NodeId) {
        while let Some(id) =
            self.machine(node).core.as_mut().and_then(|core| core.store_mut().inner.poll_fetch())
        {
            let machine = self.machine(node);
            let (life, most) = (machine.host.life, machine.fetch_time.as_micros() as u64);
            self.schedule_in("fetch", most / 2..most + 1, Step::Fetch { node, life, id });
        }
    }
}
