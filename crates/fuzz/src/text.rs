//! What people edit and paste.

use std::sync::LazyLock;

use rand::SeedableRng;
use tessellate_device::membership::{LinkCode, RecoveryKey};
use tessellate_group::{InviteLink, Role};
use tessellate_trust::{FederationFile, parse_token, token_text};
use tessellate_wire::admission::{AdmissionToken, Grant};
use tessellate_wire::charter::Charter;
use tessellate_wire::crypto::Seed;
use tessellate_wire::federation::{NodeInfo, Operator};
use tessellate_wire::ids::SHARDS;
use tessellate_wire::{Federation, GroupId, RelayId, Rng, SecretKey, Shard, Signature};

pub fn key(seed: u8) -> SecretKey {
    Seed([seed; 32]).into()
}

pub fn charter() -> &'static Charter {
    static CHARTER: LazyLock<Charter> = LazyLock::new(|| {
        let node = |number: u16| NodeInfo {
            number,
            device_address: Some(format!("127.0.0.1:{}", 7000 + number)),
            browser_url: None,
            trunk_address: format!("127.0.0.1:{}", 8000 + number),
            shards: Federation::even_shards(number.into(), 2),
            gained_at: 0,
        };
        let relays = RelayId::ALL.map(|seat| Operator {
            name: format!("relay{}", seat.index()),
            keys: vec![key(seat.into()).public()],
            map_version: 0,
            tenures: Vec::new(),
            lasting_name: None,
            plan: Default::default(),
            nodes: vec![node(0), node(1)].into(),
        });
        let federation = Federation {
            generation: 0,
            features: Default::default(),
            admission_key: key(9).public(),
            token_keys: None,
            relays,
        };
        let mut charter = Charter {
            federation,
            map_signatures: [Signature([0; 64]); 5],
            amendments: Vec::new(),
            activations: Vec::new(),
        };
        RelayId::ALL.into_iter().for_each(|seat| charter.sign_map(seat, &key(seat.into())));
        charter
    });
    &CHARTER
}

pub fn federation_files() -> Vec<Vec<u8>> {
    vec![FederationFile { charter: charter().clone(), token: Some(token()) }.to_toml().into()]
}

/// A file that parses has an owner for every shard, and can be written out and read again.
pub fn parse_federation_file(bytes: &[u8]) -> bool {
    let Ok(file) = FederationFile::parse(&String::from_utf8_lossy(bytes)) else { return false };
    let federation = &file.charter.federation;
    for relay in RelayId::ALL {
        assert!((0..SHARDS).all(|shard| federation.node(federation.owner(relay, Shard(shard))).is_some()));
    }
    let _ = charter().merge(&file.charter);
    assert_eq!(FederationFile::parse(&file.to_toml()).ok(), Some(file));
    true
}

pub fn pasted() -> Vec<Vec<u8>> {
    let (link, _) = InviteLink::create(GroupId([1; 32]), Role::Editor, None, &mut Rng::seed_from_u64(0));
    [token_text(&token()), link.to_string(), link.group.to_string()].map(String::into_bytes).into()
}

pub fn parse_pasted(bytes: &[u8]) -> bool {
    let text = String::from_utf8_lossy(bytes);
    let results = [
        parse_token(&text).is_ok(),
        text.parse::<InviteLink>().is_ok(),
        text.parse::<GroupId>().is_ok(),
        text.parse::<RecoveryKey>().is_ok(),
        text.parse::<LinkCode>().is_ok(),
    ];
    results.contains(&true)
}

fn token() -> AdmissionToken {
    AdmissionToken::issue(&key(9), Grant { expires_unix_s: Some(1), ..Grant::default() })
}
