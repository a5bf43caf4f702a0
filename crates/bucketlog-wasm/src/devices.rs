use wasm_bindgen::prelude::*;

use crate::convert::{Result, parse_text, run_until_aborted, to_value};
use crate::network::Network;
use crate::session::Session;
use crate::support::{Signal, Text};

/// An open pairing code.
#[wasm_bindgen]
pub struct Pairing(bucketlog_api::Pairing);

#[wasm_bindgen]
impl Network {
    /// Enrolls this browser for the owner of `phrase`, and returns its device key for `signIn`. The application keeps that
    /// instead of the phrase. If another device has `name`, this one gets a number after it.
    #[wasm_bindgen(js_name = enrollDevice)]
    pub async fn enroll_device(&self, phrase: Text, name: Text) -> Result<String> {
        Ok(self.0.enroll_device(&parse_text("phrase", phrase)?, &parse_text("name", name)?).await?)
    }

    /// Like `enrollDevice`, with the `code` that another device has got from `startPairing`.
    #[wasm_bindgen(js_name = pairDevice)]
    pub async fn pair_device(&self, code: Text, name: Text) -> Result<String> {
        Ok(self.0.pair_device(&parse_text("code", code)?, &parse_text("name", name)?).await?)
    }

    /// Encrypts `phrase` under `password`, of at least 12 characters, so that a company can store it without reading it.
    /// It blocks the thread for about a second.
    #[wasm_bindgen(js_name = createRecoveryKey)]
    pub async fn create_recovery_key(&self, phrase: Text, password: Text) -> Result<String> {
        Ok(bucketlog_api::create_recovery_key(&parse_text("phrase", phrase)?, &parse_text("password", password)?)
            .await?)
    }

    /// Returns the phrase in a result of `createRecoveryKey`.
    #[wasm_bindgen(js_name = decryptRecoveryKey)]
    pub async fn decrypt_recovery_key(&self, key: Text, password: Text) -> Result<String> {
        Ok(bucketlog_api::decrypt_recovery_key(&parse_text("key", key)?, &parse_text("password", password)?).await?)
    }
}

#[wasm_bindgen]
impl Session {
    /// Lists the user's devices in the order of their enrollment.
    #[wasm_bindgen(js_name = listDevices, unchecked_return_type = "Device[]")]
    pub async fn list_devices(&self) -> Result<JsValue> {
        to_value(&self.0.list_devices().await?)
    }

    /// Opens a code for `pairDevice`, which is valid for one attempt within 10 minutes.
    #[wasm_bindgen(js_name = startPairing)]
    pub async fn start_pairing(&self) -> Result<Pairing> {
        Ok(Pairing(self.0.start_pairing().await?))
    }

    /// Revokes another device, by its name or key, and returns the names of the revoked devices. `withEnrolled` also
    /// revokes the devices that it has paired and the keys that they have granted. After an error, repeat the call.
    #[wasm_bindgen(js_name = revokeDevice)]
    pub async fn revoke_device(
        &self,
        name: Text,
        #[wasm_bindgen(js_name = withEnrolled)] with_enrolled: Option<bool>,
    ) -> Result<Vec<String>> {
        Ok(self.0.revoke_device(&parse_text("name", name)?, with_enrolled.unwrap_or_default()).await?)
    }
}

#[wasm_bindgen]
impl Pairing {
    /// Returns the code to show to the user.
    #[wasm_bindgen(js_name = getCode)]
    pub fn get_code(&self) -> String {
        self.0.get_code()
    }

    /// Waits for the device that enters the code, enrolls it, and returns its name. It can be called once.
    #[wasm_bindgen(js_name = waitForDevice)]
    pub async fn wait_for_device(&self, signal: Option<Signal>) -> Result<String> {
        run_until_aborted(signal, self.0.wait_for_device()).await
    }
}
