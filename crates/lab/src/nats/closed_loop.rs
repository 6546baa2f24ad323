//! The workload's first team on plain sockets, with each writer keeping a window of edits unsaved.

use std::sync::atomic::Ordering::Relaxed;
use std::thread;

use anyhow::{Context, Result, bail};
use rand::SeedableRng;
use rand::rngs::SmallRng;

use super::connection::Connection;
use super::servers::{Servers, subject_of};
use super::{Counters, Figures, measure};
use crate::plan::{self, Share, Weights};
use crate::workload::Workload;

pub fn play(servers: &Servers, workload: &Workload, seed: u64, window: usize) -> Result<Figures> {
    let team = plan::teams(workload, seed, Share { index: 0, count: 1 }).into_iter().next();
    let team = team.context("the workload has no team")?;
    let class = &workload.teams[team.class];
    let (weights, payload) = (Weights::new(&team.groups), vec![0; class.mix.paste_bytes]);
    let subjects: Vec<_> = (0..team.groups.len()).map(subject_of).collect();

    let counters = Counters::default();
    let play_device = |device: usize| {
        let port = servers.plain_ports[team.regions[device].index()];
        if device >= team.writers {
            let mut connection = Connection::open(port, "edits.>".into())?;
            while !counters.is_over.load(Relaxed) {
                connection.receive()?;
                counters.delivered.fetch_add(1, Relaxed);
            }
            return Ok(());
        }
        let mut connection = Connection::open(port, format!("saved.{device}"))?;
        let mut rng = SmallRng::seed_from_u64(plan::derive_seed(team.seed, "edits", device));
        for sent in (1..).take_while(|_| !counters.is_over.load(Relaxed)) {
            connection.publish(&subjects[weights.pick(&mut rng)], &payload);
            if sent >= window {
                counters.count_outcome(&connection.receive()?);
            }
        }
        anyhow::Ok(())
    };
    thread::scope(|scope| {
        let (play_device, counters) = (&play_device, &counters);
        let devices = (0..team.regions.len()).map(|device| {
            // Once the writers stop, a reader's wait times out.
            scope.spawn(move || play_device(device).err().filter(|_| !counters.is_over.load(Relaxed)))
        });
        let devices: Vec<_> = devices.collect();
        let figures = measure(workload, servers, counters);
        counters.is_over.store(true, Relaxed);
        match devices.into_iter().find_map(|device| device.join().expect("a client does not panic")) {
            Some(error) => bail!("a NATS client failed: {error:#}"),
            None => figures,
        }
    })
}
