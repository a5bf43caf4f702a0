//! An application's company pays for and manages its users' buckets, as `docs/company-guide.md` describes.

use bucketlog_client::{Goal, MoveOptions, MoveOutcome, RebalanceOptions};
use bucketlog_proof::market::{DAY_MS, Plan, Purchase, Renewal};
use bucketlog_proof::{BucketRequest, Credits};
use serde_json::{Value, json};

use super::{Market, QUOTA_BYTES, parse_credits};
use crate::harness::{User, generate_bytes, wait_until};

/// Providers 0 to 2 cost four times as much as the others.
pub(super) fn start_market(provider_count: usize) -> Market {
    let market = Market::start(provider_count);
    (0..provider_count).for_each(|index| market.open_provider(index, if index < 3 { "0.4" } else { "0.1" }));
    market
}

pub fn build_arguments<'a>(arguments: &[&'a str]) -> Vec<&'a str> {
    [&["account", "--key-file", "payer.key"], arguments].concat()
}

pub(super) fn run_as_company(market: &Market, arguments: &[&str]) -> Value {
    market.treasury.get_json(&build_arguments(arguments))
}

/// Returns users without credits, each with one note in a managed bucket on providers 0 to 2.
pub(super) fn sign_up_users<const N: usize>(market: &Market) -> [User; N] {
    let (account, providers) =
        (run_as_company(market, &[]), [0, 1, 2].map(|index| market.get_provider_id(index)).join(","));
    let users = [(); N].map(|()| market.cluster.create_user());
    let arguments = ["init", "--request", "--manager", account["account"].as_str().unwrap(), "--providers", &providers];
    let requests = users.each_ref().map(|user| user.get_stdout(&arguments, b"")).concat();
    market.treasury.get_stdout(&build_arguments(&["create-buckets", "-"]), &requests);
    for user in &users {
        user.get_json(&["init"]);
        user.append_blob(b"note");
    }
    users
}

#[test]
fn company_lists_renews_audits_and_moves_buckets_without_their_keys() {
    let market = start_market(6);
    let users: [User; 3] = sign_up_users(&market);
    let count_expiring = || run_as_company(&market, &["buckets", "--expiring-within", "40d"])["bucket_count"].take();
    let cost = parse_credits(&run_as_company(&market, &["renew", "--term", "90d", "--dry-run"])["cost"]);
    assert_eq!((cost.to_whole(), count_expiring()), (7, json!(3)));
    let first_bucket = users[0].get_json(&["manager"])["bucket"].take();
    std::fs::write(market.treasury.get_path("left.txt"), first_bucket.as_str().unwrap()).unwrap();
    assert_eq!(run_as_company(&market, &["renew", "--term", "90d", "--except", "left.txt"])["bucket_count"], 2);
    let counts = [(); 2].map(|()| run_as_company(&market, &["renew", "--term", "90d"])["bucket_count"].take());
    assert_eq!((counts, count_expiring()), ([json!(1), json!(0)], json!(0)));

    let first_provider = market.get_provider_id(0);
    let audit = run_as_company(&market, &["audit", &first_provider, "--samples", "100"]);
    assert_eq!([&audit["passed"], &audit["passed_sample_count"]], [&json!(true), &json!(100)]);

    assert_eq!(users[2].get_json(&["manager", "revoke"])["delegation"], Value::Null);
    assert_eq!(run_as_company(&market, &["rebalance"])["move_count"], 0);
    for (option, expected) in [("--dry-run", 2), ("--concurrency=1", 2), ("--concurrency=1", 0)] {
        assert_eq!(run_as_company(&market, &["rebalance", "--by", "price", option])["move_count"], expected);
    }
    for (user, expected_epoch) in users.iter().zip([1, 1, 0]) {
        assert_eq!(
            (user.read_blob(0), user.get_json(&["head"])["epoch"].take()),
            (b"note".into(), json!(expected_epoch))
        );
    }

    // The bucket without a delegation fails alone.
    let excluded = format!("{first_provider},{}", market.get_provider_id(3));
    let output = market.treasury.run_command(&build_arguments(&["rebalance", "--exclude", &excluded, "--json"]), b"");
    let result: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!((output.status.code(), &result["move_count"]), (Some(1), &json!(2)));
    assert_eq!(result["failed"][0]["bucket"], users[2].get_json(&["manager"])["bucket"]);
}

