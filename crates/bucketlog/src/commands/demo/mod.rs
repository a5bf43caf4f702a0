//! `demo`: each step performs and checks one promise on a temporary cluster.

mod node_files;

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context as _, Result, bail, ensure};
use bucketlog::cluster::{Cluster, ClusterOptions, Launcher, Role};
use bucketlog::files::read_bounded;
use bucketlog_client::{Bucket, Client, ClientConfig, ErrorKind, MemoryStore, generate_write_id};
use bucketlog_proof::file::{ContinuityFile, EvidenceFile, ProofFile, verify_file};
use bucketlog_proof::{Primaries, ProviderId};
use bucketlog_vault::{BlobCipher, Keys, RecoveryPhrase};
use serde::Serialize;

use self::node_files::{check_secrets_absent, damage_blob};
use super::SignalGuard;
use crate::context::Context;
use crate::output::{print_diagnostic, print_line};

const NOTE: &str = "Dentist on Tuesday at 9:30. The spare key is with Amara.";
const FILE_BYTES: usize = 256 << 10;
const FILE_SEQUENCE: u64 = 1;
/// Long enough for a ledger election on a loaded machine.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(60);
/// The wait for a write that cannot be saved.
const NO_QUORUM_TIMEOUT: Duration = Duration::from_secs(2);
const ANCHOR_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A primary may copy an entry from its peers without declaring a loss until the entry is 10 to 12 s old.
const FREE_REPAIR_PERIOD: Duration = Duration::from_secs(13);
const CHALLENGE_RETRY_INTERVAL: Duration = Duration::from_secs(2);

/// Nodes are killed and their directory is deleted on success, on failure and on a signal.
pub async fn run_demo(context: &Context) -> Result<()> {
    let mut signals = SignalGuard::install()?;
    let directory = tempfile::Builder::new().prefix("bucketlog-demo-").tempdir()?;
    // A peer audit or a scrub could find and repair the damaged blob before the demo's challenge does.
    let provider_settings = toml::toml! { audit_samples_per_second = 0 scrub_interval = "0s" };
    let options = ClusterOptions { provider_settings, ..ClusterOptions::default() };
    let mut cluster = Cluster::open_or_create(directory.path(), &options)?;
    cluster.set_launcher(Launcher { dies_with_parent: true, ..Launcher::default() });
    let mut demo = Demo { is_json: context.json, cluster: &cluster, step_count: 0, plaintexts: Vec::new() };
    let result = signals.run_until_signal(demo.run_steps()).await;
    cluster.kill_all().await?;
    directory.close()?;
    let result = result?;
    let text = "\nNo process is left running, and the temporary directory is deleted.\n\
                Keep a cluster with `bucketlog cluster up`, then run `bucketlog init` and `bucketlog put PATH`.";
    context.print_result(serde_json::to_value(result)?, text)
}

#[derive(Serialize)]
struct DemoResult {
    saved_count: usize,
    proof: ProofFile,
    continuity: ContinuityFile,
    evidence: EvidenceFile,
}

struct Demo<'a> {
    is_json: bool,
    cluster: &'a Cluster,
    step_count: usize,
    /// The sequence number and plaintext of each saved write.
    plaintexts: Vec<(u64, Vec<u8>)>,
}

/// A client with the keys of one recovery phrase and no other state.
struct Device {
    bucket: Bucket,
    cipher: BlobCipher,
}

