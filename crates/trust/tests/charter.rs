//! What a holder of one federation file accepts as a newer one.

use rustls::{ClientConnection, Connection, ServerConnection};
use tessellate_trust::FederationFile;
use tessellate_trust::tls::{self, Identity, Pinned};
use tessellate_wire::activation::{Activation, EndorsedActivation};
use tessellate_wire::admission::{EndorsedTokenKeys, TokenKeys};
use tessellate_wire::charter::{Amendment, CharterError, Endorsed};
use tessellate_wire::crypto::Seed;
use tessellate_wire::federation::{NodeInfo, Operator};
use tessellate_wire::ids::SHARDS;
use tessellate_wire::{Charter, Features, Federation, RelayId, SecretKey, Shards};

fn key(number: u8) -> SecretKey {
    Seed([number; 32]).into()
}

fn founding() -> Charter {
    let relays = std::array::from_fn(|seat| {
        let trunk_address = format!("relay{seat}.example:7000");
        let node = NodeInfo {
            number: 0,
            device_address: None,
            browser_url: None,
            trunk_address,
            shards: Shards::all(),
            gained_at: 0,
        };
        Operator {
            name: format!("relay{seat}"),
            keys: vec![key(seat as u8).public()],
            map_version: 1,
            tenures: Vec::new(),
            lasting_name: None,
            plan: Default::default(),
            nodes: vec![node].into(),
        }
    });
    Charter {
        map_signatures: std::array::from_fn(|seat| key(seat as u8).sign(&Operator::map(&relays[seat]))),
        federation: Federation {
            generation: 0,
            features: Default::default(),
            admission_key: key(99).public(),
            token_keys: None,
            relays,
        },
        amendments: Vec::new(),
        activations: Vec::new(),
    }
}

/// Gives a seat a new key without checking the endorsements, which are pairs of seat and key.
fn amended(charter: &Charter, seat: usize, new_key: u8, endorsers: &[(usize, u8)]) -> Charter {
    let amendment = Amendment {
        follows: charter.federation.keys_hash(),
        seat: RelayId::ALL[seat],
        key: key(new_key).public(),
    };
    let endorsements =
        endorsers.iter().map(|(seat, signer)| (RelayId::ALL[*seat], key(*signer).sign(&amendment)));
    let mut amended = charter.clone();
    amended.federation.relays[seat].keys.push(amendment.key);
    amended.federation.generation += 1;
    amended.amendments.push(Endorsed { endorsements: endorsements.collect(), amendment });
    amended.sign_map(RelayId::ALL[seat], &key(new_key));
    amended
}

fn remapped(charter: &Charter, seat: usize, signer: u8) -> Charter {
    let mut remapped = charter.clone();
    remapped.federation.relays[seat].map_version += 1;
    remapped.federation.relays[seat].nodes[0].trunk_address = "moved.example:7000".into();
    remapped.sign_map(RelayId::ALL[seat], &key(signer));
    remapped
}

#[test]
fn maps_merge_seat_by_seat_and_never_go_back() {
    let (first, second) = (remapped(&founding(), 0, 0), remapped(&founding(), 1, 1));
    let both = first.merge(&second).unwrap().unwrap();
    assert_eq!(both, remapped(&first, 1, 1));
    assert_eq!(both.merge(&founding()), Ok(None));
    assert!(matches!(founding().merge(&remapped(&founding(), 0, 1)), Err(CharterError::Seat { .. })));
}

#[test]
fn a_key_changes_only_with_three_different_current_keys() {
    let first = amended(&founding(), 0, 10, &[(0, 0), (1, 1), (2, 2)]);
    for (endorsers, valid) in
        [([(1, 1), (1, 1), (2, 2)], 2), ([(1, 1), (2, 1), (3, 1)], 1), ([(0, 0), (1, 1), (2, 2)], 2)]
    {
        assert_eq!(
            founding().merge(&amended(&first, 4, 14, &endorsers)),
            Err(CharterError::TooFewEndorsements(valid))
        );
    }
    let second = amended(&first, 4, 14, &[(0, 10), (1, 1), (2, 2)]);
    assert_eq!(founding().merge(&second), Ok(Some(second.clone())));
    assert_eq!(second.merge(&remapped(&founding(), 0, 0)), Ok(None), "a retired key signs no map");
}

