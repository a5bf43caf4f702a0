//! The marketplace's commands, for users, payers and operators.

mod account;
mod arguments;
mod failures;
mod fund;
mod genesis;
mod operator;
mod providers;
mod selection;
mod status;

use anyhow::Result;

pub use self::account::print_bucket_request;
pub use self::arguments::{MarketCommand, OperatorCommand};
pub use self::genesis::MarketOptions;
pub use self::operator::run_operator_command;
pub use self::selection::{describe_plan, plan_to_json};
pub use self::status::{check_not_deleted, describe_term};
use crate::context::Context;

pub async fn run_market_command(context: &Context, command: MarketCommand) -> Result<()> {
    match command {
        MarketCommand::Providers => providers::list_providers(context).await,
        MarketCommand::Status { publish } => status::print_status(context, publish).await,
        MarketCommand::Fund(options) => fund::fund_own_bucket(context, &options).await,
        MarketCommand::Account { key_file, command } => {
            account::run_account_command(context, key_file.as_deref(), command).await
        }
    }
}
