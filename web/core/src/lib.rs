//! The device core, for the worker in `client/src/worker`. Ids cross as hexadecimal text.

mod attachments;
mod boards;
mod changes;
mod diagnosis;
mod failure;
mod groups;
mod owning;
mod pages;
mod salvage;
mod signing_in;
mod spaces;
mod store;
mod versions;
mod views;
mod waits;

use std::collections::BTreeSet;
use std::sync::Arc;

use rand::SeedableRng;
use serde::{Deserialize, Serialize};
use tessellate_device::membership::{ChangeInfo, DeviceStanding, Enrolment, GroupInfo, RecoveryKey};
use tessellate_device::{Config, ConnectionId, Device, Store};
use tessellate_trust::{FederationFile, parse_token};
use tessellate_wire::{BoardId, Clock, Hash, Rng, Time};
use wasm_bindgen::prelude::*;

use crate::failure::Failure;
use crate::pages::Pages;
use crate::store::{MirroredStore, Rows};

type Result<T> = std::result::Result<T, Failure>;

/// Names of the notes that are kept with the device.
const UNKEPT_RECOVERY_KEY: &str = "unkept recovery key";
/// Set from the start of a recovery until its key has opened all that it can.
const RECOVERING: &str = "recovering";
const SECRET_DIGEST: &str = "secret digest";

#[wasm_bindgen]
pub struct Core {
    device: Device<MirroredStore, Pages>,
    /// As the tabs were last told.
    listed: (Vec<GroupInfo>, Vec<ChangeInfo>),
    groups_stamp: Option<(u64, usize)>,
    with_refused_work: BTreeSet<BoardId>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Options {
    federation: String,
    token: Option<String>,
    link_code: Option<String>,
    recovery_key: Option<String>,
    sign_in: Option<signing_in::SignIn>,
    create: Option<bool>,
}

#[wasm_bindgen]
extern "C" {
    #[wasm_bindgen(js_namespace = performance, js_name = now)]
    fn monotonic_ms() -> f64;

    #[wasm_bindgen(js_namespace = crypto, js_name = getRandomValues)]
    fn fill_random(bytes: &mut [u8]);

    #[wasm_bindgen(js_namespace = console, js_name = error)]
    fn log_error(message: &str);
}

#[wasm_bindgen]
impl Core {
    /// Resumes the device that the rows hold, or sets one up if the database is empty.
    #[wasm_bindgen(constructor)]
    pub fn new(options: JsValue, rows: Rows, is_empty: bool) -> Result<Core> {
        std::panic::set_hook(Box::new(|panic| log_error(&panic.to_string())));
        tessellate_wire::hashing::seed_maps(*seed().first_chunk().expect("32 bytes"));
        let options: Options = serde_wasm_bindgen::from_value(options)?;
        let file = FederationFile::parse(&options.federation)?;
        let mut config = Config::new(Arc::new(file.charter.federation.clone()), seed());
        config.charter = Some(Arc::new(file.charter));
        config.token = options.token.as_deref().map(parse_token).transpose()?.or(file.token);

        let Rows(store) = rows;
        if !is_empty {
            return Ok(Core::of(Device::open(config, store, clock())?));
        }
        let unwrapped = options.sign_in.map(|it| it.key()).transpose()?.map(|key| key.to_string());
        let (enrolment, name, note) = match (options.link_code, options.recovery_key.or(unwrapped)) {
            (Some(code), _) => (Enrolment::Link(code.parse()?), SECRET_DIGEST, digest(&code)),
            (None, Some(key)) => (Enrolment::Recover(key.parse()?), SECRET_DIGEST, digest(&key)),
            (None, None) if options.create == Some(false) => {
                return Err(tessellate_device::Error::NotSetUp.into());
            }
            (None, None) => {
                let key = RecoveryKey::generate(&mut Rng::from_seed(seed()));
                (Enrolment::NewUser(key.clone()), UNKEPT_RECOVERY_KEY, key.to_string())
            }
        };
        let mut device = Device::create(config, store, enrolment, clock())?;
        device.set_note(name, Some(&note));
        if device.membership().is_recovering() {
            device.set_note(RECOVERING, Some("yes"));
        }
        Ok(Core::of(device))
    }

    /// A tab's answer to `token-wanted`, or the token that it opened with. The device keeps the best of all.
    #[wasm_bindgen(js_name = offerToken)]
    pub fn offer_token(&mut self, token: Option<String>, federation: &str) -> Result<()> {
        let offered = token.as_deref().map(parse_token).transpose();
        let shipped = FederationFile::parse(federation).ok().and_then(|file| file.token);
        self.device.offer_token(offered.clone().ok().flatten().or(shipped));
        Ok(offered.map(drop)?)
    }

    /// Whether this link code or recovery key set the device up, and the device has not been revoked since.
    #[wasm_bindgen(js_name = standsOn)]
    pub fn stands_on(&self, secret: &str) -> bool {
        self.device.note(SECRET_DIGEST) == Some(digest(secret))
            && self.device.membership().standing() != DeviceStanding::Revoked
    }

