//! Which nodes make up the ledger, and the signatures of their majority. See journal/ledger-membership.md.
//!
//! The genesis file's nodes are configuration 0. A majority of each configuration signs the next one, and every
//! statement of the ledger carries that chain, so a verifier needs no input but the genesis file.

use std::fmt;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::encoding::hash_tagged;
use crate::error::{check_field, check_limit};
use crate::limits::{MAX_CONFIGURATION_CHANGES, MAX_LEDGER_NODES};
use crate::{Digest, Genesis, NetworkId, PublicKey, Signature, SignatureVerifier, SignedDigest, VerifyError};

/// The longest address: a DNS name, a colon and a port.
pub const MAX_ADDRESS_BYTES: usize = 253 + 6;

/// A ledger node. The genesis file's nodes have their positions as indexes, and each later key gets the next unused one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeKey {
    pub index: u8,
    pub key: PublicKey,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeSignature {
    pub node_index: u8,
    pub signature: Signature,
}

/// A configuration, with the signatures of a majority of the previous one.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ConfigurationChange {
    /// In ascending order of index.
    pub nodes: Vec<NodeKey>,
    /// The [`hash_addresses`] of the nodes. Only callers need them, so proofs omit them.
    pub addresses_hash: Digest,
    pub signatures: Vec<NodeSignature>,
}

/// Configurations 1 to `n`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct ConfigurationChain(pub Arc<[ConfigurationChange]>);

/// The nodes of one configuration. Only a verified chain yields one.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Configuration {
    number: u32,
    nodes: Vec<NodeKey>,
}

/// The signatures of a majority of the last configuration of `changes`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Certificate {
    pub changes: ConfigurationChain,
    pub signatures: Vec<NodeSignature>,
}

/// A ledger node with its address.
#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Member {
    pub index: u8,
    pub key: PublicKey,
    /// `host:port`.
    pub address: String,
    /// The number of the configuration that set `address`.
    pub address_version: u32,
}

/// What a caller needs to reach the last configuration of `changes`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Membership {
    pub nodes: Vec<Member>,
    pub changes: ConfigurationChain,
}

/// Whose signatures a valid file's ledger records rest on. `Display` states it in sentences.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct LedgerSigners {
    /// False only for a proof of release 0.3 or earlier, on a ledger of several nodes.
    pub is_majority: bool,
    /// The configuration's number.
    pub configuration: u32,
    pub signer_count: usize,
    pub node_count: usize,
}

/// Returns the size of the smallest majority.
pub fn count_majority(node_count: usize) -> usize {
    node_count / 2 + 1
}

pub fn hash_addresses(nodes: &[Member]) -> Digest {
    hash_tagged("bucketlog/ledger-addresses/1", nodes)
}

/// Checks that `nodes` are 1 to [`MAX_LEDGER_NODES`] different keys in ascending order of index.
pub fn check_nodes(nodes: &[NodeKey]) -> Result<(), VerifyError> {
    check_limit("ledger node count", nodes.len(), MAX_LEDGER_NODES)?;
    let is_repeated = |(position, node): (usize, &NodeKey)| nodes[..position].iter().any(|other| other.key == node.key);
    if nodes.is_empty() || !nodes.is_sorted_by(|a, b| a.index < b.index) || nodes.iter().enumerate().any(is_repeated) {
        return Err(to_malformed("nodes is empty, repeats a key, or is not in ascending order of index"));
    }
    Ok(())
}

/// Checks that `address` is a `host:port` that is safe to print.
pub fn check_address(address: &str) -> Result<(), VerifyError> {
    check_limit("address length", address.len(), MAX_ADDRESS_BYTES)?;
    let is_host_byte = |byte: u8| byte.is_ascii_alphanumeric() || b".-_:[]".contains(&byte);
    let is_valid = |(host, port): (&str, &str)| !host.is_empty() && port.parse::<u16>().is_ok();
    if address.bytes().all(is_host_byte) && address.rsplit_once(':').is_some_and(is_valid) {
        return Ok(());
    }
    Err(to_malformed(format!("address {address:?} is not HOST:PORT")))
}

