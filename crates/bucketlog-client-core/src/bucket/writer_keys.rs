//! The keys with which a device authenticates its blobs to a bucket's primaries.

use bucketlog_proof::{Authenticators, EntryKind, Primaries, ProviderId, PublicKey, SignedEntry, WriterKey};

/// The most pairs of a writer and a provider that a bucket's state keeps. A further one displaces the oldest.
const MAX_SLOT_COUNT: usize = 12;

#[derive(Default)]
pub(crate) struct WriterKeys(Vec<Slot>);

struct Slot {
    writer: PublicKey,
    provider: ProviderId,
    /// `None` if it is requested, or if that request has failed.
    key: Option<WriterKey>,
}

impl WriterKeys {
    pub fn insert_key(&mut self, writer: PublicKey, provider: ProviderId, key: WriterKey) {
        self.get_or_insert_slot(writer, provider).key = Some(key);
    }

    /// Returns true if the key is neither known nor requested, and records its request.
    pub fn start_request(&mut self, writer: PublicKey, provider: ProviderId) -> bool {
        let is_new = self.find_slot(&writer, &provider).is_none();
        self.get_or_insert_slot(writer, provider);
        is_new
    }

    pub fn authenticate_entry(&self, signed: &SignedEntry, primaries: &Primaries) -> Authenticators {
        if self.0.is_empty() || !can_authenticate(signed) {
            return Authenticators::default();
        }
        let (header, id) = (&signed.entry.header, signed.entry.header.id());
        primaries.0.each_ref().map(|provider| {
            let key = self.find_slot(&header.writer, provider).and_then(|index| self.0[index].key);
            key.map(|key| key.authenticate_entry(&id, &signed.signature)).unwrap_or_default()
        })
    }

    fn find_slot(&self, writer: &PublicKey, provider: &ProviderId) -> Option<usize> {
        self.0.iter().position(|slot| (&slot.writer, &slot.provider) == (writer, provider))
    }

    fn get_or_insert_slot(&mut self, writer: PublicKey, provider: ProviderId) -> &mut Slot {
        if let Some(index) = self.find_slot(&writer, &provider) {
            return &mut self.0[index];
        }
        if self.0.len() == MAX_SLOT_COUNT {
            self.0.remove(0);
        }
        self.0.push_mut(Slot { writer, provider, key: None })
    }
}

/// Returns true if followers accept an authenticator in place of the signature of `signed`.
pub(crate) fn can_authenticate(signed: &SignedEntry) -> bool {
    signed.entry.header.kind == EntryKind::Blob && signed.signature.inclusion.size == 1
}
