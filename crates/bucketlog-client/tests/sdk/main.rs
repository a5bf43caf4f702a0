//! The SDK against mock providers and a mock ledger, over real TLS connections on loopback.

mod appends;
mod collapse;
mod devices;
mod equivocation;
mod linking;
mod migration;
mod mock;
mod reads;
mod receipts;
mod slow_links;
mod state;
