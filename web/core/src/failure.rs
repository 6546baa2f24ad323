//! An error as the worker catches it, with its code.

use std::any::Any;

use tessellate_device::membership::{self, DeviceStanding};
use tessellate_device::{Code, Error, StoreError};
use wasm_bindgen::JsValue;

pub struct Failure(pub Code, pub String);

impl<E: std::error::Error + 'static> From<E> for Failure {
    fn from(error: E) -> Failure {
        let (code, message) = (code_of(&error), error.to_string());
        // An argument's error is JavaScript's own, whose text begins with its class.
        Failure(code, message.strip_prefix("Error: ").map_or(message.clone(), String::from))
    }
}

impl From<Failure> for JsValue {
    fn from(Failure(code, message): Failure) -> JsValue {
        let error = js_sys::Error::new(&message);
        error.set_name("TessellateError");
        _ = js_sys::Reflect::set(&error, &"code".into(), &code.to_string().into());
        error.into()
    }
}

/// Any other error comes from parsing an argument.
fn code_of(error: &dyn Any) -> Code {
    (error.downcast_ref().map(Error::code))
        .or(error.downcast_ref().map(membership::Error::code))
        .or(error.downcast_ref().copied().map(membership::VaultError::code))
        .or(error.downcast_ref().copied().and_then(DeviceStanding::code))
        .unwrap_or(if error.is::<StoreError>() { Code::StoreFailed } else { Code::Invalid })
}
