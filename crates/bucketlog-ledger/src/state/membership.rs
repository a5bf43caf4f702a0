//! The ledger's own nodes, and their operators' consent to a change of them. See journal/ledger-membership.md.
//!
//! A change is *approved* while a majority of the nodes consents to it. The leader *begins* it once the new node has
//! caught up, which makes it irrevocable, and *certifies* it with the signatures of a majority of the old nodes.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bucketlog_proof::limits::{MAX_CONFIGURATION_CHANGES, MAX_LEDGER_KEYS, MAX_LEDGER_NODES};
use bucketlog_proof::membership::{ConfigurationChain, ConfigurationChange, check_address, count_majority};
use bucketlog_proof::{Member, Membership, PublicKey};
use bucketlog_rpc::ledger::MembershipChange;

use super::store::{Table, TableId};
use super::{ApplyError, Ledger, Outcome, Rejection, RulesVersion, Store, StoreError, Summary};

const MEMBERSHIP: Table<(), MembershipState> = Table::new(TableId::Membership);
/// Its only key is 0.
const ACCEPTED_LOSS: Table<u8, AcceptedLoss> = Table::new(TableId::Membership);
/// For this long, an accepted loss also covers the configurations that callers report later. It must end, because a backup
/// inherits it.
const ACCEPTANCE_PERIOD_MS: u64 = 3_600_000;
/// The uptime after an accepted loss in which providers restore the revocations of devices.
const RESTORATION_PERIOD_MS: u64 = 15_000;

#[derive(Clone, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum MembershipCommand {
    /// Stores the genesis file's nodes before the first consent, and has no effect later.
    Initialize { membership: Membership, retired_keys: Vec<(u8, PublicKey)> },
    /// Replaces the consent of node `sender`, or withdraws it.
    Consent { sender: PublicKey, change: Option<MembershipChange> },
    /// Has no effect unless these are the nodes of the approved change.
    Begin(Vec<Member>),
    /// Has no effect unless it is the change that has begun.
    Certify(ConfigurationChange),
    /// Approves the change to a later configuration, which was certified in a part of the log that is lost. The leader has
    /// verified it. Has no effect while another change is approved.
    Restore(Membership),
    /// Records that an operator has given up the part of the log with the changes up to `membership`.
    ///
    /// With `is_adopted`, it becomes the current configuration. Otherwise [`Self::Restore`] follows. A change that has not
    /// begun may have been withdrawn in the lost part, so its consents end.
    AcceptLoss { membership: Membership, retired_keys: Vec<(u8, PublicKey)>, is_adopted: bool },
    /// Extends the latest accepted loss to the configuration with this number, which a caller has reported since.
    ExtendLoss(u32),
    /// Approves the current nodes again if their addresses are not the signed ones, and no other change is approved.
    Republish,
}

/// The latest [`MembershipCommand::AcceptLoss`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AcceptedLoss {
    pub time_ms: u64,
    pub uptime_ms: u64,
    pub membership_number: u32,
}

