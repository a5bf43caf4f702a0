//! Device keys, pairing and the recovery key.

use bucketlog_api::{self as api, Device};

use crate::error::Result;
use crate::network::Network;
use crate::runtime::{export_calls, run_call};
use crate::session::Session;

/// An open pairing code.
#[derive(uniffi::Object)]
pub struct Pairing(api::Pairing);

impl From<api::Pairing> for Pairing {
    fn from(pairing: api::Pairing) -> Self {
        Self(pairing)
    }
}

/// Encrypts `phrase` under `password`, so that a company can store it.
#[uniffi::export]
pub async fn create_recovery_key(phrase: String, password: String) -> Result<String> {
    Ok(run_call(async move { api::create_recovery_key(&phrase, &password).await }).await?)
}

/// Returns the phrase in a result of `create_recovery_key`.
#[uniffi::export]
pub async fn decrypt_recovery_key(recovery_key: String, password: String) -> Result<String> {
    Ok(run_call(async move { api::decrypt_recovery_key(&recovery_key, &password).await }).await?)
}

export_calls!(Network {
    /// Enrolls this device, and returns its device key for `sign_in`. The application keeps that instead of the phrase.
    fn enroll_device(phrase: String, name: String) -> String = (&phrase, &name);
    /// Like `enroll_device`, with the `code` that another device shows.
    fn pair_device(code: String, name: String) -> String = (&code, &name);
});

export_calls!(Session {
    /// Lists the user's devices in the order of their enrollment.
    fn list_devices() -> Vec<Device> = ();
    /// Opens a code for `pair_device`, which is valid for one attempt within 10 minutes.
    fn start_pairing() -> Pairing = ();
    /// Revokes a device, and with `with_enrolled` what it has enrolled. Returns the names of the revoked devices.
    #[uniffi::method(default(with_enrolled = false))]
    fn revoke_device(name: String, with_enrolled: bool) -> Vec<String> = (&name, with_enrolled);
});

#[uniffi::export]
impl Pairing {
    /// Returns the code to show to the user.
    pub fn get_code(&self) -> String {
        self.0.get_code()
    }
}

export_calls!(Pairing {
    /// Waits for the device that enters the code, enrolls it, and returns its name. It can be called once.
    fn wait_for_device() -> String = ();
});
