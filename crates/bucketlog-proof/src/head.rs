//! The signed heads of the ledger's history, and the proofs of its records.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::encoding::hash_tagged;
use crate::membership::{Certificate, Configuration, ConfigurationChain, LedgerSigners, NodeSignature};
use crate::mmr::verify_inclusion;
use crate::{
    Canonical, Digest, DirectVerifier, Genesis, NetworkId, Record, Signature, SignatureVerifier, SigningKey,
    VerifyError,
};

/// Takes the place of a single signer's index in the encoding of a certificate. No genesis file has that many nodes.
const CERTIFICATE_TAG: u8 = u8::MAX;

/// The committed size and root of the ledger's history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LedgerHead {
    pub size: u64,
    pub root: Digest,
}

/// Version 1 is that of [`HeadSignature::Single`], so no part of a certificate is valid by itself.
impl Canonical for LedgerHead {
    const DOMAIN: &'static str = "bucketlog/ledger-head/2";
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum HeadSignature {
    Majority(Certificate),
    /// One node of the genesis file, as in releases before 0.4. Only a file may rest on it.
    Single(NodeSignature),
}

/// A record with its path to a signed head.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(try_from = "JsonProof", into = "JsonProof")]
pub struct RecordProof {
    pub record: Record,
    /// Ledger time, in milliseconds since the Unix epoch.
    pub time_ms: u64,
    pub index: u64,
    pub path: Vec<Digest>,
    pub head: LedgerHead,
    pub signature: HeadSignature,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct JsonProof {
    record: Record,
    time_ms: u64,
    index: u64,
    path: Vec<Digest>,
    head: LedgerHead,
    #[serde(skip_serializing_if = "Option::is_none")]
    certificate: Option<Certificate>,
    #[serde(skip_serializing_if = "Option::is_none")]
    node_index: Option<u8>,
    #[serde(skip_serializing_if = "Option::is_none")]
    signature: Option<Signature>,
}

impl LedgerHead {
    /// Returns the signature of a ledger that has only ever had the node `key`.
    pub fn sign_as_only_node(&self, key: &SigningKey, network: &NetworkId) -> HeadSignature {
        let signed = NodeSignature { node_index: 0, signature: key.sign_digest(&self.signing_digest(network)) };
        HeadSignature::Majority(Certificate { changes: ConfigurationChain::default(), signatures: vec![signed] })
    }
}

impl RecordProof {
    /// Returns false for a proof of a release before 0.4.
    pub fn has_certificate(&self) -> bool {
        matches!(self.signature, HeadSignature::Majority(_))
    }

    /// Checks that a majority of the ledger of `genesis` signed a history with the record, and returns it.
    pub fn verify(&self, genesis: &Genesis, verifier: &impl SignatureVerifier) -> Result<&Record, VerifyError> {
        self.verify_certificate(genesis, verifier)?;
        self.verify_path()
    }

    /// Like [`Self::verify`], for a proof in a file, which may have a single signature unless `genesis` forbids that.
    pub fn verify_in_file(&self, genesis: &Genesis) -> Result<(&Record, LedgerSigners), VerifyError> {
        let signers = match &self.signature {
            HeadSignature::Single(signed) if !genesis.requires_majority => {
                let configuration = Configuration::from_genesis(genesis);
                let digest = hash_tagged("bucketlog/ledger-head/1", &(genesis.network_id(), self.head));
                configuration.verify_signature(signed, digest, &DirectVerifier)?;
                configuration.describe_signers(1)
            }
            _ => self.verify_certificate(genesis, &DirectVerifier)?,
        };
        Ok((self.verify_path()?, signers))
    }

    /// Checks that the history of `head` has the record, and returns it. The caller verifies `signature`.
    pub(crate) fn verify_path(&self) -> Result<&Record, VerifyError> {
        verify_inclusion(self.record.hash_leaf(self.time_ms), self.index, self.head.size, &self.path, &self.head.root)?;
        Ok(&self.record)
    }

    fn verify_certificate(
        &self,
        genesis: &Genesis,
        verifier: &impl SignatureVerifier,
    ) -> Result<LedgerSigners, VerifyError> {
        let HeadSignature::Majority(certificate) = &self.signature else {
            return Err(VerifyError::SingleSigner { index: self.index });
        };
        certificate.verify(self.head.signing_digest(&genesis.network_id()), genesis, verifier)
    }
}

impl BorshSerialize for HeadSignature {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        match self {
            Self::Majority(certificate) => BorshSerialize::serialize(&(CERTIFICATE_TAG, certificate), writer),
            Self::Single(signed) => BorshSerialize::serialize(signed, writer),
        }
    }
}

impl BorshDeserialize for HeadSignature {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        Ok(match u8::deserialize_reader(reader)? {
            CERTIFICATE_TAG => Self::Majority(Certificate::deserialize_reader(reader)?),
            node_index => Self::Single(NodeSignature { node_index, signature: Signature::deserialize_reader(reader)? }),
        })
    }
}

impl From<RecordProof> for JsonProof {
    fn from(RecordProof { record, time_ms, index, path, head, signature }: RecordProof) -> Self {
        let (certificate, node_index, signature) = match signature {
            HeadSignature::Majority(certificate) => (Some(certificate), None, None),
            HeadSignature::Single(signed) => (None, Some(signed.node_index), Some(signed.signature)),
        };
        Self { record, time_ms, index, path, head, certificate, node_index, signature }
    }
}

impl TryFrom<JsonProof> for RecordProof {
    type Error = &'static str;

    fn try_from(proof: JsonProof) -> Result<Self, Self::Error> {
        let JsonProof { record, time_ms, index, path, head, certificate, node_index, signature } = proof;
        let signature = match (certificate, node_index, signature) {
            (Some(certificate), None, None) => HeadSignature::Majority(certificate),
            (None, Some(node_index), Some(signature)) => HeadSignature::Single(NodeSignature { node_index, signature }),
            _ => return Err("a ledger proof needs either `certificate`, or `node_index` and `signature`"),
        };
        Ok(Self { record, time_ms, index, path, head, signature })
    }
}
