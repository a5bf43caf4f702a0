//! Disks that predate changes of the ledger's nodes.

use super::*;
use crate::stored_formats::recreate_empty_files;

/// A ledger without providers, whose records are transfers.
pub(super) struct Ledger {
    pub cluster: TestCluster,
    pub operators: Operators,
    /// The indexes of the current nodes.
    pub members: Vec<usize>,
    recipient: User,
}

impl Ledger {
    pub fn start(ledger_node_count: usize) -> Self {
        let options = ClusterOptions { provider_count: 3, ledger_node_count, ..ClusterOptions::default() };
        let cluster = TestCluster::create_stopped(options);
        let mut operators =
            Operators::new(cluster.cluster.network_file(), cluster.cluster.get_nodes(Role::Ledger).cloned());
        operators.processes.iter_mut().for_each(LedgerProcess::start);
        let ledger =
            Self { recipient: cluster.create_user(), cluster, operators, members: (0..ledger_node_count).collect() };
        ledger.wait_until_ready();
        ledger.operators.user.get_key();
        ledger
    }

    pub fn wait_until_ready(&self) {
        self.members.iter().for_each(|index| self.operators.processes[*index].wait_until_ready());
    }

    /// Returns the recipient's new balance.
    pub fn transfer_credit(&mut self) -> Value {
        self.operators.user.get_json(&["account", "transfer", &self.recipient.get_key(), "1"]);
        self.get_balance()
    }

    fn get_balance(&mut self) -> Value {
        self.recipient.network_file = self.operators.user.network_file.clone();
        self.recipient.get_json(&["account"])["balance"].take()
    }

    /// Adds a node, in place of any `old_index`, and returns its index.
    pub fn add_node(&mut self, old_index: Option<usize>) -> usize {
        let index = self.operators.create_node(None);
        self.operators.processes[index].start();
        let addition = vec!["add".into(), self.operators.processes[index].get_identity()];
        let change = old_index.map_or(addition, |old_index| self.operators.describe_replacement(old_index, index));
        self.operators.make_change(&self.members[(self.members.len() - 1) / 2..], &change);
        self.members.retain(|member| Some(*member) != old_index);
        self.members.push(index);
        old_index.into_iter().for_each(|old_index| self.operators.processes[old_index].kill());
        self.wait_until_ready();
        self.operators.update_network_file();
        index
    }

    /// The first nodes share the cluster's file.
    pub fn distribute_network_file(&self, indexes: &[usize]) {
        for index in indexes {
            let own_file = self.operators.processes[*index].node.directory.join("network.json");
            let target = if own_file.exists() { own_file } else { self.cluster.cluster.network_file() };
            fs::copy(self.operators.user.network_file.as_ref().unwrap(), target).unwrap();
        }
    }

    /// Returns a copy of the disk of node `index`.
    pub fn copy_disk(&mut self, index: usize) -> PathBuf {
        let backup = self.operators.user.get_path(&format!("backup-{index}"));
        self.wait_until_ready();
        // A node that has caught up after a restart holds every earlier entry.
        self.operators.restart_nodes(&[index], |_| ());
        self.wait_until_ready();
        self.operators.restart_nodes(&[index], |node| copy_directory(node.data_directory(), backup.clone()));
        self.wait_until_ready();
        backup
    }

    pub fn kill_nodes(&mut self, indexes: &[usize]) {
        indexes.iter().for_each(|index| self.operators.processes[*index].kill());
    }

    pub fn start_nodes(&mut self, indexes: &[usize]) {
        indexes.iter().for_each(|index| self.operators.processes[*index].start());
        for index in indexes {
            let node = &self.operators.processes[*index].node;
            wait_until("the node answers", || (block_on(node.check_health()) != Health::Unreachable).then_some(()));
        }
    }

    /// Acts like a volume rollback: it keeps the inode of the commit file, and leaves no trace on the empty files.
    fn restore_disk(&self, index: usize, backup: PathBuf) {
        let node = &self.operators.processes[index].node;
        let [path, copy] = [&node.data_directory(), &backup].map(|directory| directory.join("raft/log/committed"));
        let original = backup.with_extension("committed");
        fs::rename(&path, &original).unwrap();
        delete_disk(node);
        copy_directory(backup, node.data_directory());
        recreate_empty_files(path.parent().unwrap());
        fs::rename(original, &path).and_then(|()| fs::write(path, fs::read(copy)?)).unwrap();
    }

    /// Loses every disk, restores `backup` on the first member, and starts the members.
    pub fn lose_disks(&mut self, backup: Option<PathBuf>) {
        let members = self.members.clone();
        self.kill_nodes(&Vec::from_iter(0..self.operators.processes.len()));
        members.iter().for_each(|index| delete_disk(&self.operators.processes[*index].node));
        let directory = self.operators.processes[members[0]].node.data_directory();
        backup.into_iter().for_each(|backup| copy_directory(backup, directory.clone()));
        self.start_nodes(&members);
    }

