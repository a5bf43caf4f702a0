//! The global options, and the network, profile and bucket that they select.

use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Context as _, Result, ensure};
use bucketlog::cluster::NETWORK_FILE_NAME;
use bucketlog::files::load_genesis;
use bucketlog_client::{Bucket, Client, ClientConfig, DiskStore, MemoryStore, StateStore};
use bucketlog_proof::{BucketId, Genesis, NetworkId};
use bucketlog_rpc::ledger::{LedgerDirectory, MembershipFile};
use bucketlog_vault::{BucketAccess, Keys, Profile, RecoveryPhrase};
use clap::Args;
use etcetera::BaseStrategy;
use serde_json::Value;

use crate::arguments::parse_duration;
use crate::output;

/// How long a pinned profile waits for the ledger before it keeps its pin.
const PIN_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Args)]
pub struct Context {
    /// Print the result as one JSON object
    #[arg(long, global = true)]
    pub json: bool,
    /// The genesis file [default: that of the default local cluster]
    #[arg(long, global = true, env = "BUCKETLOG_NETWORK", value_name = "FILE")]
    pub network: Option<PathBuf>,
    /// The client's keys and state [default: ~/.local/share/bucketlog/profile]
    #[arg(long, global = true, env = "BUCKETLOG_PROFILE", value_name = "DIR")]
    pub profile: Option<PathBuf>,
    /// How long a request may take before the command exits 4 [default: 15s for an append, otherwise 10s]
    #[arg(long, global = true, env = "BUCKETLOG_TIMEOUT", value_name = "DURATION", value_parser = parse_duration)]
    pub timeout: Option<Duration>,
    /// Read from this export archive, with no network; a profile without keys reads its recovery phrase from stdin
    #[arg(long, global = true, value_name = "FILE")]
    pub archive: Option<PathBuf>,
    /// Act as the owner, with the recovery phrase from stdin instead of this device's key
    #[arg(long, global = true)]
    pub use_phrase: bool,
    /// The result of [`Self::read_phrase`].
    #[arg(skip)]
    typed_phrase: OnceLock<RecoveryPhrase>,
    /// The bucket of [`Self::open_session`].
    #[arg(skip)]
    pub opened_bucket: OnceLock<BucketId>,
    /// Set if a failed command may have written a part of its data to stdout, and so must not be repeated.
    #[arg(skip)]
    pub streams_to_stdout: OnceLock<()>,
}

/// A profile's open bucket.
pub struct Session {
    pub network: NetworkId,
    pub profile: Profile,
    pub keys: Keys,
    pub access: BucketAccess,
    pub bucket: Bucket,
}

impl Context {
    /// Prints `json` or `text`, according to `--json`.
    pub fn print_result(&self, json: Value, text: &str) -> Result<()> {
        if self.json { output::print_json(&json.to_string()) } else { output::print_line(text) }
    }

    pub fn load_genesis(&self) -> Result<Genesis> {
        let result = load_genesis(&self.find_network_file()?);
        if self.network.is_some() { result.context("cannot load --network") } else { result }
    }

    pub fn find_network_file(&self) -> Result<PathBuf> {
        if let Some(path) = &self.network {
            return Ok(path.clone());
        }
        let path = get_default_cluster_directory()?.join(NETWORK_FILE_NAME);
        ensure!(
            path.exists(),
            "no network is selected: pass a genesis file with --network FILE or BUCKETLOG_NETWORK, or start the \
             default local cluster with `bucketlog cluster up`"
        );
        Ok(path)
    }

    pub fn get_profile(&self) -> Result<Profile> {
        let get_default = || get_user_directory().map(|directory| directory.join("profile"));
        self.profile.clone().map_or_else(get_default, Ok).map(Profile::new)
    }

    /// Returns the keys with which the command acts on `network`.
    pub fn load_keys(&self, network: &NetworkId) -> Result<Option<Keys>> {
        let stored = self.get_profile()?.load_keys(network)?;
        if !self.use_phrase {
            return Ok(stored);
        }
        let keys = Keys::derive(self.read_phrase()?);
        let is_same_owner = stored.is_none_or(|stored| stored.owner_key() == keys.owner_key());
        ensure!(is_same_owner, "the recovery phrase on stdin is valid, but is not that of this profile");
        Ok(Some(keys))
    }

