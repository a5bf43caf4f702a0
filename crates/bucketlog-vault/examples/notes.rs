//! A notes app that syncs live between devices. Each line `TITLE: TEXT` saves a note, and `TITLE:` removes it.
//!
//! ```sh
//! bucketlog cluster up
//! network=~/.local/share/bucketlog/cluster/network.json
//! cargo run --example notes -- $network laptop              # prints a recovery phrase
//! cargo run --example notes -- $network phone "PHRASE"      # in a second terminal
//! ```

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, bail};
use bucketlog_client::{Client, ClientConfig, DiskStore, ErrorKind};
use bucketlog_proof::Genesis;
use bucketlog_vault::files::{FileError, Vault, VaultOptions, VaultPath};
use bucketlog_vault::{Keys, Profile};
use tokio::io::{AsyncBufReadExt, BufReader};

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [network_file, profile_directory, phrase @ ..] = &arguments[..] else {
        bail!("usage: notes NETWORK_FILE PROFILE_DIRECTORY [PHRASE]");
    };
    let profile = Profile::new(profile_directory.into());
    if !phrase.is_empty() {
        profile.save_phrase(&phrase.join(" ").parse()?)?;
    }
    let vault = open_vault(Path::new(network_file), &profile).await?;

    let mut shown_versions = BTreeMap::new();
    let mut lines = BufReader::new(tokio::io::stdin()).lines();
    loop {
        report_error(show_changes(&vault, &mut shown_versions).await)?;
        tokio::select! {
            result = vault.wait_for_change() => report_error(result)?,
            line = lines.next_line() => match line? {
                Some(line) => report_error(apply_line(&vault, &line).await)?,
                None => return Ok(()),
            },
        }
    }
}

/// Creates the profile's keys and bucket, unless they exist.
async fn open_vault(network_file: &Path, profile: &Profile) -> anyhow::Result<Vault> {
    let genesis_json =
        std::fs::read(network_file).context("cannot read NETWORK_FILE; `bucketlog cluster up` writes one")?;
    let genesis: Genesis = serde_json::from_slice(&genesis_json).context("NETWORK_FILE is not a genesis file")?;
    let phrase = profile.load_or_create_phrase()?;
    println!("Recovery phrase: {}", phrase.expose_words());
    let keys = Keys::derive(&phrase);
    let access = keys.derive_owner_access();
    let state_directory = profile.create_state_directory(&genesis.network_id())?;
    let client = Client::new(genesis, ClientConfig::default(), Arc::new(DiskStore::open(&state_directory)?))?;
    let bucket = client.create_bucket(keys.signing_key(), access.bucket_index, None).await?;
    let options = VaultOptions { state_directory: Some(state_directory.with_file_name("notes")), ..Default::default() };
    Ok(Vault::open(bucket, &keys, &access, options).await?)
}

/// If another device changed the note since this one showed it, the vault keeps that version as a conflict copy.
async fn apply_line(vault: &Vault, line: &str) -> Result<(), FileError> {
    let (title, text) = line.split_once(':').ok_or(FileError::InvalidInput("expected `TITLE: TEXT`".to_owned()))?;
    let path = VaultPath::parse(title.trim())?;
    match text.trim() {
        "" => vault.remove_tree(&path).await.map(drop),
        text => vault.write_file(&path, text.to_owned(), None).await.map(drop),
    }
}

/// Prints the notes that differ from `shown_versions`. Only their contents are downloaded.
async fn show_changes(vault: &Vault, shown_versions: &mut BTreeMap<VaultPath, u64>) -> Result<(), FileError> {
    let items = vault.list_tree(&VaultPath::default(), None).await?;
    let notes = items.into_iter().filter(|item| item.node.size() > 0);
    let versions: BTreeMap<_, _> = notes.map(|item| (item.path, item.version)).collect();
    for (path, version) in versions.iter().filter(|(path, version)| shown_versions.get(path) != Some(version)) {
        println!("{path:?}: {:?}", String::from_utf8_lossy(&vault.read_file(path, Some(*version)).await?));
    }
    shown_versions.keys().filter(|path| !versions.contains_key(path)).for_each(|path| println!("{path:?} was removed"));
    *shown_versions = versions;
    Ok(())
}

/// Prints an error after which the app can continue, and returns any other.
fn report_error(result: Result<(), FileError>) -> Result<(), FileError> {
    match result {
        Err(FileError::Client(error)) if error.kind() != ErrorKind::Unavailable => return Err(error.into()),
        Err(error) => eprintln!("error: {error}"),
        Ok(()) => {}
    }
    Ok(())
}
