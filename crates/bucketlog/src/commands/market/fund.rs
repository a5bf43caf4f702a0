//! `fund` and `account fund`.

use std::cell::Cell;

use anyhow::{Context as _, Result, ensure};
use bucketlog_client::{Client, Error, Source, UnavailableCause};
use bucketlog_proof::file::format_time;
use bucketlog_proof::market::{MONTH_MS, Plan, Purchase, Renewal, RenewalQuote};
use bucketlog_proof::migration::AbortReason;
use bucketlog_proof::{BucketId, Credits, SigningKey};
use bucketlog_vault::files::VaultPath;
use bytesize::ByteSize;
use serde::Serialize;
use serde_json::json;

use super::arguments::FundOptions;
use super::failures::Failures;
use super::folder_buckets::list_missed_folders;
use crate::commands::files::shares::{find_own_share, list_own_shares};
use crate::commands::switch::{check_no_concurrent_commit, open_ledger_session, run_on_current_bucket};
use crate::context::Context;
use crate::output::{format_count, print_diagnostic};
use crate::progress::create_count_bar;

/// The JSON result.
#[derive(Default, Serialize)]
struct Totals {
    cost: Credits,
    /// The buckets that the ledger accepted.
    bucket_count: usize,
    /// Those of them that are paid for less than the requested term.
    shortened: Vec<ShortenedTerm>,
    rejected: Failures,
    /// With `--lower`, the buckets whose use needs a larger plan than the requested one.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    oversized: Vec<OversizedPlan>,
}

#[derive(Serialize)]
struct OversizedPlan {
    bucket: BucketId,
    plan: Plan,
}

#[derive(Serialize)]
struct ShortenedTerm {
    bucket: BucketId,
    paid_until_ms: u64,
    monthly_cost: Credits,
}

impl Totals {
    fn check_rejections(&self) -> Result<()> {
        self.rejected.check_empty("pay for").map_err(|error| match self.rejected.are_all_temporary() {
            true => Error::from(UnavailableCause::Application(Source::new(error.to_string()))).into(),
            false => error,
        })
    }

    fn add_result(&mut self, renewal: &Renewal, bucket: BucketId, result: Result<RenewalQuote, Error>) {
        match result {
            Err(error) => self.rejected.add_failure(bucket, error),
            Ok(RenewalQuote { cost, paid_until_ms, monthly_cost, .. }) => {
                self.cost += cost;
                self.bucket_count += 1;
                if paid_until_ms < renewal.purchase.min_paid_until_ms {
                    self.shortened.push(ShortenedTerm { bucket, paid_until_ms, monthly_cost });
                }
            }
        }
    }
}

impl FundOptions {
    pub fn get_min_plan(&self) -> Plan {
        let plan = Plan::for_quota(self.quota.unwrap_or(0));
        Plan { monthly_write_bytes: self.writes.unwrap_or(plan.monthly_write_bytes), ..plan }
    }

    /// Returns the plan that `--lower` lowers to.
    fn get_max_plan(&self) -> Plan {
        Plan { quota_bytes: self.quota.unwrap_or(u64::MAX), ..self.get_min_plan() }
    }

    pub fn get_term_ms(&self) -> Option<u64> {
        self.term.or((self.get_min_plan() == Plan::default()).then_some(MONTH_MS))
    }
}

