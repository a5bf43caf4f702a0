//! The marketplace's commands, for users, payers and operators.

mod account;
mod arguments;
mod buckets;
mod daemon;
mod delegation;
mod failures;
mod folder_buckets;
mod fund;
mod genesis;
mod operator;
mod plan_file;
mod provider_audit;
mod providers;
mod rebalance;
mod selection;
mod statement;
mod status;

use anyhow::Result;

pub use self::arguments::{MarketCommand, OperatorCommand, RequestOptions, parse_term};
pub use self::delegation::{print_bucket_request, print_import_request};
pub use self::folder_buckets::warn_of_shorter_term;
pub use self::genesis::MarketOptions;
pub use self::operator::run_operator_command;
pub use self::selection::{describe_plan, plan_to_json};
pub use self::status::{check_not_deleted, describe_term};
use crate::context::Context;

pub async fn run_market_command(context: &Context, command: MarketCommand) -> Result<()> {
    match command {
        MarketCommand::Providers => providers::list_providers(context).await,
        MarketCommand::Status { publish } => status::print_status(context, publish).await,
        MarketCommand::Fund { options, folder } => fund::fund_own_bucket(context, &options, folder.as_ref()).await,
        MarketCommand::Manager { command } => delegation::run_manager_command(context, command).await,
        MarketCommand::DeleteBucket { bucket, current } => delegation::delete_bucket(context, bucket, current).await,
        MarketCommand::Account { key_file, command } => {
            account::run_account_command(context, key_file.as_deref(), command).await
        }
    }
}