impl Demo<'_> {
    async fn run_steps(&mut self) -> Result<DemoResult> {
        self.print_step("Start 5 ledger nodes and 6 providers, each in its own process")?;
        let start = Instant::now();
        self.cluster.start_all().await?;
        self.print_detail(format!("Ready after {:.1?}.", start.elapsed()))?;

        self.print_step("Create keys and a bucket")?;
        let phrase = RecoveryPhrase::generate();
        let device = self.open_device(&phrase, REQUEST_TIMEOUT).await?;
        let primaries = device.bucket.record().primaries.0.map(|id| self.get_name(&id));
        self.print_detail(format!("Bucket {:.12} is held by {}.", device.bucket.id(), primaries.join(", ")))?;

        self.print_step("Encrypt and save a note, and the first 256 KiB of this program")?;
        self.save_plaintext(&device, NOTE.into()).await?;
        let file = read_bounded(std::fs::File::open(std::env::current_exe()?)?, FILE_BYTES - 1)?;
        let leader = self.save_plaintext(&device, file).await?.unwrap_or(primaries[0].clone());
        let proof = wait_for_anchored_proof(&device.bucket).await?;

        self.print_step(&format!("Kill the leader, {leader}, and 2 ledger nodes, and save another write"))?;
        for name in [&leader, "ledger-0", "ledger-1"] {
            self.cluster.kill_node(name).await?;
        }
        self.save_plaintext(&device, b"Written while three processes were dead.".into()).await?;

        let second = primaries.iter().find(|name| **name != leader).context("the primaries are not distinct")?;
        self.print_step(&format!("Kill a second primary, {second}: one primary alone cannot save a write"))?;
        self.cluster.kill_node(second).await?;
        self.check_write_is_not_saved(&device, &phrase).await?;

        self.print_step("Kill every process, restart them, and recover on a new device from the phrase alone")?;
        self.cluster.kill_all().await?;
        drop(device);
        self.cluster.start_all().await?;
        let device = self.open_device(&phrase, REQUEST_TIMEOUT).await?;
        self.read_saved_writes(&device).await?;

        self.print_step("Migrate the bucket to the three other providers, and save another write")?;
        let continuity = self.migrate_bucket(&device.bucket).await?;
        self.save_plaintext(&device, b"Written after the migration.".into()).await?;

        let provider = device.bucket.record().primaries.0[0];
        let name = self.get_name(&provider);
        self.print_step(&format!("Destroy a blob on the disk of {name}, and challenge that provider on the ledger"))?;
        let evidence = self.challenge_damaged_provider(&device.bucket, provider).await?;
        self.read_saved_writes(&device).await?;

        self.print_step("Stop every process, and verify three files offline with the genesis file alone")?;
        self.cluster.kill_all().await?;
        self.verify_offline("The note's proof", &proof.to_json())?;
        self.check_altered_proof_is_rejected(&proof)?;
        self.verify_offline("The migration's continuity proof", &continuity.to_json())?;
        self.verify_offline(&format!("The evidence against {name}"), &evidence.to_json())?;

        self.print_step("Search all nodes' files and logs for the note and the recovery phrase")?;
        let file_count = check_secrets_absent(self.cluster.directory(), &[NOTE, &phrase.expose_words()])?;
        self.print_detail(format!("Neither is in any of the {file_count} files."))?;
        Ok(DemoResult { saved_count: self.plaintexts.len(), proof, continuity, evidence })
    }

    /// Creates the phrase's bucket unless it exists.
    async fn open_device(&self, phrase: &RecoveryPhrase, append_timeout: Duration) -> Result<Device> {
        let config = ClientConfig { append_timeout, read_timeout: REQUEST_TIMEOUT, ..ClientConfig::default() };
        let client = Client::new(self.cluster.genesis().clone(), config, Arc::new(MemoryStore::default()))?;
        let keys = Keys::derive(phrase);
        let access = keys.derive_owner_access();
        let bucket = client.create_bucket(keys.signing_key(), access.bucket_index, None).await?;
        Ok(Device { bucket, cipher: BlobCipher::new(&access) })
    }

    /// Returns the name of the provider that issued the receipt.
    async fn save_plaintext(&mut self, device: &Device, plaintext: Vec<u8>) -> Result<Option<String>> {
        let entry = device.bucket.sign_blob(generate_write_id(), device.cipher.encrypt_blob(&plaintext)?.into())?;
        let start = Instant::now();
        let mut pending = device.bucket.submit(entry).await?;
        let leader = pending.wait_for_receipt().await.map(|receipt| self.get_name(&receipt.proposal.proposer));
        if let Some(leader) = &leader {
            self.print_detail(format!("{leader} signed a receipt after {:.1?}.", start.elapsed()))?;
        }
        let saved = pending.await?;
        let signers = saved.checkpoint.signed().signatures.each_ref().map(|signature| self.get_name(&signature.signer));
        self.print_detail(format!(
            "Entry {} ({} bytes) is saved after {:.1?}: {} co-signed root {:.12}.",
            saved.sequence,
            plaintext.len(),
            start.elapsed(),
            signers.join(" and "),
            saved.checkpoint.checkpoint().root
        ))?;
        self.plaintexts.push((saved.sequence, plaintext));
        Ok(leader)
    }

    async fn check_write_is_not_saved(&self, device: &Device, phrase: &RecoveryPhrase) -> Result<()> {
        let short_timeout_device = self.open_device(phrase, NO_QUORUM_TIMEOUT).await?;
        match short_timeout_device.bucket.append(device.cipher.encrypt_blob(b"Written without a majority.")?).await {
            Err(error) if error.kind() == ErrorKind::Unavailable => {
                self.print_detail(format!("After {NO_QUORUM_TIMEOUT:?} the client reports it as not confirmed."))
            }
            Err(error) => Err(error.into()),
            Ok(saved) => bail!("entry {} was reported as saved without a majority", saved.sequence),
        }
    }

    async fn read_saved_writes(&self, device: &Device) -> Result<()> {
        for (sequence, expected) in &self.plaintexts {
            let actual = device.cipher.decrypt_blob(&device.bucket.read(*sequence).await?.blob)?;
            ensure!(actual == *expected, "entry {sequence} differs from the plaintext that was saved");
        }
        let count = self.plaintexts.len();
        self.print_detail(format!("All {count} saved writes read back and verify. Entry 0 is {NOTE:?}"))
    }

    async fn migrate_bucket(&self, bucket: &Bucket) -> Result<ContinuityFile> {
        let (start, old_primaries) = (Instant::now(), bucket.record().primaries);
        let providers = self.cluster.get_nodes(Role::Provider).map(|node| node.id);
        let others: Vec<_> = providers.filter(|id| !old_primaries.0.contains(id)).collect();
        let primaries = Primaries(others[..].try_into().context("expected 3 providers that are not primaries")?);
        let migrated = bucket.migrate(primaries, |_| ()).await?;
        let (epoch, names) = (migrated.record.epoch, primaries.0.map(|id| self.get_name(&id)).join(", "));
        self.print_detail(format!("Epoch {epoch} is active on {names} after {:.1?}.", start.elapsed()))?;
        migrated.continuity.context("the migration returned no continuity proof")
    }

    async fn challenge_damaged_provider(&self, bucket: &Bucket, provider: ProviderId) -> Result<EvidenceFile> {
        let node = self.cluster.get_node(&provider.to_string())?;
        self.print_detail(format!("Waiting {FREE_REPAIR_PERIOD:?}, because a primary may fetch a new entry again."))?;
        tokio::time::sleep(FREE_REPAIR_PERIOD).await;
        let (start, blob) = (Instant::now(), bucket.read(FILE_SEQUENCE).await?.blob);
        while start.elapsed() < REQUEST_TIMEOUT {
            if damage_blob(&node.data_directory().join("journal"), &blob)? {
                self.print_detail(format!("Entry {FILE_SEQUENCE} is overwritten in the journal of {}.", node.name))?;
                if let Some(evidence) = bucket.challenge_provider(provider).await? {
                    self.print_detail(format!("The ledger issued a verdict after {:.1?}.", start.elapsed()))?;
                    return Ok(evidence);
                }
                self.print_detail("It passed, because its peers still supplied the entry. Repeating.".into())?;
            }
            tokio::time::sleep(CHALLENGE_RETRY_INTERVAL).await;
        }
        bail!("{} got no verdict within {REQUEST_TIMEOUT:?}", node.name)
    }

    fn verify_offline(&self, title: &str, json: &str) -> Result<()> {
        let summary = verify_file(json.as_bytes(), self.cluster.genesis())?.to_string();
        self.print_detail(format!("{title}:"))?;
        summary.lines().try_for_each(|line| self.print_detail(format!("  {line}")))
    }

    fn check_altered_proof_is_rejected(&self, proof: &ProofFile) -> Result<()> {
        let (genesis, mut altered) = (self.cluster.genesis(), proof.clone());
        altered.entry.blob_hash.0[0] ^= 1;
        ensure!(verify_file(altered.to_json().as_bytes(), genesis).is_err(), "an altered proof verified");
        self.print_detail("  With one bit changed, the proof is rejected.".into())
    }

    fn get_name(&self, id: &ProviderId) -> String {
        self.cluster.nodes().iter().find(|node| node.id == *id).map_or_else(|| id.to_string(), |node| node.name.clone())
    }

    fn print_step(&mut self, title: &str) -> Result<()> {
        self.step_count += 1;
        self.print_progress(&format!("{}. {title}", self.step_count))
    }

    fn print_detail(&self, text: String) -> Result<()> {
        self.print_progress(&format!("   {text}"))
    }

    fn print_progress(&self, line: &str) -> Result<()> {
        if !self.is_json {
            return print_line(line);
        }
        print_diagnostic(line);
        Ok(())
    }
}

/// Returns the proof of entry 0 once a provider has posted its checkpoint's anchor, which takes about a second.
async fn wait_for_anchored_proof(bucket: &Bucket) -> Result<ProofFile> {
    let start = Instant::now();
    loop {
        let proof = bucket.prove(0).await?;
        if proof.anchor.is_some() {
            return Ok(proof);
        }
        ensure!(start.elapsed() < REQUEST_TIMEOUT, "no provider anchored the checkpoint within {REQUEST_TIMEOUT:?}");
        tokio::time::sleep(ANCHOR_POLL_INTERVAL).await;
    }
}
