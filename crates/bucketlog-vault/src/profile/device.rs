//! The device key that a profile has on each network, in place of the recovery phrase.

use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use bucketlog_proof::random::generate_bytes;
use bucketlog_proof::{NetworkId, PublicKey};

use super::{Profile, ProfileError, load_value, save_value};
use crate::atomic_file::{PRIVATE_MODE, create_private_directory, replace_file, sync_directory};
use crate::device::Seed;
use crate::{DeviceCredential, Keys, RecoveryPhrase};

impl Profile {
    /// Returns the keys of the profile's device on `network`, or else those of its stored phrase.
    ///
    /// A phrase of another user than the profile's devices counts only on a network on which it already has a bucket.
    pub fn load_keys(&self, network: &NetworkId) -> Result<Option<Keys>, ProfileError> {
        match self.load_device(network)? {
            Some(credential) => Ok(Some(credential.to_keys())),
            None => match self.load_phrase()? {
                Some(phrase) if self.get_access_path(network).exists() || self.is_own_phrase(Some(&phrase))? => {
                    Ok(Some(Keys::derive(&phrase)))
                }
                _ => Ok(None),
            },
        }
    }

    /// Returns true if the profile has no device, or one of the owner of `phrase`.
    pub(super) fn is_own_phrase(&self, phrase: Option<&RecoveryPhrase>) -> Result<bool, ProfileError> {
        let (devices, owner) = (self.list_devices()?, phrase.map(|phrase| Keys::derive(phrase).owner_key()));
        Ok(devices.is_empty() || devices.iter().any(|device| Some(device.secrets.owner_key()) == owner))
    }

    pub fn load_device(&self, network: &NetworkId) -> Result<Option<DeviceCredential>, ProfileError> {
        load_value(&self.get_device_path(network), |text| text.parse().map_err(|error| format!("{error}")))
    }

    /// Lists the profile's devices on all networks.
    pub fn list_devices(&self) -> Result<Vec<DeviceCredential>, ProfileError> {
        self.list_networks()?.iter().filter_map(|network| self.load_device(network).transpose()).collect()
    }

    /// Fails if the profile's key on `network` is that of another user than `owner`, or if it has joined another's bucket.
    pub fn check_owner(&self, network: &NetworkId, owner: &PublicKey) -> Result<(), ProfileError> {
        let owners = [
            self.load_keys(network)?.map(|keys| keys.owner_key()),
            self.load_access(network)?.map(|access| access.owner),
        ];
        let is_same_owner = owners.iter().flatten().all(|stored| stored == owner);
        is_same_owner.then_some(()).ok_or_else(|| ProfileError::Conflict { path: self.directory.clone() })
    }

    /// Stores `credential` durably, with the keys of the one that it replaces, which must be of the same owner.
    pub fn save_device(&self, mut credential: DeviceCredential) -> Result<(), ProfileError> {
        let network = credential.secrets.network;
        let (_lock, path) = (self.lock_access_files()?, self.get_device_path(&network));
        match self.load_device(&network)? {
            Some(stored) if stored.secrets.owner_key() != credential.secrets.owner_key() => {
                return Err(ProfileError::Conflict { path: self.directory.clone() });
            }
            stored => stored.into_iter().for_each(|stored| credential.secrets.add_keys(stored.secrets)),
        }
        create_private_directory(&self.get_network_directory(&network))
            .and_then(|()| replace_file(&path, (credential.expose_text() + "\n").as_bytes(), PRIVATE_MODE))
            .map_err(|source| ProfileError::Io { path, source })?;
        self.remove_next_seed(&network)
    }

    /// Returns the secret of the key to enroll. It is durable first, so that an interrupted enrollment adds no second device.
    pub fn load_or_create_next_seed(&self, network: &NetworkId) -> Result<Seed, ProfileError> {
        let (_lock, path) = (self.lock_access_files()?, self.get_next_seed_path(network));
        let parse_seed = |text: &str| hex::FromHex::from_hex(text.trim()).map_err(|error| format!("{error}"));
        let seed: Seed = load_value(&path, parse_seed)?.unwrap_or_else(generate_bytes);
        save_value(&path, &seed, hex::encode(seed), parse_seed).map(|()| seed)
    }

    pub fn remove_next_seed(&self, network: &NetworkId) -> Result<(), ProfileError> {
        remove_key_file(&self.get_next_seed_path(network))
    }

    /// Removes the stored phrase if it is `phrase`. It stays if a bucket has no other key, whose network is then returned.
    pub fn remove_phrase(&self, phrase: &RecoveryPhrase) -> Result<Option<NetworkId>, ProfileError> {
        if self.load_phrase()?.as_ref() != Some(phrase) {
            return Ok(None);
        }
        let needs_phrase =
            |network: &_| self.get_access_path(network).exists() && !self.get_device_path(network).exists();
        match self.list_networks()?.into_iter().find(needs_phrase) {
            None => remove_key_file(&self.get_phrase_path()).map(|()| None),
            network => Ok(network),
        }
    }

    fn list_networks(&self) -> Result<Vec<NetworkId>, ProfileError> {
        let path = self.directory.join("networks");
        match path.read_dir() {
            Ok(entries) => Ok(entries.flatten().filter_map(|entry| entry.file_name().to_str()?.parse().ok()).collect()),
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
            Err(source) => Err(ProfileError::Io { path, source }),
        }
    }

    pub fn get_device_path(&self, network: &NetworkId) -> PathBuf {
        self.get_network_directory(network).join("device-key")
    }

    fn get_next_seed_path(&self, network: &NetworkId) -> PathBuf {
        self.get_network_directory(network).join("next-device-key")
    }
}

fn remove_key_file(path: &Path) -> Result<(), ProfileError> {
    match fs::remove_file(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        result => {
            result.and_then(|()| sync_directory(path.parent().expect("the path is inside the profile directory")))
        }
    }
    .map_err(|source| ProfileError::Io { path: path.into(), source })
}
