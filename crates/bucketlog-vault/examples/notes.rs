//! A notes app that works offline and syncs live between devices. Each line `TITLE: TEXT` saves a note, and `TITLE:`
//! removes it. A line `TITLE` opens the note, and the next line is its new text.
//!
//! ```sh
//! bucketlog cluster up
//! network=~/.local/share/bucketlog/cluster/network.json
//! cargo run --example notes -- $network laptop              # prints a recovery phrase
//! cargo run --example notes -- $network phone "PHRASE"      # in a second terminal
//! ```

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail};
use bucketlog_client::{Client, ClientConfig, DiskStore};
use bucketlog_proof::Genesis;
use bucketlog_vault::files::{Document, FileError, FlushedEdit, Vault, VaultOptions, VaultPath};
use bucketlog_vault::{BucketAccess, Keys, Profile};
use tokio::io::{AsyncBufReadExt, AsyncRead, BufReader};
use tokio::sync::Notify;
use tokio_util::task::AbortOnDropHandle;

const RETRY_INTERVAL: Duration = Duration::from_secs(1);
const KEYSTROKE_INTERVAL: Duration = Duration::from_millis(250);

/// Each note as the user last saw or typed it, which is the base of the next edit.
type Notes = BTreeMap<VaultPath, Document>;

/// How the user interface and the network task wake each other.
#[derive(Default)]
struct Signals {
    edit_queued: Notify,
    cache_updated: Notify,
}

struct Account {
    client: Client,
    keys: Keys,
    access: BucketAccess,
    options: VaultOptions,
}

impl Account {
    async fn open_vault(&self, bucket_index: u32) -> Result<Vault, FileError> {
        let access = BucketAccess { bucket_index, ..self.access.clone() };
        let bucket = self.client.open_bucket(access.bucket(), self.keys.signing_key()).await?;
        Vault::open(bucket, &self.keys, &access, self.options.clone()).await
    }

    /// A new bucket's notes need the network, so the app keeps using the replaced one until this returns.
    async fn open_successor(&self, mut bucket_index: u32) -> (u32, Vault) {
        println!("An import has replaced the bucket. Continuing in bucket {bucket_index}.");
        loop {
            let load_vault = async {
                let vault = self.open_vault(bucket_index).await?;
                vault.refresh().await.map(|_| vault)
            };
            match load_vault.await {
                Ok(vault) => {
                    print_error(vault.cache_documents(&VaultPath::default()).await);
                    return (bucket_index, vault);
                }
                Err(FileError::BucketReplaced { bucket_index: next_index }) => bucket_index = next_index,
                Err(error) => {
                    eprintln!("error: {error}");
                    tokio::time::sleep(RETRY_INTERVAL).await;
                }
            }
        }
    }
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    run_app(&Vec::from_iter(std::env::args().skip(1)), tokio::io::stdin()).await
}

pub async fn run_app(arguments: &[String], input: impl AsyncRead + Unpin) -> anyhow::Result<()> {
    let [network_file, profile_directory, phrase @ ..] = arguments else {
        bail!("usage: notes NETWORK_FILE PROFILE_DIRECTORY [PHRASE]");
    };
    let genesis = std::fs::read(network_file).context("cannot read NETWORK_FILE; `bucketlog cluster up` writes one")?;
    let genesis: Genesis = serde_json::from_slice(&genesis).context("NETWORK_FILE is not a genesis file")?;
    let (profile, network) = (Profile::new(profile_directory.into()), genesis.network_id());
    if !phrase.is_empty() {
        profile.save_phrase(&phrase.join(" ").parse()?)?;
    }
    let phrase = profile.load_or_create_phrase()?;
    println!("Recovery phrase: {}", phrase.expose_words());
    let (keys, state_directory) = (Keys::derive(&phrase), profile.create_state_directory(&network)?);
    let client = Client::new(genesis, ClientConfig::default(), Arc::new(DiskStore::open(&state_directory)?))?;
    // Only the first start needs the network.
    let mut access = match profile.load_access(&network)? {
        Some(access) => access,
        None => {
            let bucket_index = client.find_current_bucket_index(keys.signing_key()).await?.unwrap_or(0);
            client.create_bucket(keys.signing_key(), bucket_index, None).await?;
            BucketAccess { bucket_index, ..keys.derive_owner_access() }
        }
    };

    let options = VaultOptions { state_directory: Some(state_directory.with_file_name("notes")), ..Default::default() };
    let account = Arc::new(Account { client, keys, access: access.clone(), options });
    let (mut vault, mut notes) = (account.open_vault(access.bucket_index).await?, Notes::new());
    print_error(show_changes(&vault, &mut notes).await);
    let mut lines = BufReader::new(input).lines();
    loop {
        profile.save_access(&network, &access)?;
        let signals = Arc::new(Signals::default());
        let exchange = exchange_changes(account.clone(), vault.clone(), signals.clone());
        let mut network_task = pin!(AbortOnDropHandle::new(tokio::spawn(exchange)));
        let mut open_title = None;
        signals.cache_updated.notify_one();
        (access.bucket_index, vault) = loop {
            tokio::select! {
                // An open note keeps its base, so that another device's edit meanwhile becomes a conflict copy.
                () = signals.cache_updated.notified(), if open_title.is_none() => {
                    print_error(show_changes(&vault, &mut notes).await);
                }
                line = lines.next_line() => {
                    let Some(line) = line? else {
                        network_task.abort();
                        return save_edits(&vault).await.context("the queued edits will be saved at the next start");
                    };
                    let title = open_title.take().filter(|_| !line.trim().is_empty());
                    let line = title.map_or(line.clone(), |title| format!("{title}:{line}"));
                    if let Some((title, text)) = line.split_once(':') {
                        print_error(queue_text(&vault, &mut notes, title, text).await);
                        signals.edit_queued.notify_one();
                    } else if !line.trim().is_empty() {
                        println!("Type the text of {:?}, or nothing to cancel:", line.trim());
                        open_title = Some(line);
                    }
                }
                _ = keep_write_prepared(&vault), if open_title.is_some() => {}
                // The edit of an open note is queued first, and the successor takes over the queue.
                successor = &mut network_task, if open_title.is_none() => break successor?,
            }
        };
        // Lists all of the successor's notes. `notes` keeps its bases, even if that fails.
        print_error(show_changes(&vault, &mut Notes::new()).await);
    }
}