#[test]
fn interrupted_rebalancing_resumes_within_its_limit() {
    let market = start_market(4);
    let _users: [User; 4] = sign_up_users(&market);
    let arguments = ["rebalance", "--by", "price", "--limit", "3", "--concurrency", "1"];
    let count_moved =
        || run_as_company(&market, &["buckets", "--provider", &market.get_provider_id(3)])["bucket_count"].take();
    let mut child = market.treasury.build_command(&build_arguments(&arguments)).spawn().unwrap();
    let find_plan = || {
        crate::harness::list_files(market.treasury.home.path())
            .into_iter()
            .find(|path| path.ends_with("rebalance-plan"))
    };
    let (path, plan) = wait_until("the plan is stored", || {
        find_plan().and_then(|path| Some((path.clone(), std::fs::read(path).ok()?)))
    });
    wait_until("a bucket has moved", || (count_moved() != 0).then_some(()));
    child.kill().unwrap();
    child.wait().unwrap();
    // On a fast machine the command has already ended, and this stands for a kill just before that.
    std::fs::write(&path, plan).unwrap();
    assert_eq!(run_as_company(&market, &arguments)["move_count"], 3);
    assert_eq!((count_moved(), path.exists()), (json!(3), false));
}

#[test]
fn user_without_credits_imports_a_large_archive_and_deletes_the_old_bucket() {
    let market = start_market(3);
    let [user] = sign_up_users(&market);
    let (old_status, plaintext) = (user.get_json(&["status"]), generate_bytes(2 * QUOTA_BYTES as usize));
    run_as_company(&market, &["renew", "--quota", "1MB"]);
    let sequence = user.append_blob(&plaintext);
    user.get_json(&["export", "archive"]);
    user.assert_failure(&["import", "archive"], b"", 1, "see --request");

    let request = user.get_stdout(&["import", "archive", "--request"], b"");
    let output = market.treasury.run_command(&build_arguments(&["create-buckets", "-"]), &request);
    assert!(String::from_utf8_lossy(&output.stderr).contains("--max-quota"), "{output:?}");
    market.treasury.get_stdout(&build_arguments(&["create-buckets", "-", "--max-quota", "1MB"]), &request);
    user.get_json(&["import", "archive"]);
    assert_eq!(user.read_blob(sequence), plaintext);
    assert_eq!(user.get_json(&["status"])["delegation"], old_status["delegation"]);

    let balance = parse_credits(&run_as_company(&market, &[])["balance"]);
    user.get_json(&["delete-bucket", old_status["bucket"].as_str().unwrap()]);
    assert_eq!((parse_credits(&run_as_company(&market, &[])["balance"]) - balance).to_whole(), 1);
    let new_bucket = user.get_json(&["status"])["bucket"].take();
    let listed = run_as_company(&market, &["buckets"]);
    assert_eq!([&listed["bucket_count"], &listed["buckets"][0]["bucket"]], [&json!(1), &new_bucket]);

    user.get_json(&["delete-bucket", new_bucket.as_str().unwrap(), "--current"]);
    let read_note =
        || Some(user.run_command(&["read", "0", "--timeout", "1s"], b"")).filter(|output| !output.status.success());
    wait_until("the providers have deleted the bucket", || {
        read_note().filter(|output| String::from_utf8_lossy(&output.stderr).contains("have deleted it"))
    });
}

#[test]
fn deletion_says_that_its_refund_waits_for_the_reports_of_stopped_primaries() {
    let market = start_market(3);
    let [user] = sign_up_users(&market);
    let bucket = user.get_json(&["status"])["bucket"].take();
    (0..3).for_each(|index| market.cluster.kill_node(&format!("provider-{index}")));
    let result = user.get_json(&["delete-bucket", bucket.as_str().unwrap(), "--current"]);
    assert_eq!([&result["is_deleted"], &result["is_refunded"]], [true, false]);
}

#[test]
fn repeated_sign_up_succeeds_without_cost_after_a_move_and_a_revocation() {
    let market = start_market(4);
    let (user, account) = (market.cluster.create_user(), run_as_company(&market, &[])["account"].take());
    let providers = [0, 1, 2].map(|index| market.get_provider_id(index)).join(",");
    let request =
        user.get_stdout(&["init", "--request", "--manager", account.as_str().unwrap(), "--providers", &providers], b"");
    let submit_request = || market.treasury.get_stdout(&build_arguments(&["create-buckets", "-"]), &request);
    submit_request();
    user.get_json(&["init"]);
    assert_eq!(run_as_company(&market, &["rebalance", "--by", "price"])["move_count"], 1);
    user.get_json(&["manager", "revoke"]);
    let expected_balance = run_as_company(&market, &[])["balance"].take();
    submit_request();
    assert_eq!(run_as_company(&market, &[])["balance"], expected_balance);
    assert_eq!(user.get_json(&["manager"])["delegation"], Value::Null);
}