impl ConfigurationChange {
    /// Returns the change to `nodes`, without signatures.
    pub fn from_members(nodes: &[Member]) -> Self {
        let (keys, addresses_hash) = (nodes.iter().map(Member::to_node_key).collect(), hash_addresses(nodes));
        Self { nodes: keys, addresses_hash, signatures: Vec::new() }
    }

    /// Returns the message by which a node of configuration `number - 1` makes this configuration `number`.
    pub fn hash_message(&self, network: &NetworkId, number: u32) -> Digest {
        hash_tagged("bucketlog/ledger-configuration/1", &(network, number, &self.nodes, self.addresses_hash))
    }
}

impl ConfigurationChain {
    /// Returns the number of the last configuration.
    pub fn get_number(&self) -> u32 {
        self.0.len() as u32
    }

    /// Checks each change from the keys of `genesis` on, and returns the last configuration.
    pub fn verify(&self, genesis: &Genesis, verifier: &impl SignatureVerifier) -> Result<Configuration, VerifyError> {
        check_limit("configuration change count", self.0.len(), MAX_CONFIGURATION_CHANGES)?;
        let (network, mut configuration) = (genesis.network_id(), Configuration::from_genesis(genesis));
        for change @ ConfigurationChange { nodes, signatures, .. } in &*self.0 {
            check_nodes(nodes)?;
            configuration.number += 1;
            let digest = change.hash_message(&network, configuration.number);
            configuration.verify_majority(signatures.iter().map(|signed| Ok((*signed, digest))), verifier)?;
            configuration.nodes.clone_from(nodes);
        }
        Ok(configuration)
    }
}

impl Configuration {
    pub(crate) fn from_genesis(genesis: &Genesis) -> Self {
        let nodes = (0..=u8::MAX).zip(&genesis.ledger_nodes).map(|(index, node)| NodeKey { index, key: node.key });
        Self { number: 0, nodes: nodes.collect() }
    }

    /// Checks that `signatures` are the smallest majority, in ascending order of node index, each valid for its digest.
    pub(crate) fn verify_majority(
        &self,
        signatures: impl ExactSizeIterator<Item = Result<(NodeSignature, Digest), VerifyError>>,
        verifier: &impl SignatureVerifier,
    ) -> Result<(), VerifyError> {
        check_field("ledger signature count", count_majority(self.nodes.len()), signatures.len())?;
        let mut previous_index = None;
        for item in signatures {
            let (signed, digest) = item?;
            if previous_index.replace(signed.node_index) >= Some(signed.node_index) {
                return Err(to_malformed("signatures are not in ascending order of node_index"));
            }
            self.verify_signature(&signed, digest, verifier)?;
        }
        Ok(())
    }

    pub(crate) fn verify_signature(
        &self,
        &NodeSignature { node_index, signature }: &NodeSignature,
        digest: Digest,
        verifier: &impl SignatureVerifier,
    ) -> Result<(), VerifyError> {
        let node = self.nodes.iter().find(|node| node.index == node_index);
        let node = node.ok_or_else(|| to_malformed(format!("signer {node_index} is not one of its nodes")))?;
        verifier.verify_signature(&SignedDigest { signer: node.key, digest, signature })
    }

    pub(crate) fn describe_signers(&self, signer_count: usize) -> LedgerSigners {
        let (configuration, node_count) = (self.number, self.nodes.len());
        LedgerSigners {
            is_majority: signer_count >= count_majority(node_count),
            configuration,
            signer_count,
            node_count,
        }
    }
}

impl Certificate {
    /// Checks that a majority of a configuration of the ledger of `genesis` signed `digest`.
    pub fn verify(
        &self,
        digest: Digest,
        genesis: &Genesis,
        verifier: &impl SignatureVerifier,
    ) -> Result<LedgerSigners, VerifyError> {
        let configuration = self.changes.verify(genesis, verifier)?;
        configuration.verify_majority(self.signatures.iter().map(|signed| Ok((*signed, digest))), verifier)?;
        Ok(configuration.describe_signers(self.signatures.len()))
    }
}

