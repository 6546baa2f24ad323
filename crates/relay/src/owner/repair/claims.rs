//! Comparing what a peer says that it holds of a topic with what is here.

use tessellate_storage::{LogSpan, Store};
use tessellate_wire::log::{Head, Heads, LogId, head_of};
use tessellate_wire::repair::Holding;
use tessellate_wire::{Hash, RelayId, Topic};

use crate::owner::topics::{TopicState, passes_through};
use crate::owner::vetting::SPARE_LOGS;

const TYPICAL_RECORD_BYTES: u64 = 200;
const TYPICAL_CHUNK_BYTES: u64 = 48 * 1024;

pub fn lacks(state: &TopicState, store: &impl Store, holding: &Holding) -> bool {
    // Reading an older hash is slow. The relay with the shorter story finds the fork by itself,
    // and its branch then tells this one to look.
    let has_fork = state.has_branches() || holding.heads.iter().any(|(log, _)| log.is_branch());
    let is_held = |&(log, head): &(LogId, Head)| {
        (!has_fork && state.head(log).position > head.position)
            || holds_claimed(state, store, holding, log, head)
    };
    !state.is_gone() && !holding.heads.iter().all(is_held)
}

/// Whether one of the holding's heads is here. One in a trimmed part is matched by its log's name alone, unless the
/// teller has that log under another name. Its own log of this name is then another story, or ends where no reader
/// can check it.
pub fn holds_claimed(
    state: &TopicState,
    store: &impl Store,
    holding: &Holding,
    log: LogId,
    head: Head,
) -> bool {
    let passes = |span: &LogSpan, head: Head| passes_through(store, &holding.topic, span, head);
    let is_renamed = |span: &LogSpan| {
        let mut others = holding.heads.iter().filter(|(other, _)| *other != log && other.is_kin_of(log));
        head.position < span.base.position && others.any(|(_, end)| passes(span, *end))
    };
    match head.hash != Hash::ZERO && state.span(log).is_some_and(is_renamed) {
        true => state.kin(log).any(|span| passes(span, head)),
        false => state.holds(store, &holding.topic, log, head),
    }
}

/// For each of the teller's logs, every place from which this node could go on reading it. It lacks the starts of
/// those that are `wanted`.
pub fn cursor_for(
    state: &TopicState,
    store: &impl Store,
    teller: RelayId,
    holding: &Holding,
    wanted: &[LogId],
) -> Heads {
    let mut cursor = state.heads();
    for &(log, head) in &holding.heads {
        if wanted.contains(&log) || !holds_claimed(state, store, holding, log, head) {
            cursor.retain(|(named, _)| *named != log);
            let shorter = state.kin(log).filter(|span| span.head.position < head.position);
            let mut open = Vec::from_iter(shorter.filter(|span| state.is_open_to(teller, span.log)));
            // The teller looks at only so many.
            open.sort_by_key(|span| state.teller_of_unfinished(span.log).is_none());
            cursor.extend(open.iter().map(|span| (log, span.head)));
        } else if state.has_branches() || log.is_branch() {
            let is_named = state.span(log).is_some_and(|span| {
                head.hash == Hash::ZERO || passes_through(store, &holding.topic, span, head)
            });
            if !is_named {
                cursor.retain(|(named, _)| *named != log);
                cursor.push((log, head));
            }
        }
    }
    cursor
}

/// A guess at the size of the records between `had` and the claim.
pub fn likely_bytes(holding: &Holding, had: &Heads) -> usize {
    let behind =
        holding.heads.iter().map(|(log, head)| head.position.saturating_sub(head_of(had, *log).position));
    let each =
        if matches!(holding.topic, Topic::Blob(..)) { TYPICAL_CHUNK_BYTES } else { TYPICAL_RECORD_BYTES };
    behind.fold(0, u64::saturating_add).saturating_mul(each).min(u32::MAX.into()) as usize
}

/// Keeps the further head of each log. Logs that find no room come up again in the answer to the pull.
pub fn raise(heads: &mut Heads, claimed: Heads) {
    let room = claimed.len() + SPARE_LOGS;
    for (log, head) in claimed {
        let has_room = heads.len() < room;
        match heads.iter_mut().find(|(known, _)| *known == log) {
            Some((_, known)) if known.position < head.position => *known = head,
            None if has_room => heads.push((log, head)),
            _ => {}
        }
    }
}
