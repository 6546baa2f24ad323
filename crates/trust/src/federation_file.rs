//! `federation.toml`: a charter as text.

use std::path::Path;

use serde::{Deserialize, Serialize};
use tessellate_wire::activation::EndorsedActivation;
use tessellate_wire::admission::{AdmissionToken, EndorsedTokenKeys};
use tessellate_wire::charter::{CharterError, Endorsed};
use tessellate_wire::federation::Operator;
use tessellate_wire::ids::RELAYS;
use tessellate_wire::nodes::Nodes;
use tessellate_wire::plan::Plan;
use tessellate_wire::tenure::Tenure;
use tessellate_wire::{Charter, Features, Federation, LastingName, Malformed, PublicKey, RelayId, Signature};
use toml::Spanned;

use crate::toml_file::{self, FileError};

const VERSION: u32 = 1;

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct FederationFile {
    pub charter: Charter,
    /// Admits whoever has the file. Local clusters include one.
    pub token: Option<AdmissionToken>,
}

impl FederationFile {
    /// For devices. The file is their root of trust, so its addresses may be edited without signing again.
    pub fn parse(text: &str) -> Result<FederationFile, FileError> {
        Self::parse_and(text, |_| Ok(()))
    }

    /// For nodes, which must agree on who owns each shard: every map has to carry its signature.
    pub fn parse_signed(text: &str) -> Result<FederationFile, FileError> {
        Self::parse_and(text, |charter| {
            RelayId::ALL.into_iter().try_for_each(|seat| charter.check_map_signature(seat))
        })
    }

    pub fn load(path: &Path) -> Result<FederationFile, FileError> {
        toml_file::read(path, Self::parse)
    }

    pub fn load_signed(path: &Path) -> Result<FederationFile, FileError> {
        toml_file::read(path, Self::parse_signed)
    }

    pub fn to_toml(&self) -> String {
        let Charter { federation, map_signatures, amendments, activations } = self.charter.clone();
        let relays = federation.relays.into_iter().zip(map_signatures).map(|(operator, map_signature)| {
            let Operator { name, keys, map_version, nodes, tenures, lasting_name, plan } = operator;
            Spanned::new(
                0..0,
                Seat { name, keys, map_version, map_signature, nodes, tenures, lasting_name, plan },
            )
        });
        let layout = Layout {
            version: VERSION,
            admission_key: federation.admission_key,
            token: self.token.as_ref().map(|token| Spanned::new(0..0, token_text(token))),
            features: federation.features,
            relays: relays.collect(),
            amendments,
            activations,
            token_keys: federation.token_keys,
        };
        toml::to_string(&layout).expect("the layout is plain data")
    }

    fn parse_and(
        text: &str,
        check: impl FnOnce(&Charter) -> Result<(), CharterError>,
    ) -> Result<FederationFile, FileError> {
        let Layout { admission_key, token, features, relays, amendments, activations, token_keys, .. } =
            toml_file::parse_versioned(text, VERSION)?;
        let token = token.map(|token| {
            parse_token(token.get_ref()).map_err(|error| FileError::at(text, token.span().start, error.0))
        });
        let starts: Vec<usize> = relays.iter().map(|seat| seat.span().start).collect();
        let seats = <[_; RELAYS]>::try_from(relays).map_err(|relays| {
            let problem = format!("a federation has {RELAYS} relays, not {}", relays.len());
            FileError::at(text, starts.last().copied().unwrap_or(0), problem)
        })?;
        let map_signatures = seats.each_ref().map(|seat| seat.get_ref().map_signature);
        let relays = seats.map(|seat| {
            let Seat { name, keys, map_version, nodes, tenures, lasting_name, plan, .. } = seat.into_inner();
            Operator { name, keys, map_version, nodes, tenures, lasting_name, plan }
        });
        let federation =
            Federation { generation: amendments.len() as u32, admission_key, token_keys, relays, features };
        let charter = Charter { federation, map_signatures, amendments, activations };
        charter.check_shape().and_then(|()| check(&charter)).map_err(|error| match &error {
            CharterError::Seat { seat, .. } => FileError::at(text, starts[seat.index()], error),
            _ => FileError::at(text, starts[0], error),
        })?;
        Ok(FederationFile { charter, token: token.transpose()? })
    }
}

pub fn token_text(token: &AdmissionToken) -> String {
    hex::encode(tessellate_wire::encode(token))
}

pub fn parse_token(text: &str) -> Result<AdmissionToken, Malformed> {
    let token = hex::decode(tessellate_wire::codec::clean_secret(text))
        .ok()
        .and_then(|bytes| tessellate_wire::decode(&bytes).ok());
    token.ok_or_else(|| Malformed("this is not an admission token".into()))
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Layout {
    version: u32,
    admission_key: PublicKey,
    token: Option<Spanned<String>>,
    #[serde(default, skip_serializing_if = "Features::is_empty")]
    features: Features,
    relays: Vec<Spanned<Seat>>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    amendments: Vec<Endorsed>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    activations: Vec<EndorsedActivation>,
    token_keys: Option<EndorsedTokenKeys>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Seat {
    name: String,
    keys: Vec<PublicKey>,
    map_version: u64,
    lasting_name: Option<LastingName>,
    map_signature: Signature,
    nodes: Nodes,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    tenures: Vec<Tenure>,
    #[serde(default, skip_serializing_if = "Plan::is_empty")]
    plan: Plan,
}
