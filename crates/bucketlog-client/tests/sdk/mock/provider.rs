//! A provider with a selectable fault.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bucketlog_client::Refusal;
use bucketlog_proof::fresh::{FreshStatement, FreshnessProof, SignedFreshStatement, hash_policy};
use bucketlog_proof::mmr::hash_leaf;
use bucketlog_proof::*;
use bucketlog_protocol::device::*;
use bucketlog_rpc::{TlsIdentity, accept_device};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use super::World;
use super::log::{sign_receipt, sign_statement};

#[derive(Clone, Debug, Default, PartialEq)]
pub enum Behavior {
    #[default]
    Honest,
    /// Closes a connection that has a request.
    Down,
    /// Accepts requests and never answers.
    Paused,
    Refusing(Refusal),
    /// Changes blobs and proofs, and claims that unsaved entries are saved.
    Corrupting,
    /// Answers reads from a log of this size.
    RolledBack(u64),
    /// Issues receipts and never saves.
    Withholding,
    /// Issues receipts and saves, but never sends the saved reply.
    LosingReplies,
}

/// The next request and the credit of each subscription of a connection.
type Subscriptions = BTreeMap<u64, (ReadRequest, u16)>;

/// A provider's end of one connection.
pub struct MockConnection {
    index: usize,
    decoder: FrameDecoder,
    subscriptions: Subscriptions,
}

impl MockConnection {
    pub fn new(index: usize) -> Self {
        Self { index, decoder: FrameDecoder::new(MAX_REQUEST_BYTES), subscriptions: Subscriptions::new() }
    }
}

impl World {
    pub(super) async fn serve_devices(self: Arc<Self>, index: usize, listener: TcpListener) {
        let identity = TlsIdentity::new(&self.provider_keys[index], self.network);
        while let Ok((stream, _)) = listener.accept().await {
            self.connection_indexes.lock().push(index);
            tokio::spawn(self.clone().serve_connection(index, identity.clone(), stream));
        }
    }

    async fn serve_connection(
        self: Arc<Self>,
        index: usize,
        identity: TlsIdentity,
        stream: TcpStream,
    ) -> io::Result<()> {
        stream.set_nodelay(true)?;
        let mut stream = accept_device(&identity, stream).await?;
        let (mut connection, mut buffer) = (MockConnection::new(index), vec![0; 1 << 16]);
        loop {
            let input = match tokio::time::timeout(Duration::from_millis(10), stream.read(&mut buffer)).await {
                Ok(Ok(0) | Err(_)) => return Ok(()),
                Ok(Ok(length)) => &buffer[..length],
                Err(_) => &[],
            };
            let Some(output) = self.exchange_bytes(&mut connection, input) else { return Ok(()) };
            stream.write_all(&output).await?;
            stream.flush().await?;
        }
    }

    /// Handles `input`, which may be empty. Returns the bytes to send, or `None` to close the connection.
    pub fn exchange_bytes(&self, connection: &mut MockConnection, mut input: &[u8]) -> Option<Vec<u8>> {
        let MockConnection { index, ref mut decoder, ref mut subscriptions } = *connection;
        let behavior = self.get_behavior(index);
        if behavior == Behavior::Down && !(input.is_empty() && subscriptions.is_empty()) {
            return None;
        }
        let (previous_count, mut responses) = (decoder.count_chunk_bytes(), Vec::new());
        while let Some(decoded) = decoder.decode_next(&mut input).unwrap() {
            if let Decoded::Message { id, message } = decoded {
                let new_responses = self.handle_request(index, (id, message), subscriptions);
                responses.extend(new_responses.into_iter().map(|response| (id, response)));
            }
        }
        if behavior == Behavior::Paused {
            return Some(Vec::new());
        }
        if decoder.count_chunk_bytes() > previous_count {
            responses.push((0, Response::Received { chunk_byte_count: decoder.count_chunk_bytes() }));
        }
        for (id, (query, credit)) in subscriptions {
            if *credit > 0 && query.first_sequence < self.get_size(index) {
                responses.push((*id, self.push_entries(index, query, credit)));
            }
        }
        let (mut encoder, mut output) = (FrameEncoder::default(), Vec::new());
        for (id, response) in responses {
            encoder.push_message(id, &response);
            encoder.write_frames(&mut output, usize::MAX);
        }
        Some(output)
    }