    /// Runs the command without a profile that knows the nodes.
    pub fn accept_loss(&self) {
        let config_file = self.operators.processes[self.members[0]].get_config_file();
        self.cluster.create_user().get_json(&["ledger", "resume", "--accept-data-loss", "--config", &config_file]);
    }

    /// Checks that every member is one of Raft's voters, because any one can fail.
    pub fn check_members(&mut self) {
        for index in self.members.clone() {
            self.wait_until_ready();
            self.kill_nodes(&[index]);
            self.transfer_credit();
            self.start_nodes(&[index]);
        }
        self.wait_until_ready();
    }
}

#[test]
fn first_node_sets_aside_the_history_that_it_started_from_an_old_disk() {
    let mut ledger = Ledger::start(1);
    ledger.transfer_credit();
    let backup = ledger.copy_disk(0);
    (0..2).for_each(|_| _ = ledger.add_node(None));
    let expected_balance = ledger.transfer_credit();
    ledger.kill_nodes(&[0, 1, 2]);
    ledger.restore_disk(0, backup);
    // Its genesis file is old too, so nothing tells it of the other nodes.
    ledger.start_nodes(&[0]);
    ledger.operators.processes[0].wait_until_ready();
    ledger.start_nodes(&[1, 2]);
    ledger.operators.processes[0].wait_for_log("predates configuration 2");
    ledger.members.reverse();
    ledger.wait_until_ready();
    assert_eq!(ledger.get_balance(), expected_balance);
    let files = list_files(&ledger.operators.processes[0].node.data_directory());
    assert!(files.iter().any(|path| path.to_str().unwrap().contains("/corrupt-")));
}

#[test]
fn first_node_answers_nothing_from_a_file_copy_with_an_old_genesis_file() {
    let mut ledger = Ledger::start(1);
    ledger.transfer_credit();
    let backup = ledger.copy_disk(0);
    (0..2).for_each(|_| _ = ledger.add_node(None));
    let expected_balance = ledger.transfer_credit();
    ledger.kill_nodes(&[0, 1, 2]);
    let node = &ledger.operators.processes[0].node;
    delete_disk(node);
    copy_directory(backup, node.data_directory());
    ledger.start_nodes(&[0]);
    ledger.operators.processes[0].wait_for_log("a copy of it that may be old");
    ledger.start_nodes(&[1, 2]);
    ledger.wait_until_ready();
    assert_eq!(ledger.get_balance(), expected_balance);
    let files = list_files(&ledger.operators.processes[0].node.data_directory());
    assert!(!files.iter().any(|path| path.to_str().unwrap().contains("/corrupt-")));
}

#[test]
fn old_disks_wait_for_the_nodes_of_the_known_configuration() {
    let mut ledger = Ledger::start(1);
    ledger.add_node(None);
    let backups = [0, 1].map(|index| ledger.copy_disk(index));
    (0..3).for_each(|_| _ = ledger.add_node(None));
    ledger.distribute_network_file(&[0, 1]);
    let expected_balance = ledger.transfer_credit();
    ledger.kill_nodes(&[0, 1, 2, 3, 4]);
    (0..).zip(backups).for_each(|(index, backup)| ledger.restore_disk(index, backup));
    ledger.start_nodes(&[0, 1]);
    ledger.operators.processes[0].wait_for_log("nodes [2, 3, 4] do not answer");
    ledger.start_nodes(&[2, 3, 4]);
    ledger.wait_until_ready();
    assert_eq!(ledger.get_balance(), expected_balance);
}

/// The state's last snapshot precedes the change, as after a crash just after it.
#[test]
fn restart_after_a_complete_change_needs_no_removed_node() {
    let mut ledger = Ledger::start(2);
    let backup = ledger.copy_disk(1);
    let index = ledger.add_node(Some(0));
    let expected_balance = ledger.transfer_credit();
    ledger.kill_nodes(&[1, index]);
    for index in [1, index] {
        let directory = ledger.operators.processes[index].node.data_directory().join("raft/state");
        fs::remove_dir_all(&directory).unwrap();
        copy_directory(backup.join("raft/state"), directory);
    }
    ledger.start_nodes(&[1, index]);
    ledger.wait_until_ready();
    assert_eq!(ledger.get_balance(), expected_balance);
}

#[test]
fn nodes_with_different_genesis_files_resume_with_one_roster() {
    let mut ledger = Ledger::start(3);
    (0..2).for_each(|_| _ = ledger.add_node(None));
    ledger.distribute_network_file(&[3, 4]);
    // The first three nodes open their files before any node can tell them of the later configuration.
    let members = std::mem::replace(&mut ledger.members, vec![0, 1, 2]);
    ledger.lose_disks(None);
    ledger.operators.processes[..3].iter().for_each(|process| process.wait_for_log("lost their data"));
    [3, 4].into_iter().for_each(|index| delete_disk(&ledger.operators.processes[index].node));
    ledger.start_nodes(&[3, 4]);
    ledger.members = members;
    ledger.accept_loss();
    ledger.wait_until_ready();
    ledger.kill_nodes(&[2, 3, 4]);
    let transfer = ["--timeout", "5s", "account", "transfer", &ledger.recipient.get_key(), "1"];
    ledger.operators.user.assert_failure(&transfer, b"", 4, "unavailable");
    // Under the roster of their genesis file, the two nodes would be a majority.
    let is_leader = |name| ledger.cluster.fetch_page(name, "/metrics").contains("\nbucketlog_ledger_is_leader 1");
    wait_until("no node leads", || (!is_leader("ledger-0") && !is_leader("ledger-1")).then_some(()));
    ledger.start_nodes(&[2, 3, 4]);
    ledger.wait_until_ready();
    ledger.kill_nodes(&[0, 1]);
    ledger.transfer_credit();
}