/// Pays for the shared folder `folder`, or else for the vault and for the term of all of the user's shared folders.
pub async fn fund_own_bucket(context: &Context, options: &FundOptions, folder: Option<&VaultPath>) -> Result<()> {
    let total_cost = Cell::new(Credits::ZERO);
    let fund_bucket = async || {
        let session = open_ledger_session(context).await?;
        let earlier_cost = total_cost.get();
        if earlier_cost > Credits::ZERO {
            print_diagnostic(&format!(
                "warning: {earlier_cost} credits were paid for the replaced bucket; `bucketlog delete-bucket` refunds it"
            ));
        }
        let options =
            FundOptions { max_cost: options.max_cost.map(|limit| limit.saturating_sub(earlier_cost)), ..*options };
        let (mut buckets, mut shares) = (vec![session.bucket.id()], Vec::new());
        match folder {
            Some(folder) => buckets = vec![find_own_share(&session, folder).await?],
            None if options.get_term_ms().is_none() => {}
            None => shares.extend(list_own_shares(&session, false).await?.iter().map(|share| share.bucket.id())),
        }
        // A plan is for one bucket.
        if options.get_min_plan() == Plan::default() {
            buckets.append(&mut shares);
        }
        let key = session.keys.signing_key();
        let (mut renewal, mut totals) = pay_buckets(context, key, buckets, &options, Totals::default()).await?;
        let covers_folders = !options.dry_run && (folder.is_some() || options.get_term_ms().is_some());
        loop {
            if shares.is_empty() && covers_folders {
                shares = list_missed_folders(&session, folder, &renewal.purchase.buckets).await?;
            }
            if shares.is_empty() {
                break;
            }
            let max_cost = options.max_cost.map(|limit| limit.saturating_sub(totals.cost));
            let options = match folder {
                Some(_) => FundOptions { max_cost, ..options },
                None => FundOptions { quota: None, writes: None, lower: false, max_cost, ..options },
            };
            renewal.purchase.buckets.extend(&shares);
            totals = pay_buckets(context, key, std::mem::take(&mut shares), &options, totals).await?.1;
        }
        if options.dry_run {
            return Ok((renewal, totals));
        }
        total_cost.set(earlier_cost + totals.cost);
        check_no_concurrent_commit(&session).await?;
        Ok((renewal, Totals { cost: total_cost.get(), ..totals }))
    };
    print_payment(context, run_on_current_bucket(context, fund_bucket).await?, &[], options).await
}

/// Pays for `buckets`, and reports `unaccepted_buckets` as skipped.
pub async fn fund_buckets(
    context: &Context,
    key: &SigningKey,
    buckets: Vec<BucketId>,
    unaccepted_buckets: &[BucketId],
    options: &FundOptions,
) -> Result<()> {
    print_payment(
        context,
        pay_buckets(context, key, buckets, options, Totals::default()).await?,
        unaccepted_buckets,
        options,
    )
    .await
}

async fn pay_buckets(
    context: &Context,
    key: &SigningKey,
    mut buckets: Vec<BucketId>,
    options: &FundOptions,
    mut totals: Totals,
) -> Result<(Renewal, Totals)> {
    buckets.sort_unstable();
    buckets.dedup();
    let client = context.create_transient_client()?;
    if options.lower {
        buckets = lower_plans(&client, key, &buckets, options.get_max_plan(), &mut totals).await?;
    }
    let time_ms = client.get_ledger_time_ms().await?;
    let purchase = Purchase {
        buckets,
        min_plan: options.get_min_plan(),
        min_paid_until_ms: options.get_term_ms().map_or(0, |term_ms| time_ms + term_ms),
        max_cost: options.max_cost.unwrap_or(Credits(u128::MAX)),
    };
    let renewal = Renewal { purchase, max_monthly_cost: options.max_monthly_cost };
    if let Some(max_cost) = options.max_cost.filter(|_| !options.dry_run) {
        let cost = run_renewal(&client, key, &renewal, true, Totals::default()).await?.cost;
        ensure!(
            cost <= max_cost,
            "the cost of {cost} credits exceeds --max-cost, of which {max_cost} credits remain; this cost was not paid"
        );
    }
    let totals = run_renewal(&client, key, &renewal, options.dry_run, totals).await?;
    Ok((renewal, totals))
}

/// Returns the buckets that have not failed.
async fn lower_plans(
    client: &Client,
    key: &SigningKey,
    buckets: &[BucketId],
    max_plan: Plan,
    totals: &mut Totals,
) -> Result<Vec<BucketId>> {
    let (bar, mut lowered) = (create_count_bar("lowering", buckets.len()), Vec::new());
    let add_result = |bucket, result: Result<Plan, Error>| {
        match result {
            Ok(plan) => {
                lowered.push(bucket);
                totals.oversized.extend((plan.lower_to(max_plan) != plan).then_some(OversizedPlan { bucket, plan }));
            }
            Err(Error::MigrationAborted { reason: Some(AbortReason::CopyTimeout), .. }) => totals
                .rejected
                .add_failure(bucket, "its primaries did not start a new epoch in time; two of them must be running"),
            Err(error) => totals.rejected.add_failure(bucket, error),
        }
        bar.inc(1);
    };
    let result = client.lower_plans(key, buckets, max_plan, add_result).await;
    result.context("not every plan is lowered; repeat the command")?;
    Ok(lowered)
}