    fn handle_request(
        &self,
        index: usize,
        (id, request): (u64, Request),
        subscriptions: &mut Subscriptions,
    ) -> Vec<Response> {
        match request {
            Request::Append(..) => self.append_indexes.lock().push(index),
            Request::Subscribe { .. } => self.subscription_indexes.lock().push(index),
            Request::Credit(count) => subscriptions.get_mut(&id).into_iter().for_each(|(_, credit)| *credit += count),
            Request::Cancel => drop(subscriptions.remove(&id)),
            _ => {}
        }
        let response = match (request, self.get_behavior(index)) {
            (Request::Credit(_) | Request::Cancel | Request::Checkpoint(_), _)
            | (_, Behavior::Down | Behavior::Paused) => return vec![],
            (Request::Ping, _) => Response::Pong,
            (_, Behavior::Refusing(Refusal::Overloaded)) => {
                Response::Overloaded(Overload { cause: OverloadCause::AppendQueue, retry_after_ms: 0 })
            }
            (_, Behavior::Refusing(refusal)) => Response::Refused(refusal),
            (Request::Append(signed, _), _) => return self.handle_append(index, signed.entry),
            (Request::Read { query, .. }, _) => {
                if let Some(sizes) = &mut *self.ignored_read_sizes.lock() {
                    sizes.extend(query.known_sizes);
                    return vec![];
                }
                Response::Read(self.read_range(index, &query, &[index]))
            }
            (Request::FreshRead { query, nonce, .. }, _) => self.relay_fresh_read(index, &query, nonce),
            (Request::Subscribe { query, credit, .. }, _) => {
                let (query, credit) = subscriptions.entry(id).or_insert((query, credit));
                self.push_entries(index, query, credit)
            }
            (Request::GetWriterKey(_), _) => Response::WriterKey(bucketlog_proof::WriterKey([index as u8; 32])),
            (Request::Prove(request), _) => self.prove_entry(index, request.entry),
            // A corrupting provider reports the first policy instead of the last.
            (Request::GetPolicy(_), behavior) => {
                let (policy, version) = self.get_policy(behavior == Behavior::Corrupting);
                Response::Policy { policy, version }
            }
            (Request::Locate { bucket, epoch }, _) => {
                Response::Location(self.build_lookup(bucket).filter(|_| epoch.unwrap_or(0) == 0).map(Box::new))
            }
            (Request::Sample(_) | Request::GetFetchCounters { .. } | Request::ClaimPossession { .. }, _) => {
                panic!("audits are tested against real providers")
            }
        };
        vec![response]
    }

    fn handle_append(&self, index: usize, entry: Entry) -> Vec<Response> {
        let age_ms = self.receipt_age_ms.load(Ordering::SeqCst);
        let round = self.receipt_round.lock().unwrap_or_else(|| self.log.lock().size() + 1);
        let receipt = Response::Acknowledged(sign_receipt(
            &entry.header,
            (round, age_ms),
            &self.provider_keys[index],
            &self.network,
        ));
        let append_to = |log: &mut super::Log| {
            let sequence = log.append_entry(entry.clone(), self.get_signers(), &self.network);
            log.prove_entry(sequence, log.size())
        };
        match self.get_behavior(index) {
            Behavior::Withholding => vec![receipt],
            Behavior::LosingReplies => {
                append_to(&mut self.log.lock());
                vec![receipt]
            }
            Behavior::Corrupting => {
                let (mut checkpoint, proof, later_peaks) = append_to(&mut self.log.lock().clone());
                checkpoint.signatures[1].signature.0[0] ^= 1;
                vec![Response::Saved { checkpoint, proof, later_peaks }]
            }
            _ => {
                let ((_, version), mut log) = (self.get_policy(false), self.log.lock());
                if entry.header.is_outdated_policy(version) && !log.entries.contains(&entry) {
                    return vec![Response::Refused(Refusal::Unauthorized)];
                }
                let (checkpoint, proof, later_peaks) = append_to(&mut log);
                vec![receipt, Response::Saved { checkpoint, proof, later_peaks }]
            }
        }
    }

    fn get_size(&self, index: usize) -> u64 {
        if let Behavior::RolledBack(size) = self.get_behavior(index) { size } else { self.log.lock().size() }
    }

