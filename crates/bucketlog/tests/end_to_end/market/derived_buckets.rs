//! The bucket of an import or of a shared folder keeps the renewing account, the term and the manager of its source.

use bucketlog_proof::Credits;
use serde_json::Value;

use super::company::{build_arguments, run_as_company, sign_up_users, start_market};
use super::{Market, parse_credits};
use crate::harness::User;

fn submit_request(market: &Market, request: &[u8]) -> Value {
    let arguments = build_arguments(&["--json", "create-buckets", "-", "--max-quota", "10MB"]);
    serde_json::from_slice::<Value>(&market.treasury.get_stdout(&arguments, request)).unwrap()["buckets"].take()
}

fn get_listed_bucket(market: &Market, bucket: &Value) -> Value {
    let buckets = run_as_company(market, &["buckets", "--no-usage"])["buckets"].take();
    buckets.as_array().unwrap().iter().find(|item| item["bucket"] == *bucket).unwrap().clone()
}

fn get_balance(user: &User) -> Credits {
    parse_credits(&user.get_json(&["account"])["balance"])
}

fn get_identity(user: &User) -> String {
    user.get_json(&["identity"])["identity"].as_str().unwrap().to_owned()
}

#[test]
fn requested_folder_gets_the_prepaid_term_and_the_current_delegation_of_its_vault() {
    let market = start_market(3);
    let [user, member] = sign_up_users(&market);
    run_as_company(&market, &["renew", "--term", "90d"]);
    user.get_stdout(&["put", "-", "docs/note"], b"note");
    let (request, vault) = (user.get_stdout(&["share", "docs", "--request"], b""), user.get_json(&["status"]));
    user.get_json(&["manager", "revoke"]);
    let folder = submit_request(&market, &request)[0].take();
    assert_eq!(get_listed_bucket(&market, &folder)["paid_until_ms"], vault["limits"]["paid_until_ms"]);

    // The company's later payment for the vault alone is not the user's to match. The folder has 39% of that term.
    let arguments = build_arguments(&["fund", "-", "--term", "230d"]);
    market.treasury.get_stdout(&arguments, vault["bucket"].as_str().unwrap().as_bytes());
    user.assert_failure(&["share", "docs", &get_identity(&member)], b"", 1, "share --request");
    submit_request(&market, &request);
    market.send_credits(&user.get_json(&["account"])["account"], "100");
    let limits = user.get_json(&["fund", "--term", "360d"])["limits"].take();
    user.get_json(&["share", "docs", &get_identity(&member)]);
    let listed = get_listed_bucket(&market, &folder);
    assert!(
        listed["paid_until_ms"].as_u64() >= user.get_json(&["status"])["limits"]["paid_until_ms"].as_u64(),
        "{limits}"
    );
    assert_eq!(listed["manager"], Value::Null);
}

#[test]
fn requested_folder_with_41_percent_of_its_vaults_term_needs_no_further_payment() {
    let market = start_market(3);
    let [user, member] = sign_up_users(&market);
    run_as_company(&market, &["renew", "--term", "90d"]);
    user.get_stdout(&["put", "-", "docs/note"], b"note");
    let folder = submit_request(&market, &user.get_stdout(&["share", "docs", "--request"], b""))[0].take();
    let (vault, listed) = (user.get_json(&["status"]), get_listed_bucket(&market, &folder));
    let arguments = build_arguments(&["fund", "-", "--term", "220d"]);
    market.treasury.get_stdout(&arguments, vault["bucket"].as_str().unwrap().as_bytes());
    user.get_json(&["share", "docs", &get_identity(&member)]);
    assert_eq!(get_listed_bucket(&market, &folder)["paid_until_ms"], listed["paid_until_ms"]);
}

#[test]
fn folder_and_import_of_a_vault_that_a_manager_renews_need_its_payment() {
    let market = start_market(3);
    let (user, member, account) = (market.create_owner(), market.create_owner(), run_as_company(&market, &[]));
    let vault = user.get_json(&["manager", "set", account["account"].as_str().unwrap()])["bucket"].take();
    let arguments = build_arguments(&["fund", "-", "--term", "90d", "--max-monthly-cost", "10"]);
    market.treasury.get_stdout(&arguments, vault.as_str().unwrap().as_bytes());
    user.get_stdout(&["put", "-", "docs/note"], b"note");
    let (balance, paid_until_ms) = (get_balance(&user), get_listed_bucket(&market, &vault)["paid_until_ms"].take());

    user.assert_failure(&["share", "docs", &get_identity(&member)], b"", 1, "share --request");
    submit_request(&market, &user.get_stdout(&["share", "docs", "--request"], b""));
    user.get_json(&["share", "docs", &get_identity(&member)]);
    user.get_json(&["export", "archive"]);
    user.assert_failure(&["import", "archive"], b"", 1, "see --request");
    let buckets = submit_request(&market, &user.get_stdout(&["import", "archive", "--request"], b""));
    assert_eq!(user.get_json(&["import", "archive"])["shares"][0]["bucket"], buckets[1]);

    assert_eq!(get_balance(&user), balance);
    for bucket in buckets.as_array().unwrap() {
        assert_eq!(get_listed_bucket(&market, bucket)["paid_until_ms"], paid_until_ms);
    }
    let renewal = run_as_company(&market, &["renew", "--term", "120d"]);
    assert_eq!((renewal["bucket_count"].as_u64(), &renewal["unaccepted"]), (Some(2), &Value::Null));
}