impl AcceptedLoss {
    pub(super) fn load(store: &impl Store) -> Result<Option<Self>, StoreError> {
        ACCEPTED_LOSS.get(store, &0)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MembershipState {
    pub current: Membership,
    /// By node index. They all end when a change is certified.
    pub consents: BTreeMap<u8, MembershipChange>,
    /// The nodes after the approved change.
    pub target: Option<Vec<Member>>,
    pub has_begun: bool,
    /// The configuration of `target`, if [`MembershipCommand::Restore`] has approved it.
    pub restored: Option<Membership>,
    /// The index of each key that has ever been approved, and whether it has been in a configuration.
    keys: BTreeMap<PublicKey, (u8, bool)>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum MembershipRejection {
    #[error("key {key} is not one of the ledger's nodes")]
    UnknownNode { key: PublicKey },
    #[error("key {key} is already one of the ledger's nodes; to change its address, replace it with itself")]
    ExistingNode { key: PublicKey },
    #[error("key {key} is retired or invalid, and cannot join; create a new one with `bucketlog ledger init --join`")]
    UnusableKey { key: PublicKey },
    #[error("node {index} already has the address {address}")]
    AddressInUse { index: u8, address: String },
    #[error("the ledger would have {node_count} nodes; it must have 1 to {MAX_LEDGER_NODES}")]
    NodeCount { node_count: usize },
    #[error("the ledger has reached its limit of {MAX_CONFIGURATION_CHANGES} changes or {MAX_LEDGER_KEYS} keys")]
    TooManyChanges,
    #[error("a change of the ledger's nodes has begun, and cannot be cancelled; retry once it is complete")]
    ChangeInProgress,
}

impl MembershipState {
    pub(super) fn load(store: &impl Store) -> Result<Option<Arc<Self>>, StoreError> {
        Ok(MEMBERSHIP.get(store, &())?.map(Arc::new))
    }

    fn new(current: Membership, retired_keys: &[(u8, PublicKey)]) -> Self {
        let keys = current.nodes.iter().map(|node| (node.index, node.key)).chain(retired_keys.iter().copied());
        let keys = keys.map(|(index, key)| (key, (index, true))).collect();
        Self { current, consents: BTreeMap::new(), target: None, has_begun: false, restored: None, keys }
    }

    /// Returns the change to which a majority consents.
    pub fn find_approved_change(&self) -> Option<&MembershipChange> {
        let count_consents = |change| self.consents.values().filter(|other| *other == change).count();
        self.consents.values().find(|change| count_consents(*change) >= count_majority(self.current.nodes.len()))
    }

    fn record_consent(
        &mut self,
        sender: &PublicKey,
        change: Option<&MembershipChange>,
        rules: RulesVersion,
    ) -> Result<(), Rejection> {
        let is_complete =
            if rules >= RulesVersion::V5 { MembershipChange::is_complete } else { MembershipChange::is_listed };
        // A retry is valid even if the change has removed its sender.
        let is_known = |key: &PublicKey| self.keys.get(key).is_some_and(|(_, has_served)| *has_served);
        if change.is_some_and(|change| is_complete(change, &self.current) && change.removed_key.iter().all(is_known)) {
            return Ok(());
        }
        let index = self.current.find_node(sender).ok_or(MembershipRejection::UnknownNode { key: *sender })?.index;
        if self.has_begun && (self.restored.is_some() || change != self.find_approved_change()) {
            return Err(MembershipRejection::ChangeInProgress.into());
        }
        change.map(|change| self.build_target(change)).transpose()?;
        self.consents.remove(&index);
        self.consents.extend(change.map(|change| (index, change.clone())));
        // The operators can thus override a restoration whose nodes no longer exist.
        self.restored = None;
        self.target = self.find_approved_change().map(|change| self.build_target(change)).transpose()?;
        for node in self.target.iter().flatten() {
            self.keys.entry(node.key).or_insert((node.index, false));
        }
        Ok(())
    }

    /// Returns true if `membership` continues the current configuration, and no change is approved.
    pub fn can_restore(&self, membership: &Membership) -> bool {
        let is_later = self.current.get_number() < membership.get_number();
        self.target.is_none() && is_later && self.current.is_compatible_with(membership)
    }

    /// Returns true if the addresses are from an edited genesis file, so that no caller can verify them.
    pub fn can_republish(&self) -> bool {
        let has_capacity = (self.current.get_number() as usize) < MAX_CONFIGURATION_CHANGES;
        self.target.is_none() && has_capacity && self.current.has_edited_addresses()
    }

    fn approve_republication(&mut self) {
        if self.can_republish() {
            let address_version = self.current.get_number() + 1;
            let nodes = self.current.nodes.iter().map(|node| Member { address_version, ..node.clone() });
            self.target = Some(nodes.collect());
        }
    }

    fn accept_loss(&mut self, latest: Self, is_adopted: bool) {
        // No index may have two keys.
        let is_free = |index: &u8| latest.keys.values().all(|(other, _)| other != index);
        self.keys.retain(|_, (index, has_served)| *has_served && !is_adopted || is_free(index));
        self.keys.extend(&latest.keys);
        if is_adopted {
            *self = Self { keys: std::mem::take(&mut self.keys), ..latest };
        } else if !self.has_begun {
            (self.consents, self.target, self.restored) = (BTreeMap::new(), None, None);
        }
    }

    fn approve_restoration(&mut self, membership: &Membership) {
        if self.can_restore(membership) {
            let nodes = membership.changes.0.iter().flat_map(|change| &change.nodes);
            self.keys.extend(nodes.map(|node| (node.key, (node.index, true))));
            (self.target, self.restored) = (Some(membership.nodes.clone()), Some(membership.clone()));
        }
    }

    fn build_target(&self, change: &MembershipChange) -> Result<Vec<Member>, Rejection> {
        let (mut nodes, number) = (self.current.nodes.clone(), self.current.get_number() + 1);
        if let Some(key) = change.removed_key {
            self.current.find_node(&key).ok_or(MembershipRejection::UnknownNode { key })?;
            nodes.retain(|node| node.key != key);
        }
        if let Some((key, address)) = change.added_node.clone() {
            check_address(&address)?;
            if nodes.iter().any(|node| node.key == key) {
                return Err(MembershipRejection::ExistingNode { key }.into());
            }
            if let Some(node) = nodes.iter().find(|node| node.address == address) {
                return Err(MembershipRejection::AddressInUse { index: node.index, address }.into());
            }
            let next_index = self.keys.values().map(|(index, _)| index.saturating_add(1)).max().unwrap_or_default();
            let (index, has_served) = self.keys.get(&key).copied().unwrap_or((next_index, false));
            if key.is_small_order() || has_served && change.removed_key != Some(key) {
                return Err(MembershipRejection::UnusableKey { key }.into());
            }
            nodes.push(Member { index, key, address, address_version: number });
            nodes.sort_by_key(|node| node.index);
        }
        if !(1..=MAX_LEDGER_NODES).contains(&nodes.len()) {
            return Err(MembershipRejection::NodeCount { node_count: nodes.len() }.into());
        }
        if number as usize > MAX_CONFIGURATION_CHANGES
            || nodes.iter().any(|node| node.index as usize >= MAX_LEDGER_KEYS)
        {
            return Err(MembershipRejection::TooManyChanges.into());
        }
        Ok(nodes)
    }

    /// Returns the change that has begun, without signatures.
    pub fn get_begun_change(&self) -> Option<ConfigurationChange> {
        self.target.as_deref().filter(|_| self.has_begun).map(ConfigurationChange::from_members)
    }

    fn certify_change(&mut self, change: &ConfigurationChange) {
        let is_begun = self.get_begun_change().is_some_and(|begun| begun.addresses_hash == change.addresses_hash);
        let Some(nodes) = self.target.take_if(|_| is_begun) else { return };
        self.keys.extend(nodes.iter().map(|node| (node.key, (node.index, true))));
        let changes = self.current.changes.0.iter().chain([change]).cloned().collect();
        self.current = self.restored.take().unwrap_or(Membership { nodes, changes: ConfigurationChain(changes) });
        (self.consents, self.has_begun) = (BTreeMap::new(), false);
    }
}

impl Summary {
    /// Returns the number of the current configuration.
    pub fn get_certified_number(&self) -> u32 {
        self.membership.as_ref().map_or(0, |state| state.current.get_number())
    }

    /// Returns the number of the latest configuration whose loss is accepted.
    pub fn get_accepted_number(&self) -> u32 {
        let restored = self.membership.as_ref().and_then(|state| state.restored.as_ref()).map(Membership::get_number);
        restored.max(self.accepted_loss.map(|loss| loss.membership_number)).unwrap_or_default()
    }

    pub fn has_recently_accepted_loss(&self) -> bool {
        self.accepted_loss.is_some_and(|loss| self.clock.time_ms.saturating_sub(loss.time_ms) < ACCEPTANCE_PERIOD_MS)
    }

    pub fn is_restoring_revocations(&self) -> bool {
        self.accepted_loss.is_some_and(|loss| self.clock.uptime_ms - loss.uptime_ms < RESTORATION_PERIOD_MS)
    }

    /// It needs no store, so a node also uses it on the entries that it has not applied.
    pub fn apply_membership_command(&mut self, command: &MembershipCommand) -> Result<(), Rejection> {
        if let MembershipCommand::AcceptLoss { membership, .. } = command {
            let membership_number = membership.get_number().max(self.get_accepted_number());
            self.accepted_loss =
                Some(AcceptedLoss { time_ms: self.clock.time_ms, uptime_ms: self.clock.uptime_ms, membership_number });
        }
        if let (MembershipCommand::ExtendLoss(number), Some(loss)) = (command, &mut self.accepted_loss) {
            loss.membership_number = loss.membership_number.max(*number);
        }
        let mut state = match (self.membership.as_deref(), command) {
            (Some(state), _) => state.clone(),
            (
                None,
                MembershipCommand::Initialize { membership, retired_keys }
                | MembershipCommand::AcceptLoss { membership, retired_keys, is_adopted: true },
            ) => MembershipState::new(membership.clone(), retired_keys),
            (None, _) => return Ok(()),
        };
        match command {
            MembershipCommand::Initialize { .. } | MembershipCommand::ExtendLoss(_) => {}
            MembershipCommand::Consent { sender, change } => {
                state.record_consent(sender, change.as_ref(), self.rules)?
            }
            MembershipCommand::Begin(nodes) => state.has_begun |= state.target.as_ref() == Some(nodes),
            MembershipCommand::Restore(membership) => state.approve_restoration(membership),
            MembershipCommand::Certify(change) => state.certify_change(change),
            MembershipCommand::AcceptLoss { membership, retired_keys, is_adopted } => {
                state.accept_loss(MembershipState::new(membership.clone(), retired_keys), *is_adopted)
            }
            MembershipCommand::Republish => state.approve_republication(),
        }
        self.membership = Some(Arc::new(state));
        Ok(())
    }
}

impl<S: Store> Ledger<S> {
    pub(super) fn execute_membership_command(&mut self, command: &MembershipCommand) -> Result<Outcome, ApplyError> {
        self.summary.apply_membership_command(command)?;
        if let Some(state) = &self.summary.membership {
            MEMBERSHIP.put(&mut self.store, &(), state);
        }
        if let Some(loss) = &self.summary.accepted_loss {
            ACCEPTED_LOSS.put(&mut self.store, &0, loss);
        }
        Ok(Outcome::Applied)
    }
}
