//! Making sure that no rival of an amendment can pass, even if one operator endorses both.
//!
//! Each of the two would need two honest operators. Each of those tells the relays first and asks them
//! afterwards, so the last of the four finds only two that have endorsed no rival, where it needs three.

use std::time::{Duration, Instant};

use anyhow::{bail, ensure};
use tessellate_node::cluster::node_name;
use tessellate_node::trunk::Caller;
use tessellate_node::{Backing, Stance};
use tessellate_wire::charter::Amendment;
use tessellate_wire::federation::NodeInfo;
use tessellate_wire::ids::{MAJORITY, RELAYS};
use tessellate_wire::{NodeId, RelayId, RelaySet, RelaySigned};

use super::fleet::{Fleet, ask_each};
use super::status::POLL;

/// Enough for nodes to start over after the last amendment.
const PATIENCE: Duration = Duration::from_secs(8);

#[derive(Clone, Copy, PartialEq)]
enum Finding {
    Clear,
    Rival,
    Unheard,
}

pub fn ensure_none(caller: &Caller, amendment: &Amendment) -> anyhow::Result<()> {
    let own = caller.signer.relay;
    let ask_all = || {
        let stances = at_each_relay(|relay| ask(caller, relay, amendment));
        RelayId::ALL.map(|relay| judge(caller, relay, amendment, &stances))
    };
    let others = |findings: &[Finding], wanted: Finding| -> Vec<&str> {
        let relays = own.others().filter(|relay| findings[relay.index()] == wanted);
        relays.map(|relay| caller.charter.federation.operator(relay).name.as_str()).collect()
    };
    let findings = repeat_until(ask_all, |findings| {
        others(findings, Finding::Clear).len() >= MAJORITY || others(findings, Finding::Unheard).is_empty()
    });
    ensure!(
        findings[own.index()] != Finding::Rival,
        "your nodes know of another change to these keys, and only one may pass"
    );
    match [Finding::Clear, Finding::Rival, Finding::Unheard].map(|wanted| others(&findings, wanted)) {
        [clear, ..] if clear.len() >= MAJORITY => Ok(()),
        [_, rivals, _] if !rivals.is_empty() => {
            bail!("another change to these keys is known at {}, and only one may pass", rivals.join(" and "))
        }
        [.., unheard] => bail!(
            "{} do not answer; pass --unchecked if you are sure that they endorse no other change",
            unheard.join(" and ")
        ),
    }
}

/// A proposal carries the relay's map, and `amend` may have checked that already. A later map would then be void.
pub fn ensure_no_rotation_has_passed(fleet: &Fleet) -> anyhow::Result<()> {
    let (caller, key) = (fleet.caller(), fleet.seat.keys.newest().public());
    let federation = &caller.charter.federation;
    if fleet.seat.operator().keys.contains(&key) {
        return Ok(());
    }
    let amendment = Amendment { follows: federation.keys_hash(), seat: caller.signer.relay, key };
    let stances = at_each_relay(|relay| ask(&caller, relay, &amendment));
    let backings = stances.iter().flatten().flat_map(|stance| stance.backings.iter().take(RELAYS));
    let backings = backings.filter(|it| it.statement.amendment == amendment && it.is_current(federation));
    ensure!(
        RelaySet::from_iter(backings.map(|it| it.relay)).len() < MAJORITY,
        "your new key has its endorsements, and would make this map void; `operator amend` first, with a new \
         proposal if that one is refused"
    );
    Ok(())
}

/// Over half of the relay's own nodes must note it, so that any half has one of them. So must three other relays,
/// from which a new node gets it back.
pub fn declare(caller: &Caller, amendment: &Amendment) -> anyhow::Result<()> {
    let (own, federation) = (caller.signer.relay, &caller.charter.federation);
    let is_noted_at = |relay: RelayId, failures: &[Vec<anyhow::Error>]| {
        2 * failures[relay.index()].len() + usize::from(relay == own)
            <= federation.operator(relay).nodes.len()
    };
    let is_noted = |failures: &[Vec<anyhow::Error>; _]| {
        is_noted_at(own, failures) && own.others().filter(|it| is_noted_at(*it, failures)).count() >= MAJORITY
    };
    let mut failures = repeat_until(|| tell_relays(caller, amendment), is_noted);
    match [own].into_iter().chain(own.others()).find(|relay| !is_noted_at(*relay, &failures)) {
        Some(relay) if !is_noted(&failures) => Err(failures[relay.index()].remove(0).context(
            "most of your nodes and three other relays must note the endorsement, unless you pass --unchecked",
        )),
        _ => Ok(()),
    }
}

/// Returns each relay's failures.
pub fn tell_relays(caller: &Caller, amendment: &Amendment) -> [Vec<anyhow::Error>; RELAYS] {
    let (backing, federation) = (Backing { amendment: amendment.clone() }, &caller.charter.federation);
    at_each_relay(|relay| {
        let nodes = &federation.operator(relay).nodes;
        let answers = ask_each(caller, nodes, |caller, node| caller.note_backing(relay, node, &backing));
        let name = |node: &NodeInfo| node_name(federation, NodeId { relay, number: node.number });
        answers.into_iter().filter_map(|it| Some(it.outcome.err()?.context(name(&it.node)))).collect()
    })
}

/// Returns the last outcome if none is good in time.
pub fn repeat_until<T>(mut attempt: impl FnMut() -> T, is_good: impl Fn(&T) -> bool) -> T {
    let began = Instant::now();
    loop {
        let outcome = attempt();
        if is_good(&outcome) || began.elapsed() >= PATIENCE {
            return outcome;
        }
        std::thread::sleep(POLL);
    }
}

fn at_each_relay<T: Send>(call: impl Fn(RelayId) -> T + Sync) -> [T; RELAYS] {
    let call = &call;
    std::thread::scope(|scope| {
        let calls = RelayId::ALL.map(|relay| scope.spawn(move || call(relay)));
        calls.map(|call| call.join().expect("a call does not panic"))
    })
}

fn ask(caller: &Caller, relay: RelayId, amendment: &Amendment) -> Vec<Stance> {
    let nodes = &caller.charter.federation.operator(relay).nodes;
    let answers = ask_each(caller, nodes, |caller, node| caller.stance(relay, node, amendment.follows));
    answers.into_iter().flat_map(|answer| answer.outcome).collect()
}

/// Any relay can show what an operator has backed. Only that operator's own nodes can say that it has backed nothing.
fn judge(caller: &Caller, relay: RelayId, amendment: &Amendment, all: &[Vec<Stance>; RELAYS]) -> Finding {
    let (federation, stances) = (&caller.charter.federation, &all[relay.index()]);
    let is_rival = |backing: &RelaySigned<Backing>| {
        backing.relay == relay
            && backing.statement.amendment != *amendment
            && backing.statement.is_about(federation)
            && backing.is_current(federation)
    };
    let has_moved_on = |stance: &Stance| {
        stance.generation > federation.generation && stance.backings.iter().all(|it| it.relay != relay)
    };
    let mut backings = all.iter().flatten().flat_map(|stance| stance.backings.iter().take(RELAYS));
    let informed = stances.iter().filter(|stance| stance.is_informed).count();
    if backings.any(is_rival) || stances.iter().any(has_moved_on) {
        Finding::Rival
    } else if 2 * informed >= federation.operator(relay).nodes.len() {
        Finding::Clear
    } else {
        Finding::Unheard
    }
}
