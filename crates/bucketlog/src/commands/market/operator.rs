//! The commands with which an operator manages a provider's listing.

use std::sync::Arc;

use anyhow::{Context as _, Result, ensure};
use bucketlog::files::load_key;
use bucketlog::node::NodeSetup;
use bucketlog_client::{Client, MemoryStore};
use bucketlog_proof::limits::MAX_BUCKETS_PER_TRANSACTION;
use bucketlog_proof::market::{Listing, MarketAction, MarketConfig, Offer, Prices};
use bucketlog_proof::{Credits, ProviderId, ProviderStatus, SigningKey};
use bytesize::ByteSize;
use serde_json::json;

use super::arguments::{OfferOptions, OperatorCommand, ProviderSelector};
use super::providers::{describe_faults, listing_to_json};
use crate::context::Context;

/// A provider with less in its own account may be unable to pay the deposit of a challenge against a peer.
const MIN_PROVIDER_BALANCE: Credits = Credits::from_whole(1);

pub async fn run_operator_command(context: &Context, command: OperatorCommand) -> Result<()> {
    use OperatorCommand::{Exit, Offer, Prune, Stake, Status, Unstake, Withdraw};
    let selector = command.selector();
    let (client, provider) = connect_to_ledger(context, selector)?;
    let listing = find_listing(&client, provider).await?;
    ensure!(
        !(listing.is_exiting && matches!(command, Stake { .. } | Offer { .. })),
        "this provider has run `provider exit`, which is final, so it takes no stake and no offer; set up a new one"
    );
    let (action, mut outcome) = match &command {
        Status(_) => return print_listing(context, &client, &listing, "").await,
        &Stake { amount, .. } => (MarketAction::Stake { provider, amount }, format!("Staked {amount} credits.")),
        Offer { options, .. } => {
            let offer = build_offer(options, listing.offer.as_ref())?;
            let is_increase = listing.offer.as_ref().map(|previous| previous.prices).is_some_and(|prices| {
                offer.prices.storage_price > prices.storage_price || offer.prices.write_price > prices.write_price
            });
            let warning = if is_increase && listing.custody.primary_count > 0 {
                " Its buckets are renewed at higher prices only if their payers agree, and may move away."
            } else {
                ""
            };
            (MarketAction::PublishOffer { provider, offer }, format!("Published the offer.{warning}"))
        }
        &Withdraw { amount, .. } => (MarketAction::Withdraw { provider, amount }, "Withdrew".to_owned()),
        &Prune { dry_run, .. } => return prune_buckets(context, &client, selector, provider, dry_run).await,
        Exit(_) => (MarketAction::Exit { provider }, "The provider is leaving the network.".to_owned()),
        Unstake(_) => (MarketAction::Unstake { provider }, "Returned the stake.".to_owned()),
    };
    client.execute_action(&load_operator_key(selector)?, action).await?;
    let updated = find_listing(&client, provider).await?;
    if let Withdraw { .. } = command {
        outcome +=
            &format!(" {} credits.", updated.finances.total_withdrawn.saturating_sub(listing.finances.total_withdrawn));
    }
    print_listing(context, &client, &updated, &format!("{outcome}\n\n")).await
}

async fn prune_buckets(
    context: &Context,
    client: &Client,
    selector: &ProviderSelector,
    provider: ProviderId,
    is_dry_run: bool,
) -> Result<()> {
    let expired = client.list_expired_buckets(provider).await?;
    for buckets in expired.chunks(MAX_BUCKETS_PER_TRANSACTION).filter(|_| !is_dry_run) {
        client
            .execute_action(&load_operator_key(selector)?, MarketAction::Close { provider, buckets: buckets.to_vec() })
            .await?;
    }
    let outcome =
        if is_dry_run || expired.is_empty() { "Nothing was deleted." } else { "Their primaries delete them." };
    context.print_result(
        json!({ "buckets": expired }),
        &format!("Buckets past their grace period: {}. {outcome}", expired.len()),
    )
}

fn load_operator_key(selector: &ProviderSelector) -> Result<SigningKey> {
    let key_file = selector.operator_key.clone().unwrap_or_else(|| selector.config.with_file_name("operator.key"));
    load_key(&key_file).context("cannot load the operator's key; pass --operator-key FILE")
}

fn connect_to_ledger(context: &Context, selector: &ProviderSelector) -> Result<(Client, ProviderId)> {
    if let Some(provider) = selector.id {
        return Ok((context.create_transient_client()?, provider));
    }
    let path = &selector.config;
    ensure!(
        path.try_exists().unwrap_or(true),
        "{} does not exist; pass --config FILE, or --id ID and --network FILE",
        path.display()
    );
    let setup = NodeSetup::<toml::Table>::load(path)?;
    ensure!(
        setup.genesis.ledger_nodes.iter().all(|node| node.key != setup.key.public_key()),
        "{} is the configuration of a ledger node; pass that of a provider",
        path.display()
    );
    Ok((context.create_client(setup.genesis, Arc::new(MemoryStore::default()))?, setup.key.public_key()))
}

async fn find_listing(client: &Client, provider: ProviderId) -> Result<Listing> {
    client.get_listing(provider).await?.with_context(|| {
        format!("provider {provider} is not registered; it registers when `bucketlog provider run` starts")
    })
}

