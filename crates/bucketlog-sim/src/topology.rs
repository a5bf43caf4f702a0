//! The keys, providers and buckets of one simulated network.

use bucketlog_proof::authenticator::WriterSecret;
use bucketlog_proof::market::MarketConfig;
use bucketlog_proof::{
    Authenticator, BucketId, Genesis, LedgerNode, NetworkId, Primaries, ProviderId, PublicKey, SignedEntry, SigningKey,
    WindowConfig, WriterKey,
};

pub struct Topology {
    pub genesis: Genesis,
    pub network: NetworkId,
    pub provider_keys: Vec<SigningKey>,
    pub ledger_key: SigningKey,
    /// Owns every bucket.
    pub owner_key: SigningKey,
    /// May write a bucket only while the bucket's policy lists it.
    pub guest_key: SigningKey,
    pub buckets: Vec<BucketLayout>,
    /// The most shards of one provider.
    pub max_shard_count: usize,
}

#[derive(Clone, Copy, Debug)]
pub struct BucketLayout {
    pub id: BucketId,
    /// The indexes of the providers in `primaries`.
    pub members: [usize; 3],
    pub primaries: Primaries,
}

impl Topology {
    /// Creates one bucket for each element of `memberships`.
    pub fn new(provider_count: usize, memberships: &[[usize; 3]], window: WindowConfig) -> Self {
        let ledger_key = derive_key("ledger", 0);
        let node = LedgerNode { key: ledger_key.public_key(), address: "ledger:1".into() };
        let genesis = Genesis {
            ledger_nodes: vec![node],
            window,
            market: MarketConfig::for_test_network(),
            ..Genesis::default()
        };
        let provider_keys: Vec<_> = (0..provider_count).map(|index| derive_key("provider", index)).collect();
        let owner_key = derive_key("owner", 0);
        let create_layout = |(members, bucket_index): (&[usize; 3], u32)| BucketLayout {
            id: BucketId::derive(&owner_key.public_key(), bucket_index),
            members: *members,
            primaries: Primaries(members.map(|index| provider_keys[index].public_key())),
        };
        let buckets = memberships.iter().zip(0..).map(create_layout).collect();
        let guest_key = derive_key("guest", 0);
        Self {
            network: genesis.network_id(),
            genesis,
            provider_keys,
            ledger_key,
            owner_key,
            guest_key,
            buckets,
            max_shard_count: 1,
        }
    }

    pub fn get_provider_id(&self, index: usize) -> ProviderId {
        self.provider_keys[index].public_key()
    }

    pub fn get_provider_index(&self, provider: &ProviderId) -> usize {
        self.provider_keys.iter().position(|key| key.public_key() == *provider).expect("the provider exists")
    }

    /// Returns the key that provider `index` issues to `writer`.
    pub fn derive_writer_key(&self, index: usize, writer: &PublicKey) -> WriterKey {
        WriterSecret::derive(&self.provider_keys[index], &self.network).derive_writer_key(writer)
    }

    /// Returns the authenticator that the writer of `signed` makes for provider `index`.
    pub fn authenticate_entry(&self, index: usize, signed: &SignedEntry) -> Authenticator {
        let header = &signed.entry.header;
        self.derive_writer_key(index, &header.writer).authenticate_entry(&header.id(), &signed.signature)
    }

    pub fn get_bucket(&self, bucket: &BucketId) -> &BucketLayout {
        self.buckets.iter().find(|layout| layout.id == *bucket).expect("the bucket exists")
    }
}

pub fn derive_key(role: &str, index: usize) -> SigningKey {
    SigningKey::from_seed(blake3::hash(format!("{role}/{index}").as_bytes()).as_bytes())
}

/// Returns the secret of the link between two providers. The adversary uses only those of its own links.
pub fn derive_link_secret(first: ProviderId, second: ProviderId) -> bucketlog_protocol::LinkSecret {
    bucketlog_proof::encoding::hash_tagged("simulated link", &(first.min(second), first.max(second))).0
}