#[test]
fn keys_that_no_amendment_gave_are_refused() {
    let mut swapped = amended(&founding(), 0, 10, &[(0, 0), (1, 1), (2, 2)]);
    swapped.federation.relays[0].keys[1] = key(66).public();
    swapped.sign_map(RelayId::ALL[0], &key(66));
    assert_eq!(founding().merge(&swapped), Err(CharterError::Unrelated));
}

#[test]
fn the_file_reads_back_with_any_line_ends_and_a_byte_order_mark() {
    let file =
        FederationFile { charter: amended(&founding(), 0, 10, &[(0, 0), (1, 1), (2, 2)]), token: None };
    let from_windows = format!("\u{feff}{}", file.to_toml().replace('\n', "\r\n"));
    assert_eq!(FederationFile::parse_signed(&from_windows), Ok(file));
}

#[test]
fn every_step_of_a_plan_is_a_sound_map_and_a_later_map_follows_the_last() {
    let (mut charter, seat) = (founding(), RelayId::ALL[0]);
    let first = charter.federation.relays[0].nodes[0].clone();
    let halves = ["0..40,100..2048", "40..100,2048..4096"].map(|text| text.parse().unwrap());
    let target: Vec<NodeInfo> =
        (1..).zip(halves).map(|(number, shards)| NodeInfo { number, shards, ..first.clone() }).collect();
    charter.federation.relays[0].plan_next_map(target.clone());
    let mut overtaking = charter.federation.relays[0].clone();
    overtaking.set_next_map(target.clone());

    let mut impossible = charter.clone();
    impossible.federation.relays[0].plan.moves[0].to = 9;
    assert!(impossible.check_shape().is_err());

    while let Some(moved) = charter.federation.relays[0].take_step() {
        assert!(moved.len() <= 16);
        charter.sign_map(seat, &key(0));
        let file = FederationFile { charter: charter.clone(), token: None };
        assert_eq!(FederationFile::parse_signed(&file.to_toml()), Ok(file));
    }
    let last = &charter.federation.relays[0];
    assert!(last.nodes.iter().map(|node| &node.shards).eq(target.iter().map(|node| &node.shards)));
    assert_eq!((overtaking.map_version, &overtaking.tenures), (last.map_version + 1, &last.tenures));
}

#[test]
fn a_map_says_since_when_each_shard_has_been_with_its_last_two_owners() {
    let mut charter = founding();
    let first = charter.federation.relays[0].nodes[0].clone();
    for border in [1000, 500, 2000] {
        let shards = [0..border, border..SHARDS].map(Shards::from);
        let nodes = (0..).zip(shards).map(|(number, shards)| NodeInfo { number, shards, ..first.clone() });
        charter.federation.relays[0].set_next_map(nodes.collect());
    }
    let mut tenures = charter.federation.relays[0].tenures_of(&Shards::all());
    tenures.sort_by_key(|tenure| tenure.shards.first());
    assert_eq!(
        tenures
            .into_iter()
            .map(|tenure| (tenure.shards, tenure.since, tenure.former_since))
            .collect::<Vec<_>>(),
        [(0..500, 0, 0), (500..1000, 4, 3), (1000..2000, 4, 2), (2000..SHARDS, 2, 0)]
            .map(|(shards, since, former)| (shards.into(), since, former))
    );

    charter.sign_map(RelayId::ALL[0], &key(0));
    let file = FederationFile { charter, token: None };
    assert!(FederationFile::parse_signed(&file.to_toml().replace("since = 3", "since = 1")).is_err());
    assert_eq!(FederationFile::parse_signed(&file.to_toml()), Ok(file));
}

#[test]
fn a_mistake_in_a_map_names_the_relay_and_its_line() {
    let text = FederationFile { charter: founding(), token: None }.to_toml();
    let first_relay = 1 + text.lines().position(|line| line == "[[relays]]").unwrap();
    let gap = FederationFile::parse(&text.replacen("end = 4096", "end = 4000", 1)).unwrap_err();
    assert_eq!(gap.to_string(), format!("line {first_relay}: relay 0: shard 4000 has no owner"));

    let edited = text.replacen("relay0.example", "proxy.example", 1);
    assert!(FederationFile::parse(&edited).is_ok());
    assert_eq!(FederationFile::parse_signed(&edited).unwrap_err().line, Some(first_relay));
}