    fn get_policy(&self, is_first: bool) -> (Policy, u64) {
        let log = self.log.lock();
        let mut policies = log.entries.iter().filter(|entry| entry.header.kind == EntryKind::Policy);
        let entry = if is_first { policies.next() } else { policies.next_back() };
        entry
            .map(|entry| (Policy::from_blob(&entry.blob).unwrap(), entry.header.get_policy_version()))
            .unwrap_or_default()
    }

    /// Answers for provider `index` from the longest log of the providers `source_indexes`.
    fn read_range(&self, index: usize, query: &ReadRequest, source_indexes: &[usize]) -> Box<ReadResponse> {
        self.append_entries(self.is_growing_on_read.load(Ordering::SeqCst).into());
        let size = source_indexes.iter().map(|source| self.get_size(*source)).max().unwrap();
        let mut response = self.log.lock().read_range(query, size);
        if let (Behavior::Corrupting, Some(range)) = (self.get_behavior(index), &mut response.range) {
            range.entries[0].blob = vec![0xff; range.entries[0].blob.len()].into();
        }
        Box::new(response)
    }

    fn push_entries(&self, index: usize, query: &mut ReadRequest, credit: &mut u16) -> Response {
        let response = self.read_range(index, query, &[index]);
        query.first_sequence += response.range.as_ref().map_or(0, |range| range.entries.len() as u64);
        query.known_sizes = vec![response.checkpoint.as_ref().map_or(0, |signed| signed.checkpoint.size)];
        *credit -= 1;
        Response::Read(response)
    }

    /// Relays whatever statements the providers and the ledger give, also if they prove nothing.
    fn relay_fresh_read(&self, index: usize, query: &ReadRequest, nonce: ReadNonce) -> Response {
        let is_answering = |signer: &usize| {
            !matches!(self.get_behavior(*signer), Behavior::Down | Behavior::Paused | Behavior::Refusing(_))
        };
        let signers = Vec::from_iter((0..3).filter(is_answering));
        let sign_fresh_statement = |signer: usize| {
            let checkpoint = match self.get_size(signer) as usize {
                0 => Checkpoint::initial(query.bucket),
                size => self.log.lock().checkpoints[size - 1].checkpoint,
            };
            let (policy, version) = self.get_policy(self.get_behavior(signer) == Behavior::Corrupting);
            let statement = FreshStatement { nonce, checkpoint, policy_hash: hash_policy(&policy, version) };
            let signature = sign_statement(Statement::Fresh(statement), &self.provider_keys[signer], &self.network);
            SignedFreshStatement { statement, signature }
        };
        let proof = match signers[..] {
            [_, _, _] => FreshnessProof::Primaries([0, 1, 2].map(sign_fresh_statement)),
            [first, second] if !self.is_ledger_paused.load(Ordering::SeqCst) => {
                let progress = BucketProgress { epoch: 0, decided_round: self.decided_round.load(Ordering::SeqCst) };
                let answer = (ProgressQuery { nonce, bucket: query.bucket }, progress);
                let signed = SignedProgress::sign_as_only_node(answer.0, answer.1, &self.ledger_key, &self.network);
                FreshnessProof::Ledger([first, second].map(sign_fresh_statement), signed)
            }
            _ => return Response::Refused(Refusal::NoQuorum),
        };
        Response::FreshRead { response: self.read_range(index, query, &signers), proof: Box::new(proof) }
    }

    fn prove_entry(&self, index: usize, key: EntryKey) -> Response {
        let log = self.log.lock();
        let sequence = match key {
            EntryKey::Sequence(sequence) => sequence,
            EntryKey::Id(id) => match log.entries.iter().position(|entry| entry.header.id() == id) {
                Some(sequence) => sequence as u64,
                None => return Response::Refused(Refusal::Invalid("no such entry".into())),
            },
        };
        let sequence = sequence ^ u64::from(self.get_behavior(index) == Behavior::Corrupting);
        let (checkpoint, proof, later_peaks) = log.prove_entry(sequence, sequence + 1);
        let inclusion = InclusionPath { index: 0, size: 1, path: [].into() };
        let anchor = Some(AnchorPath { root: hash_leaf(&checkpoint.digest().0), inclusion });
        let header = log.entries[sequence as usize].header.clone();
        Response::Proof(Box::new(ProveResponse { header, proof, checkpoint, later_peaks, anchor }))
    }
}
