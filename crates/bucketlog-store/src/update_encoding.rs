//! The bytes of an update and of a bucket's pending votes. See `journal/bytes-per-write.md`.
//!
//! A write journals two or three of them at each primary. So they do not repeat the bucket's ID, have variable-length integers, and omit
//! what is absent. Each has a byte of flags with [`COMPACT_FLAG`] where the encoding of releases 0.1 to 0.3, which is still
//! read, has a `bool` or the tag of a small enum.

use std::borrow::Cow;
use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::market::Limits;
use bucketlog_proof::{
    BatchPosition, BucketId, BucketRecord, Checkpoint, Digest, Horizon, InclusionPath, Proposal, ProviderId,
    SignedCheckpoint, StatementSignature,
};
use bucketlog_protocol::storage::{BucketInfo, StagedId};
use bucketlog_protocol::{FirstVote, Pending, Voter, inline_list};

use crate::index::Varint;
use crate::index::varint::read as read_varint;
use crate::record::UpdateRecord;

const COMPACT_FLAG: u8 = 0x80;

impl BorshSerialize for UpdateRecord<'_> {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let has_entries = !self.entries.is_empty() || self.max_write_time_us != 0;
        let flags = pack_flags([
            self.is_log_deleted,
            self.is_near_quota,
            self.info.is_some(),
            has_entries,
            !self.deletions.is_empty(),
            self.checkpoint.is_some(),
            self.pending.is_some(),
        ]);
        (self.bucket, [self.previous_size, self.previous_round].map(Varint), flags).serialize(writer)?;
        if let Some(info) = &self.info {
            write_info(info, writer)?;
        }
        if has_entries {
            [self.max_write_time_us, self.entries.len() as u64].map(Varint).serialize(writer)?;
            self.entries.iter().try_for_each(|entry| entry.serialize(writer))?;
        }
        if !self.deletions.is_empty() {
            self.deletions.serialize(writer)?;
        }
        if let Some(signed) = &self.checkpoint {
            debug_assert_eq!(signed.checkpoint.bucket, self.bucket);
            write_checkpoint(signed, writer)?;
        }
        // It is last, so it needs no length.
        writer.write_all(self.pending.as_deref().unwrap_or_default())
    }
}

impl BorshDeserialize for UpdateRecord<'_> {
    /// Reads to the end of `reader`.
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (bucket, Varint(previous_size), Varint(previous_round), flags): (_, _, _, u8) = read_value(reader)?;
        let mut record = Self { previous_size, previous_round, ..Self::new(bucket) };
        if flags & COMPACT_FLAG == 0 {
            record.is_log_deleted = borsh::from_slice(&[flags])?;
            return read_version_3(record, reader);
        }
        let [is_log_deleted, is_near_quota, has_info, has_entries, has_deletions, has_checkpoint, has_pending] =
            unpack_flags(flags);
        (record.is_log_deleted, record.is_near_quota) = (is_log_deleted, is_near_quota);
        record.info = has_info.then(|| read_info(reader).map(Cow::Owned)).transpose()?;
        if has_entries {
            record.max_write_time_us = read_varint(reader)?;
            record.entries = (0..read_varint::<u32>(reader)?).map(|_| read_value(reader)).collect::<Result<_, _>>()?;
        }
        if has_deletions {
            record.deletions = read_value(reader)?;
        }
        record.checkpoint = has_checkpoint.then(|| read_checkpoint(bucket, reader).map(Cow::Owned)).transpose()?;
        record.pending = has_pending.then(|| read_remainder(reader).map(Into::into)).transpose()?;
        Ok(record)
    }
}

/// Reads the fields after `is_log_deleted` of an update of release 0.1 to 0.3.
fn read_version_3<'a>(mut record: UpdateRecord<'a>, reader: &mut impl Read) -> io::Result<UpdateRecord<'a>> {
    (record.is_near_quota, record.info) = read_value(reader)?;
    (record.entries, record.max_write_time_us) = (inline_list::read_list(reader)?, read_varint(reader)?);
    (record.deletions, record.checkpoint, record.pending) = read_value(reader)?;
    // The info's horizon follows, unless it is the default.
    let remainder = read_remainder(reader)?;
    let horizon = if remainder.is_empty() { Horizon::default() } else { borsh::from_slice(&remainder)? };
    record.info.iter_mut().for_each(|info| info.to_mut().horizon = horizon);
    Ok(record)
}

/// Encodes the pending state of a bucket, whose ID [`decode_pending`] needs.
pub(crate) struct EncodedPending<'a>(pub &'a Pending);

