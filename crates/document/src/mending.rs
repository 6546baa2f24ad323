//! Reads an update for `yrs`, mending what that library cannot represent or would misread.
//!
//! | Yjs writes | `yrs` shows |
//! |---|---|
//! | An XML hook | An element with the hook's name, and its entries as attributes |
//! | A lone surrogate in an attribute or embed | U+FFFD |
//! | An attribute or embed nested past 512 | Null from there on |
//! | Values in JSON, as early releases of Yjs wrote them | Ordinary values |

use std::sync::Arc;

use yrs::encoding::read::{Error, Read};
use yrs::updates::decoder::{Decode, Decoder, DecoderV1};
use yrs::{Any, ClientID, ID, Update};

use super::block::{HAS_KEY, HAS_LEFT, HAS_RIGHT, kind};
use super::json::{self, Json};
use super::reader::{XML_ELEMENT, XML_HOOK};

struct Mending<'a> {
    inner: DecoderV1<'a>,
    /// Whether the values of the present block are in JSON.
    is_in_json: bool,
}

pub(super) fn decode(update: &[u8]) -> Result<Update, Error> {
    Update::decode(&mut Mending { inner: update.into(), is_in_json: false })
}

macro_rules! unchanged {
    ($($method:ident -> $result:ty;)*) => {
        $(fn $method(&mut self) -> $result {
            self.inner.$method()
        })*
    };
}

impl Read for Mending<'_> {
    unchanged! { read_u8 -> Result<u8, Error>; }

    fn read_exact(&mut self, length: usize) -> Result<&[u8], Error> {
        self.inner.read_exact(length)
    }
}

impl Decoder for Mending<'_> {
    unchanged! {
        reset_ds_cur_val -> ();
        read_ds_clock -> Result<u32, Error>;
        read_ds_len -> Result<u32, Error>;
        read_left_id -> Result<ID, Error>;
        read_right_id -> Result<ID, Error>;
        read_client -> Result<ClientID, Error>;
        read_parent_info -> Result<bool, Error>;
        read_len -> Result<u32, Error>;
        read_key -> Result<Arc<str>, Error>;
        read_to_end -> Result<&[u8], Error>;
    }

    fn read_info(&mut self) -> Result<u8, Error> {
        let info = self.inner.read_info()?;
        let flags = info & (HAS_LEFT | HAS_RIGHT | HAS_KEY);
        self.is_in_json = info == flags | kind::JSON_VALUES;
        Ok(if self.is_in_json { flags | kind::VALUES } else { info })
    }

    fn read_type_ref(&mut self) -> Result<u8, Error> {
        self.inner.read_type_ref().map(|number| if number == XML_HOOK { XML_ELEMENT } else { number })
    }

    fn read_any(&mut self) -> Result<Any, Error> {
        if self.is_in_json { self.read_json() } else { self.inner.read_any() }
    }

    /// The one text that passes the check and is not JSON is `undefined`.
    fn read_json(&mut self) -> Result<Any, Error> {
        Ok(json::parse(self.inner.read_string()?).map_or(Any::Undefined, to_any))
    }
}

fn to_any(json: Json) -> Any {
    match json {
        Json::Null => Any::Null,
        Json::Bool(is_true) => is_true.into(),
        Json::Number(digits) => match digits.parse::<i64>() {
            Ok(integer) => integer.into(),
            Err(_) => digits.parse().unwrap_or(f64::NAN).into(),
        },
        Json::Text(text) => text.into(),
        Json::Array(members) => Any::Array(members.into_iter().map(to_any).collect()),
        Json::Object(members) => {
            Any::Map(Arc::new(members.into_iter().map(|(key, value)| (key, to_any(value))).collect()))
        }
    }
}