    /// The key of a user who was made on this device, until they have kept it elsewhere or it is replaced.
    #[wasm_bindgen(js_name = unkeptRecoveryKey)]
    pub fn unkept_recovery_key(&self) -> Option<String> {
        let is_replaced = |key: RecoveryKey| self.device.membership().is_replaced(&key);
        self.device.note(UNKEPT_RECOVERY_KEY).filter(|key| !key.parse().is_ok_and(is_replaced))
    }

    #[wasm_bindgen(js_name = forgetRecoveryKey)]
    pub fn forget_recovery_key(&mut self) -> Result<()> {
        if self.device.note(UNKEPT_RECOVERY_KEY).is_some() {
            self.device.set_note(UNKEPT_RECOVERY_KEY, None);
            self.device.store_mut().shred()?;
        }
        Ok(())
    }

    pub fn note(&self, name: &str) -> Option<String> {
        self.device.note(name)
    }

    #[wasm_bindgen(js_name = setNote)]
    pub fn set_note(&mut self, name: &str, text: Option<String>) {
        self.device.set_note(name, text.as_deref());
    }

    #[wasm_bindgen(js_name = hasUnsaved)]
    pub fn has_unsaved(&self) -> bool {
        self.device.has_unsaved_work()
    }

    pub fn user(&self) -> String {
        self.device.user().to_string()
    }

    pub fn device(&self) -> String {
        self.device.id().to_string()
    }

    pub fn connectivity(&self) -> Result<JsValue> {
        to_js(&views::Connectivity::of(self.device.connectivity(), self.device.federation()))
    }

    #[wasm_bindgen(js_name = setClock)]
    pub fn set_clock(&mut self) {
        self.device.set_clock(clock());
    }

    #[wasm_bindgen(js_name = handleFrame)]
    pub fn handle_frame(&mut self, connection: f64, frame: &[u8]) {
        self.device.handle_frame(ConnectionId(connection as u64), frame);
    }

    #[wasm_bindgen(js_name = handleClosed)]
    pub fn handle_closed(&mut self, connection: f64) {
        self.device.handle_closed(ConnectionId(connection as u64));
    }

    /// A dial has failed, and nothing says whether a node has turned it away.
    #[wasm_bindgen(js_name = handleFailedDial)]
    pub fn handle_failed_dial(&mut self, connection: f64) {
        self.device.handle_progress(ConnectionId(connection as u64));
        self.handle_closed(connection);
    }

    #[wasm_bindgen(js_name = handleTurnedAway)]
    pub fn handle_turned_away(&mut self, connection: f64, retry_s: u16) {
        self.device.handle_turned_away(
            ConnectionId(connection as u64),
            std::time::Duration::from_secs(retry_s.into()),
        );
    }

    #[wasm_bindgen(js_name = handleSynced)]
    pub fn handle_synced(&mut self) {
        self.device.handle_synced();
    }

    /// Answers `takeWanted`.
    #[wasm_bindgen(js_name = handleLoaded)]
    pub fn handle_loaded(
        &mut self,
        #[wasm_bindgen(unchecked_param_type = "Write[]")] rows: JsValue,
    ) -> Result<()> {
        self.device.handle_loaded();
        store::fill(self.device.store_mut(), rows)
    }

    /// The ranges of rows to read. Call it after all else in a turn, since it drops what was loaded for that.
    #[wasm_bindgen(js_name = takeWanted, unchecked_return_type = "KeyRange[]")]
    pub fn take_wanted(&mut self) -> Result<JsValue> {
        self.device.store_mut().store.end_turn();
        store::take_wanted(self.device.store_mut())
    }

    #[wasm_bindgen(js_name = reconnectNow)]
    pub fn reconnect_now(&mut self) {
        self.device.reconnect_now();
    }

    /// Returns a `Turn`, as `client/src/worker/core.ts` describes it.
    #[wasm_bindgen(js_name = endTurn)]
    pub fn end_turn(&mut self) -> Result<JsValue> {
        let wants_token = self.device.take_token_request();
        if self.device.membership().has_exhausted_recovery_key() && self.device.note(RECOVERING).is_some() {
            self.device.set_note(RECOVERING, None);
        }
        self.device.end_turn();
        to_js(&views::Turn::drain(&mut self.device, wants_token))
    }
}

impl Core {
    fn of(mut device: Device<MirroredStore, Pages>) -> Core {
        // Every tab offers a token once it is welcomed, so the first request need not be passed on.
        device.renew_tokens();
        device.take_token_request();
        Core { device, listed: Default::default(), groups_stamp: None, with_refused_work: BTreeSet::new() }
    }
}

fn to_js(value: &impl Serialize) -> Result<JsValue> {
    Ok(serde_wasm_bindgen::to_value(value)?)
}

fn digest(secret: &str) -> String {
    Hash::of("tessellate enrolment secret", &tessellate_wire::codec::clean_secret(secret)).to_string()
}

fn clock() -> Clock {
    Clock { now: Time((monotonic_ms() * 1e3) as u64), unix_s: (js_sys::Date::now() / 1e3) as u64 }
}

fn seed() -> [u8; 32] {
    let mut seed = [0; 32];
    fill_random(&mut seed);
    seed
}
