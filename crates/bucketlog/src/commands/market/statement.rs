//! `account statement`.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use bucketlog_proof::PublicKey;
use bucketlog_proof::file::format_time;
use bucketlog_proof::market::{DAY_MS, MAX_STATEMENT_DAYS, MONTH_MS, PaymentKind, PaymentTotals};
use serde_json::json;

use crate::context::Context;
use crate::output::format_table;

/// Prints the payments of the days from `from_ms` to `to_ms`, both included.
pub async fn print_statement(
    context: &Context,
    account: PublicKey,
    from_ms: Option<u64>,
    to_ms: Option<u64>,
) -> Result<()> {
    let client = context.create_transient_client()?;
    let today_ms = client.get_ledger_time_ms().await? / DAY_MS * DAY_MS;
    let to_ms = to_ms.unwrap_or(today_ms).min(today_ms);
    let from_ms = from_ms.unwrap_or(to_ms.saturating_sub(MONTH_MS - DAY_MS));
    let [from, to] = [from_ms, to_ms].map(format_date);
    ensure!(from_ms <= to_ms, "--from is {from}, which is after the last day, {to}");
    ensure!(
        today_ms - from_ms <= MAX_STATEMENT_DAYS * DAY_MS,
        "--from is {from}, but the ledger keeps only the last {MAX_STATEMENT_DAYS} days"
    );
    let start_ms = client.get_statement_start_ms().await?;
    let cause = format!("the ledger records payments only since its upgrade, from {} on", format_time(start_ms));
    ensure!(start_ms < to_ms + DAY_MS, "--to is {to}, but {cause}");
    let from = format_date(from_ms.max(start_ms));
    let statement = client.get_statement(account, from_ms).await?;
    let (days, later_days) = statement.days.split_at(statement.days.partition_point(|day| day.start_ms <= to_ms));
    let [opening_balance, closing_balance] =
        [&statement.days[..], later_days].map(|days| days.first().map_or(statement.balance, |day| day.opening_balance));
    let mut totals = BTreeMap::<PaymentKind, PaymentTotals>::new();
    let mut rows = Vec::new();
    for day in days {
        for (kind, payments) in &day.payments {
            let total = totals.entry(*kind).or_default();
            (total.paid, total.received) = (total.paid + payments.paid, total.received + payments.received);
            rows.push(format_row(format_date(day.start_ms), *kind, payments));
        }
    }
    rows.extend(totals.iter().map(|(kind, total)| format_row("total".to_owned(), *kind, total)));
    let mut text = format!(
        "Account {account}, from {from} to {to} (UTC)\nOpening balance: {opening_balance} credits\n\n{}\n\nClosing \
         balance: {closing_balance} credits",
        format_table(["DAY", "KIND", "PAID", "RECEIVED"], rows).trim_end(),
    );
    if from_ms < start_ms {
        text += &format!("\nThe statement starts later than requested, because {cause}.");
    }
    let json = json!({
        "account": account,
        "from": from,
        "to": to,
        "opening_balance": opening_balance,
        "closing_balance": closing_balance,
        "totals": totals,
        "days": days,
    });
    context.print_result(json, &text)
}

fn format_row(day: String, kind: PaymentKind, payments: &PaymentTotals) -> [String; 4] {
    let kind = match kind {
        PaymentKind::Storage => "storage",
        PaymentKind::Transfers => "transfers",
        PaymentKind::DepositsAndFees => "deposits and fees",
        PaymentKind::Stakes => "stakes",
        PaymentKind::Earnings => "earnings",
    };
    [day, kind.to_owned(), payments.paid.to_string(), payments.received.to_string()]
}

fn format_date(time_ms: u64) -> String {
    format_time(time_ms).chars().take_while(|character| *character != 'T').collect()
}
