//! Tests that run the real `bucketlog` binary against real node processes.

mod access;
mod append_retries;
mod archive;
mod archive_damage;
mod audits;
mod collapse;
mod commands;
mod deletion;
mod deployment;
mod descriptors;
mod disputes;
mod evidence;
mod faults;
mod files;
mod harness;
mod ledger_pruning;
mod ledger_runbook;
mod local_cluster;
mod malformed;
mod market;
mod migration;
mod migration_sdk;
mod repair;
mod salvage;
mod stored_formats;
mod trees;
