//! How nodes and callers find the ledger's nodes after a change.

use super::old_disks::Ledger;
use super::*;

fn replace_text(path: PathBuf, old_text: &str, new_text: &str) {
    fs::write(&path, fs::read_to_string(&path).unwrap().replace(old_text, new_text)).unwrap();
}

/// Gives the stopped node `index` another port, and returns its old and its new address in quotes.
fn move_node(operators: &mut Operators, index: usize) -> [String; 2] {
    let (address, node) = (operators.spare_nodes.pop().unwrap().address, &mut operators.processes[index].node);
    let addresses = [std::mem::replace(&mut node.address, address), address].map(|address| format!("\"{address}\""));
    replace_text(node.config_file(), &addresses[0], &addresses[1]);
    addresses
}

fn wait_for_address(device: &User, process: &LedgerProcess) {
    let list_members = || String::from_utf8(device.run_command(&["ledger", "members"], b"").stdout).unwrap();
    wait_until("the device lists the address", || list_members().contains(&process.get_identity()).then_some(()));
}

/// Returns a device with a copy of the current genesis file.
fn create_device(ledger: &Ledger) -> User {
    let mut device = User::new(None);
    let path = device.get_path("network.json");
    fs::copy(ledger.cluster.cluster.network_file(), device.network_file.insert(path)).unwrap();
    device
}

#[test]
fn address_that_was_edited_in_every_file_is_published() {
    let mut ledger = Ledger::start(3);
    let device = create_device(&ledger);
    ledger.kill_nodes(&[0, 1, 2]);
    let [old_address, new_address] = move_node(&mut ledger.operators, 0);
    replace_text(ledger.cluster.cluster.network_file(), &old_address, &new_address);
    ledger.start_nodes(&[0, 1, 2]);
    ledger.operators.make_change(&[1, 2], &ledger.operators.describe_replacement(0, 0));
    wait_for_address(&device, &ledger.operators.processes[0]);
}

#[test]
fn address_that_was_edited_before_an_accepted_loss_is_published() {
    let mut ledger = Ledger::start(3);
    let (device, backup) = (create_device(&ledger), ledger.copy_disk(1));
    let index = ledger.add_node(Some(0));
    ledger.kill_nodes(&[1, 2, index]);
    let [old_address, new_address] = move_node(&mut ledger.operators, 2);
    replace_text(ledger.operators.user.network_file.clone().unwrap(), &old_address, &new_address);
    ledger.distribute_network_file(&ledger.members);
    ledger.lose_disks(Some(backup));
    ledger.accept_loss();
    [2, index].into_iter().for_each(|index| wait_for_address(&device, &ledger.operators.processes[index]));
}

#[test]
fn changed_address_survives_a_restart_of_all_nodes() {
    let mut ledger = Ledger::start(3);
    ledger.kill_nodes(&[0]);
    move_node(&mut ledger.operators, 0);
    ledger.start_nodes(&[0]);
    ledger.operators.make_change(&[1, 2], &ledger.operators.describe_replacement(0, 0));
    ledger.operators.restart_nodes(&[0, 1, 2], |_| ());
    ledger.wait_until_ready();
}

#[test]
fn mistyped_address_isolates_no_node() {
    let mut ledger = Ledger::start(3);
    let key = ledger.operators.processes[0].node.id;
    let change = ["replace".into(), key.to_string(), format!("{key}@127.0.0.1:1")];
    assert_eq!([1, 2].map(|index| ledger.operators.consent(index, &change, &[])), ["proposed", "approved"]);
    ledger.check_members();
    [1, 2].into_iter().for_each(|index| _ = ledger.operators.consent(index, &["withdraw".into()], &[]));
    ledger.check_members();
}

#[test]
fn running_provider_and_relay_read_a_replaced_genesis_file() {
    let mut ledger = Ledger::start(1);
    start_providers(&ledger.cluster);
    ledger.cluster.cluster.create_relays(1, None).unwrap();
    block_on(ledger.cluster.cluster.start_node("relay-0")).unwrap();
    crate::relay::wait_for_route(&ledger.cluster, ledger.operators.processes[0].node.address);
    let names = ["provider-0", "relay-0"];
    names.iter().for_each(|name| ledger.cluster.pause_node(name));
    let index = ledger.add_node(Some(0));
    ledger.distribute_network_file(&[0]);
    names.iter().for_each(|name| ledger.cluster.cluster.signal_node(name, rustix::process::Signal::CONT).unwrap());
    let provider_log = ledger.cluster.cluster.get_node(names[0]).unwrap().directory.join("node.log");
    let has_stored = || fs::read_to_string(&provider_log).unwrap().contains("stored the ledger's nodes");
    wait_until("the provider has stored the nodes", || has_stored().then_some(()));
    crate::relay::wait_for_route(&ledger.cluster, ledger.operators.processes[index].node.address);
}

#[test]
fn local_cluster_restarts_after_the_removal_of_a_ledger_node() {
    let options = ClusterOptions { provider_count: 3, ledger_node_count: 3, ..ClusterOptions::default() };
    let cluster = TestCluster::start_with(options);
    let operators = Operators::new(cluster.cluster.network_file(), cluster.cluster.get_nodes(Role::Ledger).cloned());
    operators.make_change(&[1, 2], &["remove".into(), operators.processes[0].node.id.to_string()]);
    cluster.kill_all();
    cluster.start_all();
    cluster.create_owner().user.append_blob(b"after");
}
