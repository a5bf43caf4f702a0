//! Random faults that stay within the fault model: each bucket has at most one primary that lost disk state.

use std::collections::{BTreeMap, BTreeSet};

use bucketlog_proof::BucketId;
use bucketlog_protocol::Pending;

use crate::cluster::Cluster;
use crate::disk::Image;
use crate::network::NetworkConditions;
use crate::packet::Node;
use crate::provider::MachineConditions;
use crate::scenario::CLIENT_COUNT;

const HOUR_MS: i64 = 3_600_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    Restart,
    PowerOff,
    /// Cuts the power of all providers at once, and restarts them.
    Blackout,
    Pause,
    /// Blocks one link, in one direction or both.
    CutLink,
    Isolate,
    DegradeNetwork,
    SkewClock,
    SlowDisk,
    FillDisk,
    LedgerOutage,
    LagFeed,
    /// Replaces a disk with an empty one or a backup.
    LoseDisk,
    /// Limits some or all links from one provider to the others.
    LimitBandwidth,
    /// Cuts one provider off from the ledger only.
    CutLedgerLink,
}

impl Fault {
    /// The faults of every scenario.
    pub const ALL: [Self; 13] = [
        Self::Restart,
        Self::PowerOff,
        Self::Blackout,
        Self::Pause,
        Self::CutLink,
        Self::Isolate,
        Self::DegradeNetwork,
        Self::SkewClock,
        Self::SlowDisk,
        Self::FillDisk,
        Self::LedgerOutage,
        Self::LagFeed,
        Self::LoseDisk,
    ];
}

/// The latest loss of disk state.
struct DiskLoss {
    provider: usize,
    /// The provider's incarnation on the ledger at the time.
    incarnation: u32,
    is_detected: bool,
    /// The rounds that the provider must hold again, which are known once it has registered an incarnation.
    decided_rounds: Option<BTreeMap<BucketId, u64>>,
}

#[derive(Default)]
pub(crate) struct FaultInjector {
    /// The faults that are in force, each with its provider.
    active_faults: Vec<(Fault, usize)>,
    backups: Vec<(usize, Image)>,
    disk_loss: Option<DiskLoss>,
}

impl FaultInjector {
    pub fn inject_fault(&mut self, fault: Fault, cluster: &mut Cluster) {
        let provider_count = cluster.providers.len();
        let mut index = cluster.env.random.draw_index(provider_count);
        cluster.env.trace_event(|| format!("fault {fault:?} at provider {index}"));
        let (random, provider) = (&mut cluster.env.random, &mut cluster.providers[index]);
        let own_node = Node::Provider(index);
        let nodes = (0..provider_count).map(Node::Provider).chain((0..CLIENT_COUNT).map(Node::Client));
        let other_nodes: Vec<Node> = nodes.chain([Node::Ledger]).filter(|node| *node != own_node).collect();
        match fault {
            Fault::Restart => return cluster.restart_provider(index),
            Fault::Blackout => return (0..provider_count).for_each(|index| cluster.restart_provider(index)),
            Fault::PowerOff => cluster.cut_power(index),
            Fault::Pause => provider.is_paused = true,
            Fault::CutLink => {
                let other_node = random.draw_value(&other_nodes);
                let links = [(own_node, other_node), (other_node, own_node)];
                cluster.env.network.blocked_links.extend(random.draw_value(&[&links[..1], &links[1..], &links[..]]));
            }
            Fault::LimitBandwidth => {
                let bytes_per_second = random.draw_value(&[125_000, 625_000, 2_000_000]);
                let links = (0..provider_count).filter(|_| random.draw_bool(0.8)).map(|peer| (index, peer));
                cluster.env.network.bytes_per_second.extend(links.map(|link| (link, bytes_per_second)));
            }
            Fault::CutLedgerLink => cluster.cut_link(own_node, Node::Ledger),
            Fault::Isolate => other_nodes.into_iter().for_each(|node| cluster.cut_link(own_node, node)),
            Fault::DegradeNetwork => {
                cluster.env.network.conditions = NetworkConditions {
                    max_delay_us: random.draw_value(&[2_000, 30_000, 300_000]),
                    loss_probability: random.draw_value(&[0.0, 0.05, 0.3]),
                    duplicate_probability: random.draw_value(&[0.0, 0.2]),
                    straggler_probability: random.draw_value(&[0.0, 0.05, 0.3]),
                };
            }
            // Clocks stay wrong when the other faults end.
            Fault::SkewClock => {
                return provider.conditions.clock_offset_ms = random.draw_value(&[-HOUR_MS, -300, 300, HOUR_MS]);
            }
            Fault::SlowDisk => provider.conditions.max_sync_delay_us = random.draw_value(&[30_000, 1_000_000]),
            Fault::FillDisk => provider.disk.0.borrow_mut().is_full = true,
            Fault::LedgerOutage => cluster.ledger.is_available = false,
            Fault::LagFeed => provider.conditions.feed_lag_ms = random.draw_value(&[100, 1_000, 60_000]),
            Fault::LoseDisk => index = self.lose_disk(index, cluster),
        }
        self.active_faults.push((fault, index));
    }