impl BorshSerialize for EncodedPending<'_> {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let Some(FirstVote { proposal, sender_index, staged, is_decided, voter }) = self.0.to_first_vote() else {
            return self.0.serialize(writer);
        };
        let Proposal { bucket: _, epoch, round, proposer, parent, entry_count, entries_root, time_ms } = proposal;
        let has_cosigned = matches!(voter, Voter::Proposer { has_cosigned: true });
        let flags = pack_flags([is_decided, has_cosigned, matches!(voter, Voter::Follower { .. })]);
        let counts = [epoch.into(), round, entry_count.into(), time_ms, staged.position, staged.length.into()];
        (flags, sender_index, proposer, parent, entries_root, counts.map(Varint)).serialize(writer)?;
        let Voter::Follower { incarnations, proposer_vote } = voter else { return Ok(()) };
        incarnations.map(|incarnation| Varint(incarnation.into())).serialize(writer)?;
        write_signature(&proposer_vote, writer)
    }
}

pub(crate) fn decode_pending(bucket: BucketId, bytes: &[u8]) -> io::Result<Pending> {
    let Some((&flags, mut rest)) = bytes.split_first().filter(|(flags, _)| *flags & COMPACT_FLAG != 0) else {
        return borsh::from_slice(bytes);
    };
    let (reader, [is_decided, has_cosigned, is_follower]) = (&mut rest, unpack_flags(flags));
    let (sender_index, proposer, parent, entries_root) = read_value(reader)?;
    let (epoch, round, entry_count) = (read_varint(reader)?, read_varint(reader)?, read_varint(reader)?);
    let time_ms = read_varint(reader)?;
    let proposal = Proposal { bucket, epoch, round, proposer, parent, entry_count, entries_root, time_ms };
    let staged = StagedId { position: read_varint(reader)?, length: read_varint(reader)? };
    let voter = match is_follower {
        true => Voter::Follower {
            incarnations: [read_varint(reader)?, read_varint(reader)?, read_varint(reader)?],
            proposer_vote: Cow::Owned(read_signature(proposer, reader)?),
        },
        false => Voter::Proposer { has_cosigned },
    };
    borsh::from_slice::<()>(rest)?;
    Ok(FirstVote { proposal, sender_index, staged, is_decided, voter }.into())
}

fn write_info(info: &BucketInfo, writer: &mut impl Write) -> io::Result<()> {
    let BucketInfo { record, role, latest_epoch, policy, policy_version, horizon, devices, limits, incarnation } = info;
    // The second copy of the ID lets `crate::loss` name the bucket whose first record is damaged.
    let BucketRecord { bucket, owner, epoch, primaries } = record;
    let limits = limits.map(|Limits { quota_bytes, write_limit_bytes, paid_until_ms }| {
        [quota_bytes, write_limit_bytes, paid_until_ms].map(Varint)
    });
    let epochs = [epoch, latest_epoch, incarnation].map(|number| Varint((*number).into()));
    let counts = [*policy_version, horizon.write_time_us, horizon.collapse_count].map(Varint);
    (bucket, owner, primaries, role, policy, limits, counts, epochs, devices).serialize(writer)
}

fn read_info(reader: &mut impl Read) -> io::Result<BucketInfo> {
    let (bucket, owner, primaries, role, policy, limits): (_, _, _, _, _, Option<_>) = read_value(reader)?;
    let limits = limits.map(|[Varint(quota_bytes), Varint(write_limit_bytes), Varint(paid_until_ms)]: [_; 3]| Limits {
        quota_bytes,
        write_limit_bytes,
        paid_until_ms,
    });
    let [Varint(policy_version), Varint(write_time_us), Varint(collapse_count)] = read_value::<[_; 3]>(reader)?;
    let (epoch, latest_epoch, incarnation) = (read_varint(reader)?, read_varint(reader)?, read_varint(reader)?);
    let (record, horizon) =
        (BucketRecord { bucket, owner, epoch, primaries }, Horizon { write_time_us, collapse_count });
    let devices = read_value(reader)?;
    Ok(BucketInfo { record, role, latest_epoch, policy, policy_version, horizon, devices, limits, incarnation })
}

fn write_checkpoint(signed: &SignedCheckpoint, writer: &mut impl Write) -> io::Result<()> {
    let SignedCheckpoint { checkpoint, signatures, lock_key } = signed;
    let Checkpoint { bucket: _, epoch, round, size, byte_count, live_byte_count, root, is_sealed } = *checkpoint;
    let counts = [epoch.into(), round, size, byte_count, live_byte_count].map(Varint);
    (counts, root, is_sealed, lock_key).serialize(writer)?;
    signatures.iter().try_for_each(|signature| {
        signature.signer.serialize(writer)?;
        write_signature(signature, writer)
    })
}

