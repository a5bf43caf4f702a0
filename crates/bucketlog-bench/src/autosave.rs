//! Measures a notes app on a shaped link: an autosave, and a new device's first one after a long history.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Instant;

use anyhow::{Result, ensure};
use bucketlog_client::{Client, ClientConfig, DiskStore};
use bucketlog_proof::Genesis;
use bucketlog_proof::random::generate_bytes;
use bucketlog_vault::files::{GarbageOptions, Vault, VaultOptions, VaultPath};
use bucketlog_vault::{Keys, RecoveryPhrase};
use clap::Args;
use futures::future::try_join_all;
use serde::Serialize;

use crate::cluster::{DEFAULT_WINDOW, TestCluster, run_on_three_providers};
use crate::devices::link::{DeviceConnector, LinkShape, Traffic};
use crate::options::CommonOptions;
use crate::progress::report_progress;
use crate::run::create_client;

const NOTE_COUNT: usize = 200;
const NOTE_BYTES: usize = 4096;
const AUTOSAVE_COUNT: usize = 120;
const NEW_DEVICE_COUNT: usize = 9;
/// The versions between two new devices, so that they start at different distances from a snapshot.
const VERSIONS_PER_NEW_DEVICE: usize = 6;
/// The notes whose history is written at once. It divides [`NOTE_COUNT`], so that each note has one writer.
const PRELOAD_CONCURRENCY: usize = 25;

#[derive(Args, Debug)]
pub struct AutosaveOptions {
    /// The versions of 200 notes of 4 KiB that are saved first
    #[arg(long, value_name = "N", default_value_t = 100_000)]
    versions: usize,
    /// The measured devices' link
    #[arg(long, value_name = "RATE,ROUND_TRIP[,QUEUE]", default_value = "100Mbit,100ms")]
    link: LinkShape,
    #[command(flatten)]
    pub common: CommonOptions,
}

/// A pair of times is the median and the maximum.
#[derive(Debug, Default, Serialize)]
pub struct AutosaveReport {
    preload_ms: f64,
    /// From the edit until it is saved, through the durable queue.
    autosave_ms: [f64; 2],
    /// These two include snapshots.
    entries_per_autosave: f64,
    sent_bytes_per_autosave: u64,
    /// From a new client without state until its edit of an existing note is saved, with and without reading that first.
    new_device_edit_ms: [f64; 2],
    new_device_write_ms: [f64; 2],
    new_device_max_received_bytes: u64,
    /// An edit from a new client with stored state.
    restarted_device_edit_ms: [f64; 2],
    /// A new device lists all versions.
    history_ms: f64,
    /// The same device then deletes one note with its versions.
    deletion_ms: f64,
    deletion_sent_bytes: u64,
    /// The device without a shaped link discards all old versions.
    collection_ms: f64,
    live_bytes_after_collection: u64,
}

/// The devices of one user.
struct Devices {
    genesis: Genesis,
    keys: Keys,
    directory: PathBuf,
    traffic: Arc<Traffic>,
}

/// Runs on a new cluster of three providers.
pub async fn measure_autosave(options: &AutosaveOptions, available_cpus: &[usize]) -> Result<AutosaveReport> {
    let measure = async |cluster: &TestCluster| run_phases(options, cluster).await;
    run_on_three_providers(DEFAULT_WINDOW, &options.common, available_cpus, measure).await
}

