//! Receipt disputes, equivocation reports and sanctions in the state machine.

mod audit_harness;
mod challenges;
mod collusion;
mod equivocation;
mod fees;
#[allow(dead_code, reason = "other test programs use the rest")]
#[path = "../fixtures/mod.rs"]
mod fixtures;
mod harness;
mod overdue;
mod receipts;
mod suspension;
mod track_record;
mod version_1;