impl Member {
    pub fn to_node_key(&self) -> NodeKey {
        NodeKey { index: self.index, key: self.key }
    }

    /// Returns this node's address in `local_nodes`, which are a genesis file's, unless the ledger has set a later one.
    pub fn select_address<'a>(&'a self, local_nodes: &'a [Self]) -> &'a str {
        let is_usable = |local: &&Self| local.key == self.key && local.address_version >= self.address_version;
        &local_nodes.iter().find(is_usable).unwrap_or(self).address
    }
}

impl Membership {
    pub fn get_number(&self) -> u32 {
        self.changes.get_number()
    }

    pub fn find_node(&self, key: &PublicKey) -> Option<&Member> {
        self.nodes.iter().find(|node| node.key == *key)
    }

    /// Returns true if `nodes` differ from those that the last change signed.
    pub fn has_edited_addresses(&self) -> bool {
        self.changes.0.last().is_some_and(|change| change.addresses_hash != hash_addresses(&self.nodes))
    }

    /// Returns true if one of the two chains continues the other.
    pub fn is_compatible_with(&self, other: &Self) -> bool {
        self.changes.0.iter().zip(&*other.changes.0).all(|(own, other)| own.addresses_hash == other.addresses_hash)
    }

    /// Checks that `nodes` are a configuration after the first, with the addresses that the ledger of `genesis` signed.
    pub fn verify(&self, genesis: &Genesis, verifier: &impl SignatureVerifier) -> Result<(), VerifyError> {
        let signed_hash = self.changes.0.last().map(|change| change.addresses_hash);
        check_field("addresses_hash", signed_hash, Some(hash_addresses(&self.nodes)))?;
        self.verify_keys(genesis, verifier)
    }

    /// Like [`Self::verify`], for a genesis file's membership, whose addresses its user may have edited.
    pub fn verify_keys(&self, genesis: &Genesis, verifier: &impl SignatureVerifier) -> Result<(), VerifyError> {
        let configuration = self.changes.verify(genesis, verifier)?;
        if !self.nodes.iter().map(Member::to_node_key).eq(configuration.nodes) {
            return Err(to_malformed("nodes differ from the last configuration of changes"));
        }
        self.nodes.iter().try_for_each(|node| check_address(&node.address))
    }

    /// Applies [`Member::select_address`] to each node.
    pub fn with_local_addresses(mut self, local_nodes: &[Member]) -> Self {
        self.nodes.iter_mut().for_each(|node| node.address = node.select_address(local_nodes).to_owned());
        self
    }

    /// Lists the nodes of configurations 0 to this one that are not in this one. They never return.
    pub fn list_retired_nodes(&self, genesis: &Genesis) -> Vec<NodeKey> {
        let mut nodes = Configuration::from_genesis(genesis).nodes;
        nodes.extend(self.changes.0.iter().flat_map(|change| &change.nodes));
        nodes.retain(|node| self.find_node(&node.key).is_none());
        nodes.sort_by_key(|node| node.index);
        nodes.dedup();
        nodes
    }
}

impl LedgerSigners {
    /// Returns whichever is easier to forge: a single signature, or else the earlier configuration.
    pub fn select_weaker(self, other: Self) -> Self {
        std::cmp::min_by_key(self, other, |signers| (signers.is_majority, signers.configuration))
    }
}

impl fmt::Display for LedgerSigners {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { is_majority, configuration, signer_count, node_count } = self;
        if *is_majority {
            let signers = format!("{signer_count} of the {node_count} nodes of configuration {configuration}");
            return write!(formatter, "A majority of the ledger signed its records: {signers}.");
        }
        write!(
            formatter,
            "A ledger record in it is signed by ONLY ONE of the {node_count} nodes, as in releases before 0.4. Whoever \
             holds that node's key could have forged it."
        )
    }
}

fn to_malformed(reason: impl ToString) -> VerifyError {
    VerifyError::Malformed { format: "ledger configuration", reason: reason.to_string() }
}