#[test]
fn user_pays_for_an_import_only_after_leaving_the_company_and_within_the_limit() {
    let market = start_market(3);
    let [user] = sign_up_users(&market);
    market.send_credits(&user.get_json(&["account"])["account"], "100");
    user.get_json(&["export", "archive"]);
    user.assert_failure(&["import", "archive"], b"", 1, "see --request");
    user.get_json(&["manager", "revoke"]);
    user.assert_failure(&["import", "archive", "--max-cost", "1"], b"", 1, "above the maximum");
    assert_eq!(get_balance(&user), Credits::from_whole(100));

    let output = user.run_command(&["import", "archive", "--max-cost", "2", "--json"], b"");
    assert!(String::from_utf8_lossy(&output.stderr).contains("does not pay for the new bucket"), "{output:?}");
    let cost = parse_credits(&serde_json::from_slice::<Value>(&output.stdout).unwrap()["cost"]);
    assert_eq!((cost.to_whole(), get_balance(&user) + cost), (1, Credits::from_whole(100)));
}

#[test]
fn repeated_import_request_names_the_same_bucket_and_costs_nothing() {
    let market = start_market(3);
    let [user] = sign_up_users(&market);
    run_as_company(&market, &["renew", "--quota", "5MB"]);
    user.get_json(&["export", "archive"]);
    let request = user.get_stdout(&["import", "archive", "--request"], b"");
    let buckets = submit_request(&market, &request);
    assert_eq!(submit_request(&market, &user.get_stdout(&["import", "archive", "--request"], b"")), buckets);
    assert_eq!(user.get_json(&["import", "archive"])["bucket"], buckets[0]);

    let arguments = build_arguments(&["fund", "-", "--quota", "2MB", "--lower"]);
    market.treasury.get_stdout(&arguments, buckets[0].as_str().unwrap().as_bytes());
    let balance = run_as_company(&market, &[])["balance"].take();
    submit_request(&market, &request);
    assert_eq!(run_as_company(&market, &[])["balance"], balance);
}

/// The user has no credits. `pay_for_vault` runs after the company has submitted each request.
fn share_and_import(market: &Market, [user, member]: &[User; 2], pay_for_vault: impl Fn(&str)) -> [String; 2] {
    user.get_stdout(&["put", "-", "docs/note"], b"note");
    let run_command = |arguments: &[&str]| {
        let output = user.run_command(arguments, b"");
        assert!(output.status.success(), "{output:?}");
        String::from_utf8(output.stderr).unwrap()
    };
    submit_request(market, &user.get_stdout(&["share", "docs", "--request"], b""));
    pay_for_vault("60d");
    let share_warnings = run_command(&["share", "docs", &get_identity(member)]);
    user.get_json(&["export", "archive"]);
    submit_request(market, &user.get_stdout(&["import", "archive", "--request"], b""));
    pay_for_vault("120d");
    [share_warnings, run_command(&["import", "archive"])]
}

#[test]
fn renewal_of_the_vault_after_a_request_needs_no_credits_of_the_user() {
    let market = start_market(3);
    let users = sign_up_users(&market);
    let vault = users[0].get_json(&["status"])["bucket"].take();
    share_and_import(&market, &users, |term| {
        let arguments = build_arguments(&["fund", "-", "--term", term]);
        market.treasury.get_stdout(&arguments, vault.as_str().unwrap().as_bytes());
    });
}

#[test]
fn term_that_a_separate_manager_has_prepaid_needs_no_credits_of_the_user_and_is_reported() {
    let market = start_market(3);
    let (users, manager) = (sign_up_users::<2>(&market), market.create_owner());
    let account = manager.get_json(&["account"])["account"].take();
    let vault = users[0].get_json(&["manager", "set", account.as_str().unwrap()])["bucket"].take();
    let warnings = share_and_import(&market, &users, |term| {
        let arguments = ["account", "fund", "-", "--term", term, "--max-monthly-cost", "10"];
        manager.get_stdout(&arguments, vault.as_str().unwrap().as_bytes());
    });
    assert!(warnings.iter().all(|text| text.contains(account.as_str().unwrap())), "{warnings:?}");
}
