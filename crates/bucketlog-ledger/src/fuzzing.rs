//! Entry points for the fuzz targets of this crate's private formats.

use std::fs;
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::{NetworkId, decode, encode};
use bucketlog_rpc::ledger::MembershipStatus;
use openraft::raft::{AppendEntriesRequest, AppendResult, VoteResponse};

use crate::raft::messages::{Append, AppendReply, Request, VoteReply};
use crate::raft::rejoin::{NodeReport, Reports, Survey};
use crate::raft::types::RaftTypes;
use crate::storage::files::append_frame;
use crate::storage::log::Log;
use crate::storage::{Monitor, lock_directory};

/// Decodes `bytes` as each message between ledger nodes, and checks that conversion to openraft's types loses nothing.
pub fn check_raft_message(bytes: &[u8]) {
    if let Ok(Request::Append(append)) = decode(bytes) {
        let append = Append::from(AppendEntriesRequest::<RaftTypes>::from(append));
        assert_eq!(encode(&Request::Append(append)), bytes);
    }
    _ = crate::raft::snapshot::decode_rows(bytes);
    check_reply(bytes, |reply: AppendReply| AppendResult::<RaftTypes>::from(reply).into());
    check_reply(bytes, |reply: VoteReply| VoteResponse::<RaftTypes>::from(reply).into());
    check_reply(bytes, |status: MembershipStatus| status);
    check_reply(bytes, |report: NodeReport| {
        let reports = Reports([(0, report.clone())].into());
        _ = Survey::from_reports(&reports).and_then(|survey| survey.derive_bound(&reports));
        report
    });
}

fn check_reply<T: BorshDeserialize + BorshSerialize>(bytes: &[u8], convert: impl Fn(T) -> T) {
    if let Ok(reply) = decode(bytes) {
        assert_eq!(encode(&convert(reply)), bytes);
    }
}

/// Creates a Raft log in the empty `directory`, appends `records` with valid checksums, and lets `edit_file` damage
/// the segment. If the log then opens, it must open again with the same bounds.
pub fn check_raft_log(directory: &Path, records: &[Vec<u8>], edit_file: impl FnOnce(&mut Vec<u8>)) {
    let lock = std::sync::Arc::new(lock_directory(directory).expect("the directory is unused"));
    let read_bounds = || {
        let (monitor, mut failures) = Monitor::new(lock.clone());
        let bounds = Log::open(directory, NetworkId([1; 32]), monitor).ok().map(|(log, _)| log.get_bounds());
        // The channel closes when the writer thread has ended.
        assert!(failures.blocking_recv().is_none());
        bounds
    };
    read_bounds().expect("a new log opens");
    let path = directory.join("0");
    let mut segment = fs::read(&path).expect("the segment exists");
    records.iter().for_each(|record| append_frame(&mut segment, &RawBytes(record)));
    edit_file(&mut segment);
    fs::write(path, segment).expect("the segment is writable");
    if let Some(bounds) = read_bounds() {
        assert_eq!(read_bounds(), Some(bounds));
    }
}

/// Bytes that are encoded without a length prefix.
struct RawBytes<'a>(&'a [u8]);

impl BorshSerialize for RawBytes<'_> {
    fn serialize<W: std::io::Write>(&self, writer: &mut W) -> std::io::Result<()> {
        writer.write_all(self.0)
    }
}