async fn print_payment(
    context: &Context,
    (renewal, totals): (Renewal, Totals),
    unaccepted_buckets: &[BucketId],
    options: &FundOptions,
) -> Result<()> {
    if totals.bucket_count == 0 && renewal.purchase.buckets.len() <= 1 && totals.rejected.len() == 1 {
        return totals.check_rejections();
    }
    let (mut json, count) = (json!(totals), format_count(totals.bucket_count, "bucket"));
    json["is_paid"] = (!options.dry_run).into();
    let mut text = match totals.cost {
        cost if options.dry_run => format!("This would cost {cost} credits for {count}."),
        Credits::ZERO if options.lower => format!("Changed the plan of {count}, with nothing to pay."),
        Credits::ZERO if options.get_min_plan() != Plan::default() => {
            "There was nothing to pay. To lower a larger plan, pass --lower.".to_owned()
        }
        Credits::ZERO => "There was nothing to pay. To buy more, pass a longer --term, such as 90d.".to_owned(),
        cost => format!("Paid {cost} credits for {count}."),
    };
    if let ([bucket], false) = (&renewal.purchase.buckets[..], options.dry_run) {
        let limits = context.create_transient_client()?.get_agreement(*bucket).await?.limits;
        text += &format!(" The bucket is paid until {}.", format_time(limits.paid_until_ms));
        json["limits"] = json!(limits);
    }
    if let Some(first) = unaccepted_buckets.first() {
        json["unaccepted"] = json!(unaccepted_buckets);
        print_diagnostic(&format!(
            "warning: skipped {}, such as {first}, that this account manages but has never agreed to pay for. --json \
             lists them. To pay for one from now on, name it once in `account fund`",
            format_count(unaccepted_buckets.len(), "bucket"),
        ));
    }
    context.print_result(json, &text)?;
    if let Some(OversizedPlan { bucket, plan }) = totals.oversized.first() {
        print_diagnostic(&format!(
            "warning: the use of {} needs a larger plan. Bucket {bucket} now has a quota of {} and {} of writes a month, \
             so it is full or nearly out of writes; buy more with `bucketlog fund`",
            format_count(totals.oversized.len(), "bucket"),
            ByteSize(plan.quota_bytes),
            ByteSize(plan.monthly_write_bytes),
        ));
    }
    if let Some(first) = totals.shortened.iter().min_by_key(|term| term.paid_until_ms) {
        print_diagnostic(&format!(
            "warning: a larger plan or a move has raised the cost of {} above the monthly limit, so the payment covers \
             a shorter term. The first to end is {}, at {}. To pay for its whole term, pass --max-monthly-cost {}",
            format_count(totals.shortened.len(), "bucket"),
            first.bucket,
            format_time(first.paid_until_ms),
            first.monthly_cost,
        ));
    }
    totals.check_rejections()
}

async fn run_renewal(
    client: &Client,
    key: &SigningKey,
    renewal: &Renewal,
    is_dry_run: bool,
    mut totals: Totals,
) -> Result<Totals> {
    let bar = create_count_bar(if is_dry_run { "quoting" } else { "paying" }, renewal.purchase.buckets.len());
    let add_result = |bucket, result| {
        totals.add_result(renewal, bucket, result);
        bar.inc(1);
    };
    if is_dry_run {
        client.quote_renewal(key.account_key(), renewal, add_result).await?;
    } else {
        let result = client.renew_buckets(key, renewal, add_result).await;
        result.context("the payment is not complete; repeating the command pays only for the rest")?;
    }
    Ok(totals)
}