    /// Like [`Self::load_keys`], but creates a key if the profile has none. It needs no network.
    pub fn load_or_create_keys(&self) -> Result<Keys> {
        let profile = self.get_profile()?;
        let network = match self.load_genesis() {
            Ok(genesis) => Some(genesis.network_id()),
            Err(_) => profile.list_devices()?.first().map(|credential| credential.secrets.network),
        };
        match network.map(|network| self.load_keys(&network)).transpose()?.flatten() {
            Some(keys) => Ok(keys),
            None => Ok(Keys::derive(&profile.load_or_create_phrase()?)),
        }
    }

    /// Reads the recovery phrase from stdin, once.
    pub fn read_phrase(&self) -> Result<&RecoveryPhrase> {
        match self.typed_phrase.get() {
            Some(phrase) => Ok(phrase),
            None => crate::phrase::read_phrase().map(|phrase| self.typed_phrase.get_or_init(|| phrase)),
        }
    }

    /// Creates a client that persists nothing but the ledger's nodes.
    pub fn create_transient_client(&self) -> Result<Client> {
        self.create_client(self.load_genesis()?, Arc::new(MemoryStore::default()))
    }

    /// Opens the bucket that the profile has on the network.
    pub async fn open_session(&self) -> Result<Session> {
        ensure!(self.archive.is_none(), "this command needs the network and cannot use --archive");
        let (genesis, profile) = (self.load_genesis()?, self.get_profile()?);
        let network = genesis.network_id();
        let (keys, access) = self.load_keys(&network)?.zip(profile.load_access(&network)?).with_context(|| {
            format!(
                "profile {} has no bucket on network {network:.12}; run `bucketlog init` or `bucketlog init \
                 --recover`, or check --profile and --network",
                profile.directory().display()
            )
        })?;
        let bucket = self.open_bucket(genesis, &profile, &keys, &access).await?;
        if self.opened_bucket.set(bucket.id()).is_ok() && profile.is_pinned(&network) {
            refresh_pin(&profile, &network, &bucket).await?;
        }
        Ok(Session { network, profile, keys, access, bucket })
    }

    /// Opens a bucket with the profile's state store, which from then on holds the bucket's ledger record.
    pub async fn open_bucket(
        &self,
        genesis: Genesis,
        profile: &Profile,
        keys: &Keys,
        access: &BucketAccess,
    ) -> Result<Bucket> {
        let store = DiskStore::open(profile.create_state_directory(&genesis.network_id())?)?;
        Ok(self.create_client(genesis, Arc::new(store))?.open_bucket(access.bucket(), keys.signing_key()).await?)
    }

    pub fn create_client(&self, genesis: Genesis, store: Arc<dyn StateStore>) -> Result<Client> {
        // Commands without the profile's state store share the file of the ledger's nodes too.
        let directory = self.get_profile().ok().map(|profile| profile.directory().to_owned());
        self.create_client_in(directory.as_deref(), genesis, store)
    }

    /// The client keeps the ledger's latest nodes in `directory`, if that exists.
    pub fn create_client_in(
        &self,
        directory: Option<&Path>,
        genesis: Genesis,
        store: Arc<dyn StateStore>,
    ) -> Result<Client> {
        let file = directory.map(|directory| directory.join(format!("ledger-{:.16}", genesis.network_id())));
        let ledger_directory =
            file.map(|path| LedgerDirectory::new(&genesis).with_store(Arc::new(MembershipFile(path))).into());
        let mut config = ClientConfig { ledger_directory, ..ClientConfig::default() };
        if let Some(timeout) = self.timeout {
            (config.append_timeout, config.read_timeout, config.migration_timeout) = (timeout, timeout, timeout);
        }
        Ok(Client::new(genesis, config, store)?)
    }
}

/// Removes the profile's pin unless `bucket` has been replaced ever since the user selected it.
async fn refresh_pin(profile: &Profile, network: &NetworkId, bucket: &Bucket) -> Result<()> {
    let answer = tokio::time::timeout(PIN_TIMEOUT, bucket.client().get_replacement_state(bucket.id())).await;
    let is_outdated = |generation| matches!(answer, Ok(Ok((state, _))) if state.generation != generation);
    if profile.load_pin(network).is_none_or(is_outdated) {
        return Ok(profile.save_pin(network, None)?);
    }
    output::print_diagnostic(
        "warning: this profile uses a replaced bucket; `bucketlog switch` selects the current one",
    );
    Ok(())
}

pub fn get_default_cluster_directory() -> Result<PathBuf> {
    Ok(get_user_directory()?.join("cluster"))
}

fn get_user_directory() -> Result<PathBuf> {
    let strategy = etcetera::choose_base_strategy().context("cannot find the home directory; set HOME")?;
    Ok(strategy.data_dir().join("bucketlog"))
}
