//! The options of `ledger genesis` that set the market's parameters.

use anyhow::{Context as _, Result};
use bucketlog_proof::market::{Allocation, MarketConfig};
use clap::Args;

#[derive(Args)]
#[group(required = true, multiple = false)]
pub struct MarketOptions {
    /// Give an account from `bucketlog account` its initial credits. Repeat it for each account
    #[arg(long, value_name = "ACCOUNT=CREDITS", value_parser = parse_allocation)]
    allocate: Vec<Allocation>,
    /// Give every account test credits, and every provider a stake and an offer
    #[arg(long)]
    test_network: bool,
}

impl MarketOptions {
    pub fn into_config(self) -> MarketConfig {
        if self.test_network { MarketConfig::for_test_network() } else { MarketConfig::with_allocations(self.allocate) }
    }
}

fn parse_allocation(text: &str) -> Result<Allocation> {
    let (account, credits) = text.split_once('=').context("expected ACCOUNT=CREDITS")?;
    Ok(Allocation { account: account.parse()?, credits: credits.parse()? })
}
