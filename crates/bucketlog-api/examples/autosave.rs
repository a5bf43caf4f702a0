//! Signs up, edits a note of 4 KiB repeatedly, and prints the median milliseconds from an edit until it is saved.
//!
//! ```sh
//! bucketlog cluster up
//! cargo run --example autosave -- ~/.local/share/bucketlog/cluster/network.json STATE_DIRECTORY 100
//! ```

use std::error::Error;
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bucketlog_api::{ClientConfig, DiskStore, Network, SaveState, generate_phrase};
use bucketlog_proof::random::generate_bytes;

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn Error>> {
    let [_, network_file, state_directory, edit_count] = &Vec::from_iter(std::env::args())[..] else {
        return Err("expected the arguments NETWORK_FILE STATE_DIRECTORY EDIT_COUNT".into());
    };
    let (genesis, store) = (std::fs::read_to_string(network_file)?, Arc::new(DiskStore::open(state_directory)?));
    let session = Network::new(&genesis, ClientConfig::default(), store)?.sign_up(&generate_phrase()).await?;
    let (note, watcher) = (session.open_document("note").await?, session.watch_documents("note")?);
    watcher.wait_for_changes().await?;

    let mut times = Vec::new();
    for _ in 0..edit_count.parse::<NonZeroUsize>()?.get() {
        let start_time = Instant::now();
        note.set_contents(generate_bytes::<4096>().into()).await?;
        while watcher.wait_for_changes().await?.is_some_and(|changes| changes.changed[0].state != SaveState::Saved) {}
        times.push(start_time.elapsed());
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    times.sort();
    println!("{:.2}", times[times.len() / 2].as_secs_f64() * 1000.0);
    Ok(())
}
