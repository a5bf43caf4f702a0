//! Records when a provider handles each stage of a sample of the writes. `benchmarks/time-budget` evaluates the records.
//!
//! A line is `time_us,event,write,provider,peer,sync_start_us,sync_end_us`. `write` is the start of the blob's hash, and the last
//! two fields describe the journal's latest completed sync. An input has the start time of its step, and an output the end time.

use std::fmt::Write as _;
use std::fs::File;
use std::io::{self, Write};
use std::path::Path;
use std::time::SystemTime;

use bucketlog_proof::{BucketId, ProviderId, RoundValue, SignedEntry};
use bucketlog_protocol::api::AppendReply;
use bucketlog_protocol::message::ProposeMessage;
use bucketlog_protocol::{Input, LogReader, Message, Output, RequestToken};
use bucketlog_provider::ShardHook;
use bucketlog_store::platform::{FileWriter, Interceptor};
use foldhash::HashMap;
use parking_lot::Mutex;

use super::exit_on_error;

/// A write is traced if the first byte of its blob's hash is less than this, so all machines select the same 64th.
const SAMPLED_BYTE_LIMIT: u8 = 4;
/// The table of rounds is emptied at this size, which leaves the traces of the open ones incomplete.
const MAX_ROUND_COUNT: usize = 1 << 14;

/// The start of the first write and the end of the sync, of the latest journal batch.
static LATEST_SYNC_US: Mutex<(u64, u64)> = Mutex::new((0, 0));

type WriteKey = [u8; 8];

pub struct TraceHook {
    file: File,
    provider: ProviderId,
    requests: HashMap<RequestToken, WriteKey>,
    rounds: HashMap<(BucketId, u64), Vec<WriteKey>>,
    events: Vec<(&'static str, WriteKey, ProviderId)>,
}

impl TraceHook {
    pub fn create(path: &Path, provider: ProviderId) -> io::Result<Self> {
        let file = File::options().create(true).append(true).open(path)?;
        Ok(Self { file, provider, requests: HashMap::default(), rounds: HashMap::default(), events: Vec::new() })
    }

    fn add_message(&mut self, [forward, proposal, vote]: [&'static str; 3], message: &Message, peer: ProviderId) {
        match message {
            Message::Forward { entries, .. } => {
                self.events.extend(entries.iter().filter_map(select_write).map(|write| (forward, write, peer)));
            }
            Message::Propose(message) => self.add_proposal(proposal, message, peer),
            Message::Support { value, .. } => self.add_round_event(vote, value, peer),
            _ => {}
        }
    }

    fn add_proposal(&mut self, event: &'static str, message: &ProposeMessage, peer: ProviderId) {
        let writes = Vec::from_iter(message.entries.iter().filter_map(select_write));
        if writes.is_empty() {
            return;
        }
        if self.rounds.len() >= MAX_ROUND_COUNT {
            self.rounds.clear();
        }
        self.events.extend(writes.iter().map(|write| (event, *write, peer)));
        self.rounds.insert((message.proposal.bucket, message.proposal.round), writes);
    }

    fn add_round_event(&mut self, event: &'static str, value: &RoundValue, peer: ProviderId) {
        let writes = self.rounds.get(&(value.bucket, value.round)).into_iter().flatten();
        self.events.extend(writes.map(|write| (event, *write, peer)));
    }

    fn write_events(&mut self) -> io::Result<()> {
        if self.events.is_empty() {
            return Ok(());
        }
        let ((sync_start_us, sync_end_us), mut lines) = (*LATEST_SYNC_US.lock(), String::new());
        let (time_us, provider) = (get_unix_us(), hex::encode(&self.provider.0[..4]));
        for (event, write, peer) in self.events.drain(..) {
            let (write, peer) = (hex::encode(write), hex::encode(&peer.0[..4]));
            writeln!(lines, "{time_us},{event},{write},{provider},{peer},{sync_start_us},{sync_end_us}").ok();
        }
        self.file.write_all(lines.as_bytes())
    }
}

impl ShardHook for TraceHook {
    fn intercept_inputs(&mut self, inputs: &mut Vec<Input>, _reader: &dyn LogReader) {
        for input in inputs {
            match input {
                Input::Append { token, entry, .. } => {
                    if let Some(write) = select_write(entry) {
                        self.requests.insert(*token, write);
                        self.events.push(("append", write, self.provider));
                    }
                }
                Input::Message { sender, message } => {
                    self.add_message(["forward_received", "proposal_received", "vote_received"], message, *sender);
                }
                Input::Decision(value) => self.add_round_event("decision", value, self.provider),
                _ => {}
            }
        }
        exit_on_error(self.write_events());
    }

    fn intercept_outputs(&mut self, outputs: &mut Vec<Output>, _reader: &dyn LogReader) {
        for output in outputs {
            match output {
                Output::Send { peer, message, .. } => {
                    self.add_message(["forward_sent", "proposal_sent", "vote_sent"], message, *peer);
                }
                Output::Submit(submission) => self.add_round_event("submission", &submission.value, self.provider),
                Output::Reply { reply: AppendReply::Acknowledged(_), .. } => {}
                Output::Reply { token, reply } => {
                    let event = if matches!(reply, AppendReply::Saved { .. }) { "saved" } else { "refused" };
                    self.events.extend(self.requests.remove(token).map(|write| (event, write, self.provider)));
                }
                _ => {}
            }
        }
        exit_on_error(self.write_events());
    }
}

fn select_write(signed: &SignedEntry) -> Option<WriteKey> {
    signed.entry.header.blob_hash.0.first_chunk().copied().filter(|key| key[0] < SAMPLED_BYTE_LIMIT)
}

fn get_unix_us() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64
}

/// Times the writes and syncs of the journal's segments.
#[derive(Debug)]
pub struct SyncTimer;

impl Interceptor for SyncTimer {
    fn get_available_bytes(&self, directory: &Path) -> io::Result<u64> {
        let statistics = nix::sys::statvfs::statvfs(directory)?;
        Ok(statistics.blocks_available() * statistics.fragment_size())
    }

    fn wrap_segment(&self, _path: &Path, file: Box<dyn FileWriter>) -> Box<dyn FileWriter> {
        Box::new(TimedSegment { file, start_us: None })
    }
}

struct TimedSegment {
    file: Box<dyn FileWriter>,
    /// The start of the first write since the previous sync.
    start_us: Option<u64>,
}

impl FileWriter for TimedSegment {
    fn write_at(&mut self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.start_us.get_or_insert_with(get_unix_us);
        self.file.write_at(bytes, offset)
    }

    fn sync(&mut self) -> io::Result<()> {
        let start_us = self.start_us.take().unwrap_or_else(get_unix_us);
        self.file.sync()?;
        *LATEST_SYNC_US.lock() = (start_us, get_unix_us());
        Ok(())
    }
}