async fn run_phases(options: &AutosaveOptions, cluster: &TestCluster) -> Result<AutosaveReport> {
    let devices = Devices {
        genesis: cluster.cluster.genesis().clone(),
        keys: Keys::derive(&RecoveryPhrase::generate()),
        directory: cluster.cluster.directory().join("devices"),
        traffic: Arc::default(),
    };
    let client = create_client(devices.genesis.clone(), &options.common)?;
    let bucket = client.create_bucket(devices.keys.signing_key(), 0, None).await?;
    let (link, traffic, mut report) = (Some(options.link), &devices.traffic, AutosaveReport::default());
    report_progress!("saving {} versions", options.versions);
    // It has no state directory, so only the providers write to disk.
    let access = devices.keys.derive_owner_access();
    let loader = Vault::open(bucket.clone(), &devices.keys, &access, VaultOptions::default()).await?;
    let list_indexes = |first: usize| (first..options.versions).step_by(PRELOAD_CONCURRENCY);
    let writers = (0..PRELOAD_CONCURRENCY).map(|first| write_notes(&loader, list_indexes(first)));
    report.preload_ms = time_ms(try_join_all(writers)).await?.0;

    report_progress!("measuring");
    let (editor, mut times) = (devices.open_vault(1, link).await?, Vec::new());
    let start_size = editor.refresh().await?;
    edit_note(&editor, 0).await?;
    traffic.sent_bytes.store(0, Ordering::Relaxed);
    for _ in 0..AUTOSAVE_COUNT {
        times.push(time_ms(edit_note(&editor, 0)).await?.0);
    }
    editor.close().await;
    report.autosave_ms = summarize_times(times);
    report.entries_per_autosave = (loader.refresh().await? - start_size - 1) as f64 / AUTOSAVE_COUNT as f64;
    report.sent_bytes_per_autosave = traffic.sent_bytes.load(Ordering::Relaxed) / AUTOSAVE_COUNT as u64;

    let mut times: [Vec<f64>; 3] = Default::default();
    for device in (2..).step_by(2).take(NEW_DEVICE_COUNT) {
        write_notes(&loader, 1..=VERSIONS_PER_NEW_DEVICE).await?;
        let write = async { write_notes(&devices.open_vault(device, link).await?, 0..1).await };
        times[2].push(time_ms(write).await?.0);
        // Its contents precede the snapshot, so opening it takes a request.
        let old_note = NOTE_COUNT / 2 + device as usize;
        for times in &mut times[..2] {
            traffic.received_bytes.store(0, Ordering::Relaxed);
            let (elapsed_ms, contents) = time_ms(async {
                let vault = devices.open_vault(device + 1, link).await?;
                vault.refresh().await?;
                edit_note(&vault, old_note).await
            })
            .await?;
            times.push(elapsed_ms);
            report.new_device_max_received_bytes =
                traffic.received_bytes.load(Ordering::Relaxed).max(report.new_device_max_received_bytes);
            ensure!(
                loader.read_file(&get_note_path(old_note)?, None).await? == contents,
                "another device reads other contents"
            );
        }
    }
    [report.new_device_edit_ms, report.restarted_device_edit_ms, report.new_device_write_ms] =
        times.map(summarize_times);

    let (root, reader) = (VaultPath::default(), devices.open_vault(u16::MAX.into(), link).await?);
    let (history_ms, history) = time_ms(async { Ok(reader.list_history(&root).await?) }).await?;
    let version_count = options.versions + 1 + AUTOSAVE_COUNT + NEW_DEVICE_COUNT * (VERSIONS_PER_NEW_DEVICE + 3);
    ensure!(history.len() == version_count, "the history has {} versions, expected {version_count}", history.len());
    let discard_all = GarbageOptions { keep_count: Some(0), ..GarbageOptions::default() };
    report.history_ms = history_ms;
    traffic.sent_bytes.store(0, Ordering::Relaxed);
    report.deletion_ms = time_ms(async { Ok(reader.delete_tree(&get_note_path(1)?).await?) }).await?.0;
    report.deletion_sent_bytes = traffic.sent_bytes.load(Ordering::Relaxed);
    report.collection_ms = time_ms(async { Ok(loader.collect_garbage(&discard_all).await?) }).await?.0;
    report.live_bytes_after_collection = bucket.head().await?.checkpoint.live_byte_count;
    Ok(report)
}

impl Devices {
    /// Opens the vault with a new client, from whatever state `device` has stored.
    async fn open_vault(&self, device: u32, link: Option<LinkShape>) -> Result<Vault> {
        let directory = self.directory.join(device.to_string());
        let connector = Arc::new(DeviceConnector::new(device, link, self.traffic.clone()));
        let config = ClientConfig { connector, ..ClientConfig::default() };
        let client = Client::new(self.genesis.clone(), config, Arc::new(DiskStore::open(directory.join("state"))?))?;
        let bucket = client.open_owned_bucket(self.keys.signing_key(), 0).await?;
        let options = VaultOptions { state_directory: Some(directory.join("files")), ..VaultOptions::default() };
        Ok(Vault::open(bucket, &self.keys, &self.keys.derive_owner_access(), options).await?)
    }
}

fn get_note_path(index: usize) -> Result<VaultPath> {
    Ok(format!("note-{}.md", index % NOTE_COUNT).parse()?)
}

async fn write_notes(vault: &Vault, indexes: impl Iterator<Item = usize>) -> Result<()> {
    let items = vault.list_tree(&VaultPath::default(), None).await?;
    let mut bases =
        std::collections::HashMap::<_, _>::from_iter(items.into_iter().map(|item| (item.path.clone(), (&item).into())));
    for index in indexes {
        let path = get_note_path(index)?;
        let report =
            vault.write_file(&path, generate_bytes::<NOTE_BYTES>().to_vec(), bases.get(&path).copied()).await?;
        bases.insert(path, report.version);
    }
    Ok(())
}

/// Opens, replaces and saves a note, and returns its new contents.
async fn edit_note(vault: &Vault, index: usize) -> Result<Vec<u8>> {
    let contents = generate_bytes::<NOTE_BYTES>().to_vec();
    vault.open_document(&get_note_path(index)?).await?.queue_contents(contents.clone()).await?;
    vault.flush_queue().await?.into_iter().try_for_each(|edit| edit.result.map(drop))?;
    Ok(contents)
}

async fn time_ms<T>(operation: impl Future<Output = Result<T>>) -> Result<(f64, T)> {
    let start = Instant::now();
    operation.await.map(|output| (start.elapsed().as_micros() as f64 / 1000.0, output))
}

fn summarize_times(mut times: Vec<f64>) -> [f64; 2] {
    times.sort_by(f64::total_cmp);
    [times[times.len() / 2], times[times.len() - 1]]
}