#[test]
fn successor_takes_over_from_a_leaked_key_while_the_users_are_offline() {
    let market = start_market(6);
    let [user] = sign_up_users(&market);
    let old_account = run_as_company(&market, &["name-successor", "next.key"]);
    let run_as_successor =
        |arguments: &[&str]| market.treasury.get_json(&[&["account", "--key-file", "next.key"], arguments].concat());
    let account = run_as_successor(&["take-over", old_account["account"].as_str().unwrap()]);
    assert_eq!((&account["account"], &account["balance"]), (&old_account["successor"], &old_account["balance"]));
    assert_eq!(run_as_company(&market, &[])["is_retired"], true);
    for arguments in [&["rebalance", "--by", "price"][..], &["renew"], &["audit", &market.get_provider_id(0)]] {
        market.treasury.assert_failure(&build_arguments(arguments), b"", 1, "this key is retired");
    }
    // The list of exceptions, which is stdin, is empty.
    assert_eq!(run_as_successor(&["renew", "--term", "90d", "--except", "-"])["bucket_count"], 1);
    assert_eq!(run_as_successor(&["rebalance", "--by", "price"])["move_count"], 1);
    assert_eq!(user.get_json(&["manager"])["delegation"]["manager"], account["account"]);
}

#[test]
fn interrupted_audit_resumes_and_pays_for_each_sample_once() {
    let market = start_market(3);
    let _users: [User; 2] = sign_up_users(&market);
    let get_balance = || parse_credits(&run_as_company(&market, &[])["balance"]);
    let provider = market.get_provider_id(0);
    let arguments = ["audit", &provider, "--samples", "1000"];
    // The provider then holds every entry, and copies none after its restart.
    run_as_company(&market, &["audit", &provider, "--samples", "64"]);
    let initial_balance = get_balance();
    market.cluster.kill_node(&provider);
    let mut child = market.treasury.build_command(&build_arguments(&arguments)).spawn().unwrap();
    wait_until("a challenge is open", || (get_balance() < initial_balance).then_some(()));
    child.kill().unwrap();
    child.wait().unwrap();
    market.cluster.start_all();
    let result = run_as_company(&market, &arguments);
    assert_eq!((&result["passed_sample_count"], &result["evidence"]), (&json!(1000), &json!([])));
    assert_eq!((&result["passed"], &result["inconclusive"]), (&json!(true), &json!([])));
    assert_eq!(initial_balance - get_balance(), parse_credits(&json!("1")));
}

#[test]
fn resumed_rebalancing_also_moves_a_bucket_that_its_plan_lacks() {
    let market = start_market(4);
    let _users: [User; 8] = sign_up_users(&market);
    let excluded = market.get_provider_id(0);
    let arguments = ["rebalance", "--exclude", &excluded, "--concurrency", "1"];
    let mut child = market.treasury.build_command(&build_arguments(&arguments)).spawn().unwrap();
    let (path, plan) = wait_until("the plan is stored", || {
        let path = crate::harness::list_files(market.treasury.home.path())
            .into_iter()
            .find(|path| path.ends_with("rebalance-plan"))?;
        Some((path.clone(), std::fs::read(path).ok()?))
    });
    child.kill().unwrap();
    child.wait().unwrap();
    std::fs::write(path, plan).unwrap();
    let _later_user: [User; 1] = sign_up_users(&market);
    assert_eq!(run_as_company(&market, &arguments)["move_count"], 9);
    assert_eq!(run_as_company(&market, &["buckets", "--provider", &excluded])["bucket_count"], 0);
}

#[test]
fn sign_up_at_expensive_providers_needs_the_payers_consent() {
    let market = start_market(7);
    let providers = [0, 1, 2].map(|index| market.get_provider_id(index)).join(",");
    let request = market.cluster.create_user().get_stdout(&["init", "--request", "--providers", &providers], b"");
    let balance = run_as_company(&market, &[])["balance"].take();
    let output = market.treasury.run_command(&build_arguments(&["create-buckets", "-"]), &request);
    assert!(String::from_utf8_lossy(&output.stderr).contains("--max-monthly-cost"), "{output:?}");
    assert_eq!(run_as_company(&market, &[])["balance"], balance);
    market.treasury.get_stdout(&build_arguments(&["create-buckets", "-", "--max-monthly-cost", "100"]), &request);
    // A repeat pays nothing, so it needs no consent.
    market.treasury.get_stdout(&build_arguments(&["create-buckets", "-"]), &request);
}

