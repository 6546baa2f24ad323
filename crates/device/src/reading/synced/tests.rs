//! Every tally that five relays can give a board's sync, checked against every world that can have given it.
//!
//! A relay that is down is silent, or has left a claim in an earlier round. A partition does that to several, and makes
//! the owner say that few can answer. A liar says anything, and if it is the own relay it also lies about who is in reach.

use super::*;

const LATE: Time = Time(2_000_000);
const MOMENTS: [Time; 4] = [LATE, Time(3_000_000), Time(4_499_999), Time(4_500_000)];

fn tallies() -> impl Iterator<Item = Tally> {
    let readings = [Reading::Unread, Reading::Unmatched, Reading::NothingNew, Reading::Read];
    let words = [(Time(0), false), (Time(0), true), (LATE, true)]
        .into_iter()
        .flat_map(|(came_at, is_fresh)| readings.map(|reading| Some(Word { reading, came_at, is_fresh })));
    let words: Vec<Option<Word>> = words.chain([None]).collect();
    (0..words.len().pow(RELAYS as u32)).flat_map(move |index| {
        let words = std::array::from_fn(|seat| words[index / words.len().pow(seat as u32) % words.len()]);
        (0..8).map(move |bits| Tally {
            words,
            quorum: if bits & 1 == 0 { Quorum::Four } else { Quorum::ThreeOfFew },
            expected: RelayId::ALL.into_iter().filter(|_| bits & 2 == 0).collect(),
            is_behind: bits & 4 == 0,
        })
    })
}

fn reading(tally: &Tally, relay: RelayId) -> Option<Reading> {
    tally.words[relay.index()].map(|word| word.reading)
}

fn is_freshly_read(tally: &Tally, relay: RelayId) -> bool {
    tally.words[relay.index()].is_some_and(|word| word.is_fresh && word.reading == Reading::Read)
}

fn is_claim(tally: &Tally, relay: RelayId) -> bool {
    matches!(reading(tally, relay), Some(Reading::Unread | Reading::Unmatched))
}

fn denies_holding_more(tally: &Tally, relay: RelayId) -> bool {
    tally.words[relay.index()].is_some_and(|word| word.is_fresh) && !is_claim(tally, relay)
}

/// The honest signers of a saved edit that the device lacks, in each world that fits the tally. None of them can have
/// denied holding more since the sync began. The other signer, if there is only one, is the liar.
fn worlds_with_a_missing_edit(tally: &Tally) -> impl Iterator<Item = Vec<RelayId>> {
    let pairs = RelayId::ALL.into_iter().flat_map(|one| one.others().map(move |other| (one, other)));
    let honest = pairs.flat_map(|(one, other)| [vec![one, other], vec![one]]);
    honest.filter(|signers| signers.iter().all(|signer| !denies_holding_more(tally, *signer)))
}

#[test]
fn a_synced_board_lacks_a_saved_edit_only_if_no_honest_signer_was_heard_or_the_app_is_told() {
    let mut cases = [0; 3];
    for (tally, now) in tallies().flat_map(|tally| MOMENTS.map(|now| (tally, now))) {
        let Verdict::Synced { claimant } = tally.verdict(now) else { continue };
        assert!(RelayId::ALL.into_iter().filter(|relay| is_freshly_read(&tally, *relay)).count() >= 3);
        for signers in worlds_with_a_missing_edit(&tally) {
            match signers.iter().copied().find(|signer| is_claim(&tally, *signer)) {
                Some(signer) => {
                    assert_eq!(claimant, Some(signer), "{tally:?}");
                    assert!(signer.others().all(|other| denies_holding_more(&tally, other)), "{tally:?}");
                    let came_at = tally.words[signer.index()].unwrap().came_at;
                    assert!(came_at + DELIVERY_WITHIN <= now && !tally.is_behind, "{tally:?}");
                    cases[0] += 1;
                }
                None if signers.len() == 1 => cases[1] += 1,
                None => {
                    assert_eq!(tally.quorum, Quorum::ThreeOfFew, "{tally:?}");
                    cases[2] += 1;
                }
            }
        }
    }
    assert!(cases.iter().all(|count| *count > 0), "each of the guarantees' exceptions is reached: {cases:?}");
}

#[test]
fn one_relay_cannot_stop_a_sync_and_nor_can_two_that_are_down() {
    for tally in tallies().filter(|tally| !tally.is_behind) {
        let read = RelayId::ALL.into_iter().filter(|relay| is_freshly_read(&tally, *relay)).count();
        let silent = tally.words.iter().filter(|word| word.is_none()).count();
        if read >= 4 || (read, silent, tally.quorum) == (3, 2, Quorum::ThreeOfFew) {
            assert!(matches!(tally.verdict(LATE + DELIVERY_WITHIN), Verdict::Synced { .. }), "{tally:?}");
        }
    }
}

#[test]
fn a_sync_waits_for_a_fifth_relay_only_if_it_is_in_reach_and_ends_when_it_says() {
    for tally in tallies() {
        let is_clear = !RelayId::ALL.into_iter().any(|relay| is_claim(&tally, relay));
        match tally.verdict(LATE) {
            Verdict::DueAt(due) => {
                assert!(!is_clear || tally.answered().len() < tally.expected.len(), "{tally:?}");
                assert_eq!(tally.verdict(Time(due.0 - 1)), Verdict::DueAt(due));
                assert!(matches!(tally.verdict(due), Verdict::Synced { .. }));
            }
            verdict => assert_eq!(tally.verdict(Time(u64::MAX / 2)), verdict),
        }
    }
}