/// Restores a backup that precedes the replacement of `replaced_count` nodes.
fn check_backup(mut ledger: Ledger, backup: PathBuf, replaced_count: usize) {
    let expected_balance = ledger.get_balance();
    (0..replaced_count).for_each(|_| _ = ledger.add_node(Some(ledger.members[0])));
    ledger.transfer_credit();
    ledger.distribute_network_file(&ledger.members);
    ledger.lose_disks(Some(backup));
    ledger.accept_loss();
    assert_eq!(ledger.get_balance(), expected_balance);
    ledger.check_members();
    ledger.add_node(None);
}

#[test]
fn backup_with_one_consent_resumes_after_all_nodes_were_replaced() {
    let mut ledger = Ledger::start(3);
    ledger.transfer_credit();
    let removal = ["remove".into(), ledger.operators.processes[0].node.id.to_string()];
    assert_eq!(ledger.operators.consent(1, &removal, &[]), "proposed");
    let backup = ledger.copy_disk(2);
    check_backup(ledger, backup, 3);
}

#[test]
fn backup_resumes_after_a_majority_of_its_nodes_was_replaced() {
    let mut ledger = Ledger::start(3);
    let index = ledger.add_node(Some(0));
    ledger.transfer_credit();
    let backup = ledger.copy_disk(index);
    check_backup(ledger, backup, 2);
}

#[test]
fn backup_with_a_withdrawn_approval_resumes_with_the_later_nodes() {
    let mut ledger = Ledger::start(3);
    ledger.add_node(Some(0));
    ledger.transfer_credit();
    let addition = ["add".into(), format!("{}@127.0.0.1:1", SigningKey::generate().public_key())];
    assert_eq!([1, 2].map(|index| ledger.operators.consent(index, &addition, &[])), ["proposed", "approved"]);
    let backup = ledger.copy_disk(2);
    [1, 2].into_iter().for_each(|index| _ = ledger.operators.consent(index, &["withdraw".into()], &[]));
    check_backup(ledger, backup, 1);
}

#[test]
fn ledger_stops_once_a_caller_proves_that_all_its_disks_are_old() {
    let mut ledger = Ledger::start(1);
    let backup = ledger.copy_disk(0);
    (0..2).for_each(|_| _ = ledger.add_node(None));
    ledger.kill_nodes(&[0, 1, 2]);
    ledger.restore_disk(0, backup);
    ledger.start_nodes(&[0]);
    ledger.operators.processes[0].wait_until_ready();
    ledger.operators.user.run_command(&["ledger", "network-file"], b"");
    ledger.operators.processes[0].wait_for_log("nodes [1, 2] do not answer");

    [1, 2].into_iter().for_each(|index| delete_disk(&ledger.operators.processes[index].node));
    ledger.start_nodes(&[1, 2]);
    ledger.accept_loss();
    ledger.check_members();
}

#[test]
fn providers_tell_a_stopped_ledger_of_the_change_that_it_has_lost() {
    let mut ledger = Ledger::start(3);
    start_providers(&ledger.cluster);
    let backup = ledger.copy_disk(1);
    ledger.add_node(Some(0));
    let provider_log = ledger.cluster.cluster.get_node("provider-0").unwrap().directory.join("node.log");
    let has_stored = || fs::read_to_string(&provider_log).unwrap().contains("stored the ledger's nodes");
    wait_until("the provider has stored the nodes", || has_stored().then_some(()));
    ledger.lose_disks(Some(backup));
    let has_learned = || ledger.cluster.fetch_page("ledger-1", "/metrics").contains("bucketlog_ledger_configuration 1");
    wait_until("the node knows the change", || has_learned().then_some(()));
    ledger.accept_loss();
    ledger.check_members();
}

#[test]
fn ledger_that_overrides_a_restoration_needs_only_its_own_nodes() {
    let mut ledger = Ledger::start(3);
    let backup = ledger.copy_disk(0);
    (0..2).for_each(|_| _ = ledger.add_node(None));
    ledger.members.truncate(3);
    ledger.distribute_network_file(&[0]);
    ledger.lose_disks(Some(backup));
    ledger.accept_loss();
    let index = ledger.operators.create_node(None);
    ledger.start_nodes(&[index]);
    let addition = ["add".into(), ledger.operators.processes[index].get_identity()];
    // The command's genesis file has the lost configuration, but it takes the result from the ledger.
    ledger.operators.make_change(&[0, 1], &addition);
    ledger.members.push(index);
    ledger.check_members();
}