/// Saves the queued edits and receives those of other devices. Returns the bucket that replaces this one.
async fn exchange_changes(account: Arc<Account>, vault: Vault, signals: Arc<Signals>) -> (u32, Vault) {
    let mut result = update_cache(&vault).await;
    loop {
        result = result.and(save_edits(&vault).await);
        signals.cache_updated.notify_one();
        match result {
            Err(FileError::BucketReplaced { bucket_index }) => return account.open_successor(bucket_index).await,
            Err(error) => {
                eprintln!("error: {error}");
                tokio::time::sleep(RETRY_INTERVAL).await;
            }
            Ok(()) => tokio::select! {
                () = signals.edit_queued.notified() => continue,
                _ = vault.wait_for_change() => {}
            },
        }
        result = update_cache(&vault).await;
    }
}

/// Runs while the user types, so that the save takes one round trip and not two. A terminal reports no keystrokes, so
/// this uses a timer. An editor calls [`Vault::prepare_write`] on each keystroke instead.
async fn keep_write_prepared(vault: &Vault) {
    loop {
        // Offline it fails, and the edit is queued all the same.
        vault.prepare_write().await.ok();
        tokio::time::sleep(KEYSTROKE_INTERVAL).await;
    }
}

async fn update_cache(vault: &Vault) -> Result<(), FileError> {
    vault.refresh().await?;
    vault.cache_documents(&VaultPath::default()).await
}

async fn save_edits(vault: &Vault) -> Result<(), FileError> {
    let mut last_result = Ok(());
    for FlushedEdit { path, result } in vault.flush_queue().await? {
        last_result = result.map(|_| println!("{path:?} is saved")).and(last_result);
    }
    last_result
}

/// If another device has changed the note since this one showed it, the vault keeps that version as a conflict copy.
async fn queue_text(vault: &Vault, notes: &mut Notes, title: &str, text: &str) -> Result<(), FileError> {
    let path = VaultPath::parse(title.trim())?;
    if text.trim().is_empty() && !notes.contains_key(&path) {
        return Err(FileError::InvalidInput(format!("cannot remove {path:?}, which this device has not shown")));
    }
    let note = notes.entry(path.clone()).or_insert_with(|| vault.create_document(&path));
    match text.trim() {
        "" => note.queue_removal().await?,
        text => note.queue_contents(text.to_owned()).await?,
    }
    print_note(&path, note);
    Ok(())
}

/// Prints the notes that differ from those shown. It reads the cache, and downloads only contents that are not in it.
async fn show_changes(vault: &Vault, notes: &mut Notes) -> Result<(), FileError> {
    let content_ids = vault.list_documents(&VaultPath::default()).await?;
    let is_changed =
        |path: &&VaultPath| notes.get(path).and_then(Document::get_content_id) != content_ids.get(path).copied();
    let changed: BTreeSet<_> = content_ids.keys().chain(notes.keys()).filter(is_changed).cloned().collect();
    for path in changed {
        // A file that is too large for the cache is unavailable offline.
        match vault.open_document(&path).await {
            Ok(note) => {
                print_note(&path, &note);
                notes.insert(path, note);
            }
            Err(error) => eprintln!("error: cannot show {path:?}: {error}"),
        }
    }
    Ok(())
}

fn print_note(path: &VaultPath, note: &Document) {
    match note.contents() {
        Some(contents) => println!("{path:?}: {:?}", String::from_utf8_lossy(contents)),
        None => println!("{path:?} was removed"),
    }
}

fn print_error(result: Result<(), FileError>) {
    if let Err(error) = result {
        eprintln!("error: {error}");
    }
}
