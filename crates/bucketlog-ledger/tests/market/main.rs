//! The marketplace's rules, on an in-memory store.

mod accounts;
mod agreements;
mod cases;
mod consent;
mod conservation;
mod departure;
mod devices;
mod disputes;
mod framing;
mod growth;
mod harness;
mod lapsed_plans;
mod management;
mod migration;
mod obligations;
mod overdue;
mod payer;
mod plans;
mod release;
mod repair_choice;
mod repair_timeouts;
mod replacement;
mod restoration;
mod retention;
mod rotation;
mod upgrade;