    /// Ends one random fault, if any is in force.
    pub fn repair_fault(&mut self, cluster: &mut Cluster) {
        if self.active_faults.is_empty() {
            return;
        }
        let (fault, index) = self.active_faults.swap_remove(cluster.env.random.draw_index(self.active_faults.len()));
        cluster.env.trace_event(|| format!("repair {fault:?} at provider {index}"));
        let (provider, own_node) = (&mut cluster.providers[index], Node::Provider(index));
        match fault {
            Fault::Restart | Fault::Blackout | Fault::SkewClock => unreachable!("{fault:?} needs no repair"),
            Fault::PowerOff => cluster.power_on(index),
            Fault::Pause => provider.is_paused = false,
            Fault::LimitBandwidth => cluster.env.network.bytes_per_second.retain(|(sender, _), _| *sender != index),
            Fault::CutLink | Fault::Isolate | Fault::CutLedgerLink => {
                cluster
                    .env
                    .network
                    .blocked_links
                    .retain(|(sender, recipient)| ![*sender, *recipient].contains(&own_node));
            }
            Fault::DegradeNetwork => cluster.env.network.conditions = NetworkConditions::default(),
            Fault::SlowDisk => provider.conditions.max_sync_delay_us = MachineConditions::default().max_sync_delay_us,
            Fault::FillDisk => provider.disk.0.borrow_mut().is_full = false,
            Fault::LedgerOutage => cluster.ledger.is_available = true,
            Fault::LagFeed => provider.conditions.feed_lag_ms = 0,
            Fault::LoseDisk => {
                if let Some(loss) = self.disk_loss.as_mut().filter(|loss| !loss.is_detected) {
                    // The provider may have recovered once already, after its feed showed a later incarnation.
                    let incarnation =
                        cluster.ledger.get_incarnation(&cluster.env.topology.get_provider_id(loss.provider));
                    *loss = DiskLoss { provider: loss.provider, incarnation, is_detected: true, decided_rounds: None };
                    cluster.detect_rollback(loss.provider);
                    cluster.power_on(loss.provider);
                }
            }
        }
    }

    pub fn repair_all_faults(&mut self, cluster: &mut Cluster) {
        while !self.active_faults.is_empty() {
            self.repair_fault(cluster);
        }
    }

    pub fn create_backup(&mut self, cluster: &mut Cluster) {
        let index = cluster.env.random.draw_index(cluster.providers.len());
        self.backups.push((index, cluster.providers[index].create_backup()));
    }

    /// Returns true if a provider has ever lost disk state.
    pub fn has_lost_disk(&self) -> bool {
        self.disk_loss.is_some()
    }

    /// Lists the primaries of `bucket` that count as faulty: one that does not hold the bucket again, and those that
    /// abstain from a round because they may have forgotten their vote.
    pub fn list_faulty_primaries(&mut self, cluster: &Cluster, bucket: &BucketId) -> BTreeSet<usize> {
        let recovering_provider = self.find_recovering_provider(cluster);
        let is_faulty = |index: &usize| {
            let image = &cluster.providers[*index].disk.0.borrow().durable;
            let state = image.buckets.get(bucket).map(|stored| &stored.state);
            let is_behind = |loss: &DiskLoss| {
                let decided_round = match loss.decided_rounds.as_ref().and_then(|rounds| rounds.get(bucket)) {
                    Some(round) => *round,
                    None => cluster.env.checker.get_history(bucket).get_decided_round(),
                };
                image.incarnation <= loss.incarnation
                    || state.is_none_or(|state| state.info.incarnation < image.incarnation)
                    || image.get_round(bucket) < decided_round
            };
            recovering_provider == Some(*index) && self.disk_loss.as_ref().is_some_and(is_behind)
                || state.and_then(|state| state.pending.as_ref()).is_some_and(Pending::is_vote_uncertain)
        };
        cluster.env.checker.list_members(bucket).into_iter().filter(is_faulty).collect()
    }

    /// Returns the provider that lost disk state, until it durably holds all that was decided before it recovered.
    fn find_recovering_provider(&mut self, cluster: &Cluster) -> Option<usize> {
        let loss = self.disk_loss.as_mut()?;
        let disk = cluster.providers[loss.provider].disk.0.borrow();
        let image = &disk.durable;
        let buckets = cluster.env.checker.list_buckets(loss.provider);
        let get_buckets = || buckets.iter().copied();
        let is_voting = |bucket| {
            image.buckets.get(&bucket).is_some_and(|stored| stored.state.info.incarnation == image.incarnation)
        };
        if image.incarnation <= loss.incarnation || !get_buckets().all(is_voting) {
            return Some(loss.provider);
        }
        let get_round = |bucket| (bucket, cluster.env.checker.get_history(&bucket).get_decided_round());
        let decided_rounds = loss.decided_rounds.get_or_insert_with(|| get_buckets().map(get_round).collect());
        let is_lagging =
            |(bucket, round): (&BucketId, &u64)| buckets.contains(bucket) && image.get_round(bucket) < *round;
        decided_rounds.iter().any(is_lagging).then_some(loss.provider)
    }

    /// Replaces the disk of provider `index`, or of the one that is still recovering. Returns that provider.
    fn lose_disk(&mut self, index: usize, cluster: &mut Cluster) -> usize {
        let provider = self.find_recovering_provider(cluster).unwrap_or(index);
        let backups: Vec<_> = self.backups.iter().filter(|(owner, _)| *owner == provider).collect();
        let random = &mut cluster.env.random;
        let backup = random.choose_recent(&backups).filter(|_| random.draw_bool(0.7));
        let image = backup.map_or_else(Image::default, |(_, image)| image.clone());
        // Until it is detected, a rollback is a Byzantine fault, and the model allows only one of those.
        let is_detected = image.incarnation == 0 || cluster.adversary.is_some() || random.draw_bool(0.5);
        let incarnation = cluster.ledger.get_incarnation(&cluster.env.topology.get_provider_id(provider));
        let loss = DiskLoss { provider, incarnation, is_detected, decided_rounds: None };
        self.disk_loss = Some(loss);
        cluster.replace_disk(provider, image, is_detected);
        cluster.power_on(provider);
        provider
    }
}
