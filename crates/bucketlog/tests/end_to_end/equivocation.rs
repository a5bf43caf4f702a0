//! Evidence of equivocation, against real processes.

use bucketlog::cluster::ClusterOptions;
use bucketlog_proof::dispute::DisputeOperation;
use bucketlog_proof::equivocation::{ConflictingVotes, Equivocation};
use bucketlog_proof::{
    BatchPosition, Digest, Operation, RoundValue, SigningKey, Statement, StatementSignature, Transaction,
};

use crate::harness::{TestCluster, block_on, wait_until};
use crate::migration_sdk::create_client;

#[test]
fn dispute_writes_the_evidence_against_an_equivocator_that_a_repair_has_replaced() {
    let cluster = TestCluster::start_with(ClusterOptions {
        provider_count: 4,
        ledger_node_count: 1,
        ..ClusterOptions::default()
    });
    let user = cluster.create_user();
    let created = user.get_json(&["init"]);
    let (bucket, provider) = (serde_json::from_value(created["bucket"].clone()).unwrap(), &created["providers"][0]);
    let node = cluster.cluster.get_node(provider.as_str().unwrap()).unwrap();
    let key = bucketlog::files::load_key(&node.config_file().with_file_name("node.key")).unwrap();
    let network = cluster.cluster.genesis().network_id();
    let values = [1, 2].map(|byte| RoundValue { bucket, epoch: 0, round: 1, proposal: Digest([byte; 32]) });
    let position = BatchPosition { incarnation: 1, boot_id: 1, journal_sequence: 1 };
    let signatures = values.map(|value| {
        StatementSignature::sign_statements([Statement::Vote(value)].iter(), &key, &network, position).remove(0)
    });
    let statements = Equivocation::Votes(ConflictingVotes { values, signatures });
    let operation = Operation::Dispute(DisputeOperation::ReportEquivocation(Box::new(statements)));
    let transaction = Transaction::sign(operation, &SigningKey::generate(), &network);
    block_on(async { create_client(&cluster).ledger().submit(&transaction).await.unwrap() });
    wait_until("the profile knows the repaired epoch", || {
        let head: serde_json::Value =
            serde_json::from_slice(&user.run_command(&["head", "--json"], b"").stdout).ok()?;
        (!head["providers"].as_array()?.contains(provider)).then_some(())
    });

    let result = user.get_json(&["dispute"]);
    let [evidence] = &result["evidence"].as_array().unwrap()[..] else { panic!("expected one file: {result}") };
    assert_eq!((&evidence["provider"], evidence["kind"].as_str()), (provider, Some("equivocation")));
}
