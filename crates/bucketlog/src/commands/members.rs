//! `ledger members`, `network-file`, `add`, `remove`, `replace` and `withdraw`.

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use bucketlog::files::format_genesis;
use bucketlog::node::NodeSetup;
use bucketlog_client::{Error as ClientError, MemoryStore};
use bucketlog_ledger::LedgerConfig;
use bucketlog_proof::membership::count_majority;
use bucketlog_proof::{Genesis, LedgerNode, Member, PublicKey};
use bucketlog_rpc::ledger::{MembershipChange, MembershipStatus};
use bucketlog_rpc::{LedgerClient, LedgerError};
use futures::future::join_all;
use serde_json::{Value, json};
use tokio::time::sleep;

use crate::arguments::ConsentOptions;
use crate::context::Context;
use crate::output::{print_diagnostic, write_stdout};

const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// A current node that lacks a committed consent for this long does not merely lag.
const MAX_NODE_LAG: Duration = Duration::from_secs(5);
const RESTORATION_TIMEOUT: Duration = Duration::from_secs(60);
const STATUS_TIMEOUT: Duration = Duration::from_secs(2);

pub async fn list_members(context: &Context) -> Result<()> {
    let ledger = create_ledger_client(context, &context.load_genesis()?)?;
    let status = ledger.fetch_membership_status().await.map_err(ClientError::from)?;
    let get_role = async |node: &Member| {
        let status = ledger.with_timeout(STATUS_TIMEOUT).get_node_status(node.index.into()).await;
        let is_known = |role: &&str| status.as_ref().is_ok_and(|status| status.role == *role);
        ["leader", "follower", "candidate", "recovering"].into_iter().find(is_known).unwrap_or("unreachable")
    };
    let membership = ledger.get_membership();
    let roles = join_all(membership.nodes.iter().map(get_role)).await;
    let (mut text, mut nodes) = (format!("Configuration {}", membership.get_number()), Vec::new());
    for (Member { index, key, address, .. }, role) in membership.nodes.iter().zip(roles) {
        text += &format!("\n{index:>3}  {key}@{address}  {role}");
        nodes.push(json!({ "index": index, "key": key, "address": address, "role": role }));
    }
    let mut changes: Vec<&MembershipChange> = Vec::new();
    for (_, change) in &status.consents {
        changes.extend(Some(change).filter(|change| !changes.contains(change)));
    }
    let (changes, descriptions): (Vec<Value>, Vec<String>) =
        changes.into_iter().map(|change| describe_change(change, &status)).unzip();
    text.extend(descriptions.iter().map(|description| format!("\n{description}")));
    context.print_result(json!({ "configuration": membership.get_number(), "nodes": nodes, "changes": changes }), &text)
}

/// Needs no current node, so that the addresses in a stopped ledger's files can be edited.
pub async fn print_network_file(context: &Context) -> Result<()> {
    let genesis = context.load_genesis()?;
    let ledger = create_ledger_client(context, &genesis)?;
    ledger.get_status().await.map_err(ClientError::from)?;
    ledger.confirm_membership().await;
    let membership = Some((*ledger.get_membership()).clone()).filter(|membership| membership.get_number() > 0);
    write_stdout(format_genesis(&Genesis { membership, ..genesis }).as_bytes())
}

pub async fn consent_to_change(
    context: &Context,
    removed_key: Option<PublicKey>,
    added_node: Option<LedgerNode>,
    options: &ConsentOptions,
) -> Result<()> {
    let NodeSetup { key, genesis, .. } = NodeSetup::<LedgerConfig>::load(&options.config)?;
    let change = MembershipChange { removed_key, added_node: added_node.map(|node| (node.key, node.address)) };
    bucketlog_ledger::consent_to_change(&key, &genesis, Some(change.clone())).await.map_err(ClientError::from)?;
    let (ledger, mut previous_text, mut consent_time) =
        (create_ledger_client(context, &genesis)?, String::new(), Instant::now());
    loop {
        match ledger.fetch_membership_status().await {
            Ok(status) => {
                let (json, text) = describe_change(&change, &status);
                let own_index = status.membership.find_node(&key.public_key()).map(|node| node.index);
                let has_consent = change.is_complete(&status.membership)
                    || status.consents.iter().any(|(index, other)| Some(*index) == own_index && *other == change);
                if has_consent && (!options.wait || json["state"] == "complete") {
                    return context.print_result(json, &text);
                }
                if has_consent {
                    consent_time = Instant::now();
                    if std::mem::replace(&mut previous_text, text.clone()) != text {
                        print_diagnostic(&text);
                    }
                }
                ensure!(
                    consent_time.elapsed() < MAX_NODE_LAG,
                    "the consent has been withdrawn, or another change has ended it; see `bucketlog ledger members`"
                );
            }
            Err(LedgerError::Unavailable(reason)) if options.wait => {
                print_diagnostic(&format!("waiting: {reason}"));
                consent_time = Instant::now();
            }
            Err(error) => return Err(ClientError::from(error).into()),
        }
        sleep(POLL_INTERVAL).await;
    }
}

