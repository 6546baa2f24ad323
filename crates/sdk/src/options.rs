//! How a client is set up.

use std::fmt::Display;
use std::path::Path;
use std::sync::Arc;

use futures_util::{FutureExt, TryFutureExt};
use tessellate_device::{Config, StorageKey};
use tessellate_trust::FederationFile;
use tessellate_wire::{Federation, UserId};

use crate::event::Event;
use crate::tokens::Tokens;
use crate::{Dialer, Error, Result};

pub(crate) type Observer = Box<dyn FnMut(&Event) + Send>;

pub struct Options {
    /// The admission token, the preferred relay and tuning. The defaults suit an app.
    /// The seed is ignored: every client draws its own.
    pub config: Config,
    pub(crate) dialer: Option<Dialer>,
    pub(crate) observer: Option<Observer>,
    pub(crate) tokens: Option<Tokens>,
    pub(crate) storage_key: Option<StorageKey>,
}

impl Options {
    /// Without a [`Config::charter`], the device does not follow changes to the federation.
    pub fn new(federation: Arc<Federation>) -> Options {
        Options {
            config: Config::new(federation, [0; 32]),
            dialer: None,
            observer: None,
            tokens: None,
            storage_key: None,
        }
    }

    /// Reads a federation file, and takes the admission token from it if it has one.
    pub fn from_file(path: impl AsRef<Path>) -> Result<Options> {
        FederationFile::load(path.as_ref())
            .map(Options::from)
            .map_err(|error| Error::Federation(error.to_string()))
    }

    /// Encrypts the storage with these 32 random bytes. One that is not encrypted yet is rewritten as the client opens.
    /// From then on any other key, or none, gives [`Error::WrongStorageKey`].
    #[must_use]
    pub fn storage_key(self, key: StorageKey) -> Options {
        Options { storage_key: Some(key), ..self }
    }

    /// Replaces TCP as the transport under TLS, for a proxy or an emulated link.
    #[must_use]
    pub fn dialer(self, dialer: Dialer) -> Options {
        Options { dialer: Some(dialer), ..self }
    }

    /// Calls `observer` with every event, in order and without loss. It runs on the client's task, so it
    /// must not block. It may call the client.
    #[must_use]
    pub fn on_event(self, observer: impl FnMut(&Event) + Send + 'static) -> Options {
        Options { observer: Some(Box::new(observer)), ..self }
    }

    /// Gets admission tokens from `fetch`, which is given the user's id. It is called at the start, before a token
    /// expires, and when a relay turns one down. After an error it is called again, and edits wait on the device.
    #[must_use]
    pub fn tokens<F, E>(self, mut fetch: impl FnMut(UserId) -> F + Send + 'static) -> Options
    where
        F: Future<Output = Result<String, E>> + Send + 'static,
        E: Display,
    {
        let source = move |user| fetch(user).map_err(|error| error.to_string()).boxed();
        Options { tokens: Some(Tokens::new(source)), ..self }
    }

    pub(crate) fn seeded_config(&self) -> Config {
        tessellate_wire::hashing::seed_maps(fresh_random());
        Config { seed: fresh_random(), ..self.config.clone() }
    }
}

impl From<FederationFile> for Options {
    fn from(file: FederationFile) -> Options {
        let mut options = Options::new(Arc::new(file.charter.federation.clone()));
        options.config.charter = Some(Arc::new(file.charter));
        options.config.token = file.token;
        options
    }
}

pub(crate) fn fresh_random<const N: usize>() -> [u8; N] {
    let mut bytes = [0; N];
    getrandom::fill(&mut bytes).expect("the operating system has a source of randomness");
    bytes
}