fn build_offer(options: &OfferOptions, previous: Option<&Offer>) -> Result<Offer> {
    let build = || {
        let storage_price = options.storage_price.or(previous.map(|offer| offer.prices.storage_price))?;
        let write_price = options.write_price.or(previous.map(|offer| offer.prices.write_price))?;
        let capacity_bytes = options.capacity.or(previous.map(|offer| offer.capacity_bytes))?;
        let region = options.region.as_ref().or(previous.map(|offer| &offer.region))?.trim().to_owned();
        Some(Offer { prices: Prices { storage_price, write_price }, capacity_bytes, region })
    };
    build().context("a first offer needs --storage-price, --write-price, --capacity and --region")
}

async fn print_listing(context: &Context, client: &Client, listing: &Listing, preamble: &str) -> Result<()> {
    let (Listing { record, finances, custody, .. }, config) = (listing, &client.genesis().market);
    let balance = client.get_account(record.operator).await?.balance;
    let provider_balance = client.get_account(record.provider).await?.balance;
    let describe_offer = |offer: &Offer| {
        let Prices { storage_price, write_price } = offer.prices;
        format!("{storage_price} credits per GiB-month, {write_price} per GiB written, region {:?}", offer.region)
    };
    let capacity = ByteSize(listing.offer.as_ref().map_or(0, |offer| offer.capacity_bytes));
    let status = match (listing.is_exiting, custody.is_empty() && finances.stake == Credits::ZERO) {
        (true, true) => "has left the network".to_owned(),
        (true, false) if record.status != ProviderStatus::Exiting => {
            format!("exiting, and {} at {}", record.status, record.address)
        }
        _ => format!("{} at {}", record.status, record.address),
    };
    let lines = [
        format!("Provider: {} (balance {} credits)", record.provider, provider_balance.round()),
        format!("Status:   {status}"),
        format!("Record:   {}", describe_faults(&listing.faults)),
        format!("Operator: {} (balance {} credits)", record.operator, balance.round()),
        format!("Offer:    {}", listing.offer.as_ref().map_or("none".to_owned(), describe_offer)),
        format!("Capacity: {} of {capacity} reserved", ByteSize(listing.reserved_bytes)),
        format!(
            "Buckets:  {} held, {} arriving, {} awaiting release",
            custody.primary_count, custody.joining_count, custody.retained_count
        ),
        format!(
            "Stake:    {} credits (minimum {}, slashed so far {})",
            finances.stake, config.min_stake, finances.total_slashed
        ),
        format!(
            "Earnings: {} credits to withdraw ({} earned and {} charged in fees so far)",
            finances.earnings, finances.total_earned, finances.total_fees
        ),
        format!("Income:   {} credits per month", listing.monthly_income.round()),
    ];
    let advice =
        get_next_step(listing, config, provider_balance).map_or(String::new(), |step| format!("\nNext:     {step}"));
    let mut json = listing_to_json(listing, config);
    json["provider_balance"] = provider_balance.to_string().into();
    json["operator_balance"] = balance.to_string().into();
    context.print_result(json, &format!("{preamble}{}{advice}", lines.join("\n")))
}

fn get_next_step(listing: &Listing, config: &MarketConfig, provider_balance: Credits) -> Option<String> {
    let stake = listing.finances.stake;
    Some(if listing.is_exiting {
        match (listing.custody.is_empty(), stake > Credits::ZERO) {
            (false, _) => "keep the provider running until its buckets have moved".to_owned(),
            (true, true) if listing.finances.earnings > Credits::ZERO => {
                "stop the provider, run `bucketlog provider withdraw` for the remaining earnings, and run `bucketlog \
                 provider unstake` after the unbonding period"
                    .to_owned()
            }
            (true, true) => {
                "stop the provider, and run `bucketlog provider unstake` after the unbonding period".to_owned()
            }
            (true, false) if listing.finances.earnings > Credits::ZERO => {
                "run `bucketlog provider withdraw` for the remaining earnings".to_owned()
            }
            (true, false) => return None,
        }
    } else if listing.record.status == ProviderStatus::Evicted {
        "run `bucketlog provider exit` to recover what remains of the stake".to_owned()
    } else if matches!(listing.record.status, ProviderStatus::Offline | ProviderStatus::Departed) {
        "start it with `bucketlog provider run`; if it is running, check its log and its connection to the ledger"
            .to_owned()
    } else if listing.record.status == ProviderStatus::Unreachable {
        format!(
            "no peer can connect to {}, so the provider gets no new buckets; check advertised_address, listen_address, \
             the firewall and any port forwarding",
            listing.record.address
        )
    } else if listing.faults.is_avoided() {
        "customers avoid this provider by default until the date above; check its disks and its log, and keep it online"
            .to_owned()
    } else if stake < config.min_stake {
        format!("to accept buckets, run `bucketlog provider stake {}` or more", config.min_stake - stake)
    } else if listing.offer.is_none() {
        "to accept buckets, publish an offer with `bucketlog provider offer`".to_owned()
    } else if provider_balance < MIN_PROVIDER_BALANCE {
        format!(
            "for the deposits of its challenges, run `bucketlog account --key-file KEY transfer {} 10`",
            listing.id()
        )
    } else {
        format!(
            "the provider accepts no new bucket, because {}",
            listing.quote_prices(config, &config.initial_plan).err()?
        )
    })
}