fn read_checkpoint(bucket: BucketId, reader: &mut impl Read) -> io::Result<SignedCheckpoint> {
    let epoch = read_varint(reader)?;
    let [round, size, byte_count, live_byte_count] = read_value::<[Varint; 4]>(reader)?.map(|count| count.0);
    let (root, is_sealed, lock_key) = read_value(reader)?;
    let checkpoint = Checkpoint { bucket, epoch, round, size, byte_count, live_byte_count, root, is_sealed };
    let mut read_next = || read_signature(read_value(reader)?, reader);
    Ok(SignedCheckpoint { checkpoint, signatures: [read_next()?, read_next()?], lock_key })
}

/// Writes all of `signature` but its signer.
fn write_signature(signature: &StatementSignature, writer: &mut impl Write) -> io::Result<()> {
    let StatementSignature { signer: _, position, inclusion: InclusionPath { index, size, path }, signature } =
        signature;
    let BatchPosition { incarnation, boot_id, journal_sequence } = *position;
    let counts = [incarnation.into(), journal_sequence, (*index).into(), (*size).into(), path.len() as u64];
    (boot_id, signature, counts.map(Varint)).serialize(writer)?;
    path.iter().try_for_each(|hash| writer.write_all(&hash.0))
}

fn read_signature(signer: ProviderId, reader: &mut impl Read) -> io::Result<StatementSignature> {
    let (boot_id, signature) = read_value(reader)?;
    let position = BatchPosition { incarnation: read_varint(reader)?, boot_id, journal_sequence: read_varint(reader)? };
    let (index, size) = (read_varint(reader)?, read_varint(reader)?);
    let path = (0..read_varint::<u8>(reader)?).map(|_| read_value::<Digest>(reader)).collect::<Result<_, _>>()?;
    Ok(StatementSignature { signer, position, inclusion: InclusionPath { index, size, path }, signature })
}

fn pack_flags<const COUNT: usize>(flags: [bool; COUNT]) -> u8 {
    (0..).zip(flags).fold(COMPACT_FLAG, |byte, (index, flag)| byte | u8::from(flag) << index)
}

fn unpack_flags<const COUNT: usize>(byte: u8) -> [bool; COUNT] {
    std::array::from_fn(|index| byte >> index & 1 == 1)
}

fn read_value<T: BorshDeserialize>(reader: &mut impl Read) -> io::Result<T> {
    T::deserialize_reader(reader)
}

pub(crate) fn read_remainder(reader: &mut impl Read) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    reader.read_to_end(&mut bytes).map(|_| bytes)
}

