//! Converts arguments, results, errors and cancellation.

use std::pin::pin;
use std::rc::Rc;

use bucketlog_api::{Error, ErrorKind};
use futures::future::{Either, select};
use js_sys::Promise;
use serde::Serialize;
use serde::de::DeserializeOwned;
use wasm_bindgen::prelude::*;
use wasm_bindgen_futures::{JsFuture, future_to_promise};

use crate::support::{AbortListener, BucketlogError, Signal, Text, to_stream};

pub type Result<T> = std::result::Result<T, Exception>;

/// A `BucketlogError`, or what the application's own signal or stream has thrown.
pub struct Exception(JsValue);

/// The values of a `ReadableStream`. `undefined` ends it.
#[wasm_bindgen(skip_typescript)]
pub struct ValueSource(Box<dyn Fn() -> Promise>);

impl From<Error> for Exception {
    fn from(error: Error) -> Self {
        to_value(&error).map_or_else(|exception| exception, |info| Self(BucketlogError::new(info).into()))
    }
}

impl From<JsValue> for Exception {
    fn from(value: JsValue) -> Self {
        Self(value)
    }
}

impl From<Exception> for JsValue {
    fn from(exception: Exception) -> Self {
        exception.0
    }
}

#[wasm_bindgen]
impl ValueSource {
    #[wasm_bindgen(js_name = readValue)]
    pub fn read_value(&self) -> Promise {
        self.0()
    }
}

/// Returns a `ReadableStream` of the results of `read_value`. Cancelling it drops `source`.
pub fn create_stream<S: 'static, F>(source: S, read_value: impl Fn(Rc<S>) -> F + 'static) -> JsValue
where
    F: Future<Output = Result<JsValue>> + 'static,
{
    let source = Rc::new(source);
    to_stream(ValueSource(Box::new(move || {
        let value = read_value(source.clone());
        future_to_promise(async { Ok(value.await?) })
    })))
}

/// Fails if a time or a length, which another device may have written, is beyond JavaScript's safe integers.
pub fn to_value(value: &impl Serialize) -> Result<JsValue> {
    serde_wasm_bindgen::to_value(value).map_err(|error| Exception(error.into()))
}

pub fn parse_argument<T: DeserializeOwned>(name: &str, value: impl Into<JsValue>) -> Result<T> {
    serde_wasm_bindgen::from_value(value.into()).map_err(|error| {
        let cause = String::from(JsValue::from(error).unchecked_into::<js_sys::Error>().message());
        reject_argument(name, &cause)
    })
}

pub fn reject_argument(name: &str, cause: &str) -> Exception {
    Error { kind: ErrorKind::InvalidInput, message: format!("{name} is invalid: {cause}") }.into()
}

pub fn parse_text(name: &str, value: Text) -> Result<String> {
    parse_argument(name, value)
}

/// Drops `call` when `signal` aborts, and then throws the signal's reason.
pub async fn run_until_aborted<T, E: Into<Exception>>(
    signal: Option<Signal>,
    call: impl Future<Output = std::result::Result<T, E>>,
) -> Result<T> {
    let Some(signal) = signal else { return call.await.map_err(Into::into) };
    let listener = AbortListener::new(&signal)?;
    let result = match select(pin!(call), JsFuture::from(listener.get_reason())).await {
        Either::Left((result, _)) => result.map_err(Into::into),
        Either::Right((Ok(reason) | Err(reason), _)) => Err(reason.into()),
    };
    listener.remove();
    result
}