#[test]
fn planned_move_fails_if_its_destination_has_raised_its_prices() {
    let market = start_market(4);
    let _users: [User; 1] = sign_up_users(&market);
    let key = bucketlog::files::load_key(&market.treasury.get_path("payer.key")).unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let client = runtime.block_on(async { crate::audits::create_client(&market.cluster) });
    let options = RebalanceOptions { goal: Some(Goal::Cheapest), ..RebalanceOptions::default() };
    let plan = runtime.block_on(client.plan_rebalance(key.public_key(), &options, || ())).unwrap();
    market.run_operator_command(3, &["offer", "--write-price", "0.9"]);
    let mut outcomes = Vec::new();
    let add_outcome = |_: &_, outcome| outcomes.push(outcome);
    runtime.block_on(client.execute_moves(&key, &plan.moves, MoveOptions::default(), add_outcome)).unwrap();
    assert!(
        matches!(&outcomes[..], [MoveOutcome::Failed(error)] if error.to_string().contains("limit")),
        "{outcomes:?}"
    );
}

#[test]
fn renewal_of_several_chunks_fits_a_limit_that_equals_its_quote() {
    let market = start_market(3);
    let key = bucketlog::files::load_key(&market.treasury.get_path("payer.key")).unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = crate::audits::create_client(&market.cluster);
        let primaries = client.select_primaries().await.unwrap();
        let requests: Vec<_> =
            (0..1025).map(|index| BucketRequest::sign(&key, client.network_id(), index, primaries)).collect();
        let buckets = requests.iter().map(BucketRequest::bucket).collect();
        client.create_buckets(&key, requests).await.unwrap();
        let min_paid_until_ms = client.get_ledger_time_ms().await.unwrap() + 31 * DAY_MS;
        let purchase = Purchase { buckets, min_plan: Plan::default(), min_paid_until_ms, max_cost: Credits::ZERO };
        let (mut renewal, mut cost) = (Renewal { purchase, max_monthly_cost: None }, Credits::ZERO);
        client.quote_renewal(key.public_key(), &renewal, |_, quote| cost += quote.unwrap().cost).await.unwrap();
        renewal.purchase.max_cost = cost;
        client.renew_buckets(&key, &renewal, |_, quote| _ = quote.unwrap()).await.unwrap();
    });
}

#[test]
fn explorer_names_replaced_and_deleted_buckets() {
    let market = start_market(3);
    let user = market.create_owner();
    let bucket = user.get_json(&["status"])["bucket"].as_str().unwrap().to_owned();
    let wait_for_state = |state: &str| {
        let fetch_page = || market.cluster.fetch_page("ledger-0", &format!("/buckets?id={bucket}"));
        wait_until(state, || fetch_page().contains(&format!(">{state}<")).then_some(()));
    };
    wait_for_state("Paid");
    user.append_blob(b"note");
    user.get_json(&["export", "archive"]);
    user.get_json(&["import", "archive"]);
    wait_for_state("Replaced");
    user.get_json(&["delete-bucket", &bucket, "--current"]);
    wait_for_state("Deleted");
}

#[test]
fn import_that_would_shorten_a_prepaid_term_is_refused_and_names_the_option() {
    let market = start_market(3);
    let [user] = sign_up_users(&market);
    let sequence = user.append_blob(b"archived");
    user.get_json(&["export", "archive"]);
    let request = user.get_stdout(&["import", "archive", "--request"], b"");
    market.treasury.get_stdout(&build_arguments(&["create-buckets", "-", "--max-quota", "1MB"]), &request);
    let bucket = user.get_json(&["status"])["bucket"].as_str().unwrap().to_owned();
    market.treasury.get_stdout(&build_arguments(&["fund", "-", "--term", "90d"]), bucket.as_bytes());
    user.assert_failure(&["import", "archive"], b"", 1, "see --term");
    user.get_json(&["import", "archive", "--term", "1d"]);
    assert_eq!(user.read_blob(sequence), b"archived");
}

#[test]
fn paid_request_of_an_import_buys_the_term_that_its_payer_had_prepaid_and_not_the_owners() {
    let market = start_market(3);
    let users: [User; 2] = sign_up_users(&market);
    run_as_company(&market, &["renew", "--term", "90d"]);
    market.send_credits(&users[1].get_json(&["account"])["account"], "100");
    users[1].get_json(&["fund", "--term", "360d"]);
    for user in &users {
        let get_end_day = || user.get_json(&["status"])["limits"]["paid_until_ms"].as_u64().unwrap() / DAY_MS;
        let end_day = get_end_day();
        user.get_json(&["export", "archive"]);
        let request = user.get_stdout(&["import", "archive", "--request"], b"");
        let balance = parse_credits(&run_as_company(&market, &[])["balance"]);
        market.treasury.get_stdout(&build_arguments(&["create-buckets", "-"]), &request);
        assert_eq!((balance - parse_credits(&run_as_company(&market, &[])["balance"])).to_whole(), 3);
        user.get_json(&["import", "archive"]);
        assert_eq!((get_end_day(), user.read_blob(0)), (end_day, b"note".to_vec()));
    }
}
