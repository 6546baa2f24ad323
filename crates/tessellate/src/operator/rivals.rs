//! Making sure that no rival of an amendment can pass, even if one operator endorses both.
//!
//! Each of the two would need two honest operators. Each of those tells its own nodes first and asks the other relays
//! afterwards, so the last of the four finds only two that have endorsed no rival, where it needs three.

use std::time::{Duration, Instant};

use anyhow::{bail, ensure};
use tessellate_node::trunk::Caller;
use tessellate_wire::RelayId;
use tessellate_wire::charter::Amendment;
use tessellate_wire::ids::MAJORITY;

use super::fleet::ask_each;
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
        std::thread::scope(|scope| {
            let calls = RelayId::ALL.map(|relay| scope.spawn(move || ask(caller, relay, amendment)));
            calls.map(|call| call.join().expect("a call does not panic"))
        })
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

/// Over half of the relay's nodes must note it, so that any half has one of them.
pub fn declare(caller: &Caller, amendment: &Amendment) -> anyhow::Result<()> {
    let is_noted = |failures: &Vec<anyhow::Error>| 2 * failures.len() < caller.nodes().len();
    let mut failures = repeat_until(|| tell_nodes(caller, amendment), is_noted);
    if is_noted(&failures) {
        return Ok(());
    }
    Err(failures
        .remove(0)
        .context("most of your nodes must note the endorsement, unless you pass --unchecked"))
}

/// Returns the failures.
pub fn tell_nodes(caller: &Caller, amendment: &Amendment) -> Vec<anyhow::Error> {
    let answers = ask_each(caller, caller.nodes(), |caller, node| caller.note_endorsement(node, amendment));
    answers.into_iter().filter_map(|answer| Some(answer.outcome.err()?.context(answer.name))).collect()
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

fn ask(caller: &Caller, relay: RelayId, amendment: &Amendment) -> Finding {
    let federation = &caller.charter.federation;
    let nodes = &federation.operator(relay).nodes;
    let answers = ask_each(caller, nodes, |caller, node| caller.stance(relay, node, amendment.follows));
    let stances = Vec::from_iter(answers.into_iter().flat_map(|answer| answer.outcome));
    let has_rival = stances.iter().any(|stance| match &stance.endorsed {
        Some(endorsed) => endorsed != amendment,
        None => stance.generation > federation.generation,
    });
    match 2 * stances.len() >= nodes.len() {
        _ if has_rival => Finding::Rival,
        true => Finding::Clear,
        false => Finding::Unheard,
    }
}