/// Whether a device with the founding file completes a handshake with relay 0, as the holder of `secret` plays it.
fn is_accepted(secret: u8, charter: &Charter) -> bool {
    let server = tls::server_config(Identity::new(&key(secret), &charter.amendments), None);
    let client = tls::client_config(Pinned::relay(&founding().federation, RelayId::ALL[0]));
    let mut ends: [Connection; 2] = [
        ClientConnection::new(client, tls::SERVER_NAME.try_into().unwrap()).unwrap().into(),
        ServerConnection::new(server.into()).unwrap().into(),
    ];
    while ends[0].is_handshaking() {
        for (from, to) in [(0, 1), (1, 0)] {
            let mut bytes = Vec::new();
            while ends[from].wants_write() {
                ends[from].write_tls(&mut bytes).unwrap();
            }
            let mut unread = &bytes[..];
            while !unread.is_empty() {
                ends[to].read_tls(&mut unread).unwrap();
                if ends[to].process_new_packets().is_err() {
                    return false;
                }
            }
        }
    }
    true
}

#[test]
fn a_handshake_takes_a_later_key_only_of_that_seat_and_only_if_it_is_endorsed() {
    let three = [(1, 1), (2, 2), (3, 3)];
    let other_seat = amended(&founding(), 4, 14, &three);
    assert!(is_accepted(0, &founding()));
    assert!(is_accepted(10, &amended(&other_seat, 0, 10, &three)));
    assert!(!is_accepted(10, &founding()));
    assert!(!is_accepted(14, &other_seat));
    assert!(!is_accepted(10, &amended(&founding(), 0, 10, &three[..2])));
    assert!(!is_accepted(10, &amended(&other_seat, 0, 10, &[(1, 1), (2, 2), (4, 4)])), "one key is retired");
}

#[test]
fn the_two_sides_of_a_fork_refuse_each_others_keys() {
    for other_seat in [0, 4] {
        let first = amended(&founding(), 0, 10, &[(0, 0), (1, 1), (2, 2)]);
        let second = amended(&founding(), other_seat, 20, &[(0, 0), (3, 3), (4, 4)]);
        assert_eq!([first.merge(&second), second.merge(&first)], [const { Err(CharterError::Unrelated) }; 2]);
    }
}

/// As someone might offer it, whether or not the endorsements hold.
fn with_token_keys(charter: &Charter, at_ms: u64, keys: &[u8], endorsers: &[(usize, u8)]) -> Charter {
    let list = TokenKeys {
        follows: charter.federation.keys_hash(),
        generation: charter.federation.generation,
        proposed_unix_ms: at_ms,
        keys: keys.iter().map(|seed| key(*seed).public()).collect(),
    };
    let endorsements =
        endorsers.iter().map(|(seat, signer)| (RelayId::ALL[*seat], key(*signer).sign(&list))).collect();
    let mut changed = charter.clone();
    changed.federation.token_keys = Some(EndorsedTokenKeys { list, endorsements });
    changed
}

#[test]
fn the_key_that_signs_tokens_can_be_changed_by_three_operators() {
    let first = founding();
    let later = with_token_keys(&first, 1, &[98], &ALL_FIVE[..3]);
    assert_eq!(first.merge(&later), Ok(Some(later.clone())));
    assert_eq!(later.federation.admission_keys(), [key(98).public()]);
    assert_eq!(later.federation.keys_hash(), first.federation.keys_hash());
    assert!(later.federation.edition().is_ahead_of(&first.federation.edition()));
    assert_eq!(later.merge(&first), Ok(None));
    let file = FederationFile { charter: later, token: None };
    assert_eq!(FederationFile::parse_signed(&file.to_toml()).unwrap(), file);

    let by_two = with_token_keys(&first, 1, &[98], &[(0, 0), (1, 1), (1, 1), (2, 99)]);
    assert_eq!(first.merge(&by_two), Err(CharterError::TooFewEndorsements(2)));
    for keys in [&[][..], &[90, 91, 92, 93, 94]] {
        assert_eq!(
            first.merge(&with_token_keys(&first, 1, keys, &ALL_FIVE)),
            Err(CharterError::TokenKeyCount)
        );
    }
}