pub async fn withdraw_consent(context: &Context, config_file: &Path) -> Result<()> {
    let NodeSetup { key, genesis, .. } = NodeSetup::<LedgerConfig>::load(config_file)?;
    bucketlog_ledger::consent_to_change(&key, &genesis, None).await.map_err(ClientError::from)?;
    context.print_result(json!({ "key": key.public_key() }), "This node consents to no change.")
}

/// Tells the ledger of any later nodes that the profile has stored. Providers do the same once a minute.
///
/// It then waits until the ledger runs with them, because it may tolerate no failure before that.
pub(super) async fn restore_stored_nodes(context: &Context, genesis: &Genesis) -> Result<()> {
    let ledger = create_ledger_client(context, genesis)?;
    ledger.get_status().await.map_err(ClientError::from)?;
    let start_time = Instant::now();
    loop {
        ledger.confirm_membership().await;
        let is_complete = |status: MembershipStatus| {
            let nodes = &ledger.get_membership().nodes;
            status.participants.iter().map(|node| node.key).eq(nodes.iter().map(|node| node.key))
        };
        if ledger.fetch_membership_status().await.is_ok_and(is_complete) {
            return Ok(());
        }
        ensure!(
            start_time.elapsed() < RESTORATION_TIMEOUT,
            "a change of the nodes is unfinished; keep all nodes of `bucketlog ledger members` running"
        );
        sleep(POLL_INTERVAL).await;
    }
}

fn create_ledger_client(context: &Context, genesis: &Genesis) -> Result<LedgerClient> {
    Ok(context.create_client(genesis.clone(), Arc::new(MemoryStore::default()))?.ledger().clone())
}

fn describe_change(change: &MembershipChange, status: &MembershipStatus) -> (Value, String) {
    let membership = &status.membership;
    let indexes: Vec<u8> =
        status.consents.iter().filter(|(_, other)| other == change).map(|(index, _)| *index).collect();
    let (count, required_count) = (indexes.len(), count_majority(membership.nodes.len()));
    let is_leaving = |node: &Member| Some(node.key) == change.removed_key && membership.find_node(&node.key).is_none();
    let (state, progress) = match change.is_complete(membership) {
        true if !status.participants.iter().any(is_leaving) => {
            ("complete", format!("It is complete, in configuration {}.", membership.get_number()))
        }
        is_certified if is_certified || status.has_begun && count >= required_count => {
            ("begun", "It has begun. Keep the old and the new nodes running.".to_owned())
        }
        _ if count >= required_count => {
            ("approved", "It is approved, and begins once any new node and a majority are current.".to_owned())
        }
        _ => ("proposed", format!("Nodes {indexes:?} consent, and {required_count} must.")),
    };
    let added_node = change.added_node.as_ref().map(|(key, address)| format!("{key}@{}", address.escape_debug()));
    let action = match (change.removed_key, &added_node) {
        (Some(key), Some(node)) => format!("replace {key} {node}"),
        (Some(key), None) => format!("remove {key}"),
        (None, node) => format!("add {}", node.as_deref().unwrap_or_default()),
    };
    let json = json!({ "removed_key": change.removed_key, "added_node": added_node, "consenting_indexes": indexes, "state": state });
    (json, format!("Change: {action}\n  {progress}"))
}