#[cfg(test)]
mod tests {
    use bucketlog_proof::{Primaries, PublicKey, Signature, encode};
    use bucketlog_protocol::storage::Role;
    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};

    use super::*;
    use crate::index::BlobState;
    use crate::journal::frame::Location;
    use crate::record::{DeletedRange, EntrySummary};

    const BUCKET: BucketId = BucketId([9; 32]);

    /// Returns a number of any length.
    fn draw_number(random: &mut SmallRng) -> u64 {
        random.random::<u64>() >> random.random_range(0..64)
    }

    fn draw_signature(random: &mut SmallRng, signer: ProviderId) -> StatementSignature {
        let [incarnation, boot_id, index, size] = [(); 4].map(|()| draw_number(random) as u32);
        let position = BatchPosition { incarnation, boot_id, journal_sequence: draw_number(random) };
        let path = (0..random.random_range(0..=32)).map(|_| Digest(random.random())).collect();
        let inclusion = InclusionPath { index, size, path };
        StatementSignature { signer, position, inclusion, signature: Signature([random.random(); 64]) }
    }

    fn draw_pending(random: &mut SmallRng) -> Pending {
        let ([round, time_ms, position], [epoch, entry_count, length]) =
            ([(); 3].map(|()| draw_number(random)), [(); 3].map(|()| draw_number(random) as u32));
        let (proposer, [parent, entries_root]) = (PublicKey(random.random()), random.random::<[_; 2]>().map(Digest));
        let proposal = Proposal { bucket: BUCKET, epoch, round, proposer, parent, entry_count, entries_root, time_ms };
        let staged = StagedId { position, length };
        let voter = match random.random_range(0..3) {
            0 => return Pending::from_staged(vec![staged]),
            1 => Voter::Proposer { has_cosigned: random.random() },
            _ => Voter::Follower {
                incarnations: random.random(),
                proposer_vote: Cow::Owned(draw_signature(random, proposer)),
            },
        };
        FirstVote { proposal, sender_index: random.random_range(0..3), staged, is_decided: random.random(), voter }
            .into()
    }

    fn draw_update(random: &mut SmallRng) -> UpdateRecord<'static> {
        let mut record = UpdateRecord::new(BUCKET);
        [record.previous_size, record.previous_round] = [(); 2].map(|()| draw_number(random));
        [record.is_log_deleted, record.is_near_quota] = random.random();
        let keys = random.random::<[_; 3]>().map(PublicKey);
        let [first, second, third, fourth] = [(); 4].map(|()| draw_number(random));
        if random.random() {
            let bucket =
                BucketRecord { bucket: BUCKET, owner: keys[1], epoch: first as u32, primaries: Primaries(keys) };
            let mut info = BucketInfo::new(bucket, second as u32);
            (info.latest_epoch, info.policy_version, info.policy.writers) = (third as u32, fourth, keys.into());
            info.role = if random.random() { Role::INITIAL } else { Role::Joining { source: bucket } };
            let limits = Limits { quota_bytes: first, write_limit_bytes: second, paid_until_ms: third };
            info.limits = random.random::<bool>().then_some(limits);
            if random.random() {
                info.horizon = Horizon { write_time_us: third, collapse_count: first };
            }
            record.info = Some(Cow::Owned(info));
        }
        for _ in 0..random.random_range(0..3) {
            let blob = BlobState { length: random.random_range(0..1 << 20), is_deletable: true, deleted_by: None };
            let location = Location { position: first, length: random.random() };
            record.entries.push(EntrySummary { id: Digest(random.random()), blob, location });
            record.deletions.extend(random.random::<bool>().then_some(DeletedRange { sequences: 1..2, deleted_by: 3 }));
            record.max_write_time_us = fourth;
        }
        record.checkpoint = random.random::<bool>().then(|| {
            let (root, is_sealed, epoch) = (Digest(random.random()), random.random(), random.random());
            let [round, size, byte_count, live_byte_count] = [first, second, third, fourth];
            Cow::Owned(SignedCheckpoint {
                checkpoint: Checkpoint {
                    bucket: BUCKET,
                    epoch,
                    round,
                    size,
                    byte_count,
                    live_byte_count,
                    root,
                    is_sealed,
                },
                signatures: [keys[0], keys[2]].map(|signer| draw_signature(random, signer)),
                lock_key: random.random::<bool>().then(|| Digest(random.random())),
            })
        });
        record.pending = random.random::<bool>().then(|| encode(&EncodedPending(&draw_pending(random))).into());
        record
    }

    /// Returns every field of `record` in the layout of release 0.3.
    fn encode_version_3(record: &UpdateRecord<'_>) -> Vec<u8> {
        let UpdateRecord { bucket, is_log_deleted, is_near_quota, info, deletions, checkpoint, pending, .. } = record;
        let [size, round, time] = [record.previous_size, record.previous_round, record.max_write_time_us].map(Varint);
        let first_fields = (bucket, size, round, is_log_deleted, is_near_quota, info, &record.entries[..], time);
        let horizon = info.as_ref().map(|info| info.horizon).filter(|horizon| *horizon != Horizon::default());
        let horizon = horizon.as_ref().map(encode).unwrap_or_default();
        [encode(&(first_fields, deletions, checkpoint, pending)), horizon].concat()
    }

    #[test]
    fn update_keeps_every_field_in_both_encodings() {
        let mut random = SmallRng::seed_from_u64(1);
        for _ in 0..2000 {
            let record = draw_update(&mut random);
            let (compact, expected) = (encode(&record), encode_version_3(&record));
            // Compaction and footers put the new encoding in the place of the old one.
            assert!(compact.len() <= expected.len());
            for bytes in [&compact, &expected] {
                assert_eq!(encode_version_3(&borsh::from_slice(bytes).unwrap()), expected);
            }
        }
    }

    #[test]
    fn pending_state_keeps_every_field_in_both_encodings_and_rejects_other_lengths() {
        let mut random = SmallRng::seed_from_u64(2);
        for _ in 0..2000 {
            let expected = draw_pending(&mut random);
            for bytes in [encode(&EncodedPending(&expected)), encode(&expected)] {
                assert_eq!(decode_pending(BUCKET, &bytes).unwrap(), expected);
                assert!(decode_pending(BUCKET, &bytes[..random.random_range(0..bytes.len())]).is_err());
                assert!(decode_pending(BUCKET, &[&bytes[..], &[0]].concat()).is_err());
            }
        }
    }
}