#[test]
fn the_latest_token_keys_of_the_latest_generation_win_in_any_order() {
    let first = founding();
    let [early, late] =
        [(1, 97), (u64::MAX, 98)].map(|(at, key)| with_token_keys(&first, at, &[key], &ALL_FIVE));
    assert_eq!([early.merge(&late), late.merge(&early)], [Ok(Some(late.clone())), Ok(None)]);
    let rotated = amended(&first, 4, 20, &ALL_FIVE[..3]);
    assert_eq!(rotated.merge(&late).unwrap().unwrap().federation.token_keys, late.federation.token_keys);
    let overruled = with_token_keys(&rotated, 2, &[96], &ALL_FIVE[..3]);
    assert_eq!([late.merge(&overruled), overruled.merge(&late)], [Ok(Some(overruled.clone())), Ok(None)]);

    let mut posing = first.clone();
    posing.federation.generation = 9;
    let mut posing = with_token_keys(&posing, 3, &[95], &ALL_FIVE);
    posing.federation.generation = 0;
    assert_eq!(overruled.merge(&posing), Err(CharterError::History));
}

/// The endorsers are pairs of seat and key.
fn activation(charter: &Charter, feature: u8, endorsers: &[(usize, u8)]) -> EndorsedActivation {
    let activation = Activation { follows: charter.federation.keys_hash(), features: Features::one(feature) };
    let endorsements =
        endorsers.iter().map(|(seat, signer)| (RelayId::ALL[*seat], key(*signer).sign(&activation)));
    EndorsedActivation { activation, endorsements: endorsements.collect() }
}

fn activated(charter: &Charter, endorsed: EndorsedActivation) -> Charter {
    let mut activated = charter.clone();
    activated.federation.features = activated.federation.features | endorsed.activation.features;
    activated.activations.push(endorsed);
    activated
}

const ALL_FIVE: [(usize, u8); 5] = [(0, 0), (1, 1), (2, 2), (3, 3), (4, 4)];

#[test]
fn a_feature_is_turned_on_only_by_all_five_keys() {
    let first = founding();
    for endorsers in
        [&ALL_FIVE[..4], &[(0, 0), (1, 1), (2, 2), (3, 3), (3, 3)], &[(0, 0), (1, 1), (2, 2), (3, 3), (4, 3)]]
    {
        let offered = activated(&first, activation(&first, 1, endorsers));
        assert_eq!(first.merge(&offered), Err(CharterError::NotUnanimous(4)));
    }
    let mut claimed = first.clone();
    claimed.federation.features = Features::one(1);
    assert_eq!(first.merge(&claimed), Ok(None));
    let mut widened = activation(&first, 1, &ALL_FIVE);
    widened.activation.features = Features::one(2);
    assert_eq!(first.merge(&activated(&first, widened)), Err(CharterError::NotUnanimous(0)));
    let mut stranger = first.clone();
    stranger.federation.admission_key = key(98).public();
    assert_eq!(
        first.merge(&activated(&first, activation(&stranger, 1, &ALL_FIVE))),
        Err(CharterError::Unrelated)
    );
}

#[test]
fn features_add_up_in_any_order_and_across_a_change_of_keys() {
    let first = founding();
    let one = activated(&first, activation(&first, 1, &ALL_FIVE));
    let rotated = amended(&first, 0, 10, &[(0, 0), (1, 1), (2, 2)]);
    let other = activated(&rotated, activation(&rotated, 63, &[(0, 10), (1, 1), (2, 2), (3, 3), (4, 4)]));
    assert!(one.federation.edition().has_news_for(&other.federation.edition()));
    for both in [one.merge(&other), other.merge(&one)].map(|both| both.unwrap().unwrap()) {
        assert_eq!(both.federation.features, [1, 63].into_iter().collect());
        assert_eq!((both.merge(&one), both.merge(&first)), (Ok(None), Ok(None)));
        let file = FederationFile { charter: both, token: None };
        assert_eq!(FederationFile::parse_signed(&file.to_toml()).unwrap(), file);
    }
    let retired = activated(&rotated, activation(&rotated, 2, &ALL_FIVE));
    assert_eq!(rotated.merge(&retired), Err(CharterError::NotUnanimous(4)));
}
