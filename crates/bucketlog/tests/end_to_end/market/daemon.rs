//! `account run`, `account statement` and smaller plans, on real processes.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::process::{Child, Stdio};
use std::time::{SystemTime, UNIX_EPOCH};

use bucketlog_proof::Credits;
use bucketlog_proof::market::DAY_MS;
use serde_json::{Value, json};

use super::company::{build_arguments, run_as_company, sign_up_users, start_market};
use super::{Market, parse_credits};
use crate::harness::{User, generate_bytes, wait_until};

pub struct Daemon {
    child: Child,
    address: String,
    token: String,
}

impl Daemon {
    fn start(market: &Market, options: &[&str]) -> Self {
        Self::start_as(&market.treasury, options)
    }

    pub fn start_as(user: &User, options: &[&str]) -> Self {
        let interval = if options.contains(&"--interval") { &[][..] } else { &["--interval", "200ms"] };
        let arguments = [&["--json", "run", "--listen", "127.0.0.1:0"], interval, options].concat();
        let mut command = user.build_command(&build_arguments(&arguments));
        let mut child = command.stderr(Stdio::inherit()).spawn().unwrap();
        let mut line = String::new();
        BufReader::new(child.stdout.take().unwrap()).read_line(&mut line).unwrap();
        let started: Value = serde_json::from_str(&line).unwrap();
        let token = std::fs::read_to_string(user.get_path(started["token_file"].as_str().unwrap())).unwrap();
        Self { child, address: started["url"].as_str().unwrap().replace("http://", ""), token: token.trim().into() }
    }

    /// Returns the status and the body.
    fn send_request(&self, request: &str, token: &str, body: &[u8]) -> (u16, String) {
        let (mut stream, mut response) = (TcpStream::connect(&self.address).unwrap(), String::new());
        let head =
            format!("{request} HTTP/1.0\r\nAuthorization: Bearer {token}\r\nContent-Length: {}\r\n\r\n", body.len());
        stream.write_all(&[head.as_bytes(), body].concat()).unwrap();
        stream.read_to_string(&mut response).unwrap();
        (response[9..12].parse().unwrap(), response.split_once("\r\n\r\n").unwrap().1.to_owned())
    }

    fn post_body(&self, path: &str, body: &[u8]) -> (u16, Value) {
        let (status, body) = self.send_request(&format!("POST {path}"), &self.token, body);
        (status, serde_json::from_str(&body).unwrap())
    }

    pub fn wait_for_ledger(&self) {
        wait_until("the daemon has read its balance", || {
            self.send_request("GET /metrics", "", b"").1.contains("bucketlog_account_balance").then_some(())
        });
    }

    /// Returns the body of the first answer 503 of `/health`.
    fn wait_for_failure(&self) -> String {
        let get_failure = || Some(self.send_request("GET /health", "", b"")).filter(|(status, _)| *status == 503);
        wait_until("the daemon reports a failure", get_failure).1
    }

    fn get_counter(&self, name: &str) -> u64 {
        self.get_metric(&format!("{name}_total"))
    }

    fn get_metric(&self, name: &str) -> u64 {
        let (text, prefix) = (self.send_request("GET /metrics", "", b"").1, format!("bucketlog_account_{name} "));
        text.lines().find_map(|line| line.strip_prefix(&prefix)).unwrap().parse().unwrap()
    }
}

impl Drop for Daemon {
    fn drop(&mut self) {
        self.child.kill().unwrap();
        self.child.wait().unwrap();
    }
}

/// Returns what the company has paid for `kind`, less what it has got back.
fn get_net_payment(market: &Market, kind: &str) -> Credits {
    let totals = run_as_company(market, &["statement"])["totals"][kind].take();
    if totals.is_null() { Credits::ZERO } else { parse_credits(&totals["paid"]) - parse_credits(&totals["received"]) }
}

fn list_buckets(market: &Market, options: &[&str]) -> Vec<Value> {
    serde_json::from_value(run_as_company(market, &[&["buckets"], options].concat())["buckets"].take()).unwrap()
}

#[test]
fn daemon_signs_up_users_once_for_callers_with_the_token_and_within_its_budget() {
    let market = start_market(3);
    // A sign-up costs 1.2 credits, and its limit is twice that.
    let daemon = Daemon::start(&market, &["--daily-budget", "2.3", "--term", "20d", "--samples", "0"]);
    let users = [(); 2].map(|()| market.cluster.create_user());
    let requests = users.each_ref().map(|user| user.get_stdout(&["init", "--request"], b""));
    assert_eq!(daemon.send_request("POST /sign-ups", &daemon.token[1..], &requests[0]).0, 401);
    let (status, body) = daemon.post_body("/sign-ups", b"\r\nhello");
    assert!(status == 400 && body["error"].as_str().unwrap().contains("line 2 of the body"), "{body}");
    let results = [(); 2].map(|()| daemon.post_body("/sign-ups", &requests[0]));
    let expected = json!({ "buckets": [users[0].get_json(&["init"])["bucket"]], "rejected": [] });
    assert_eq!(results, [(200, expected.clone()), (200, expected)]);
    assert_eq!(daemon.post_body("/sign-ups", &requests[1]).0, 402);
    // Each billing period of 200 ms is rounded up, which adds 0.4%.
    assert_eq!(get_net_payment(&market, "storage").0 / Credits::from_millis(10).0, 120);
}

#[test]
fn concurrent_and_killed_daemons_renew_move_and_audit_each_once() {
    let market = start_market(6);
    let users: [User; 3] = sign_up_users(&market);
    let initial_cost = get_net_payment(&market, "storage");
    let start_daemon = |directory, options: &[&str]| {
        Daemon::start(
            &market,
            &[&["--daily-budget", "100", "--term", "90d", "--state-dir", directory], options].concat(),
        )
    };
    let options = ["--move-by", "record", "--samples", "10", "--audit-period", "30d"];
    for delay_ms in [0, 20, 50, 100] {
        let _daemons = ["first", "second"].map(|directory| start_daemon(directory, &options));
        std::thread::sleep(std::time::Duration::from_millis(delay_ms));
    }
    let daemons = ["first", "second"].map(|directory| start_daemon(directory, &options));
    let count_audits = || daemons.iter().map(|daemon| daemon.get_counter("passed_audits")).sum::<u64>();
    wait_until("the buckets are renewed", || {
        list_buckets(&market, &["--expiring-within", "89d"]).is_empty().then_some(())
    });
    wait_until("a provider is audited", || (count_audits() > 0).then_some(()));
    let percent = get_net_payment(&market, "storage").0 * 100 / initial_cost.0;
    assert!((299..=300).contains(&percent), "90 days cost {percent}% of the first 30");
    assert_eq!((count_audits(), get_net_payment(&market, "deposits_and_fees")), (1, Credits::from_millis(10)));
    drop(daemons);

    let daemon = start_daemon("first", &["--samples", "0", "--daily-move-percent", "14400000"]);
    wait_until("the buckets have moved", || (daemon.get_counter("moves") >= 3).then_some(()));
    for (bucket, user) in list_buckets(&market, &[]).iter().zip(&users) {
        assert_eq!((&bucket["health"], &bucket["entry_count"]), (&json!("healthy"), &json!(1)));
        assert_eq!(parse_credits(&bucket["monthly_cost"]).round(), Credits(300_000_000));
        assert_eq!(user.read_blob(0), b"note");
    }
}

fn list_remaining_days(market: &Market) -> Vec<u64> {
    let time_ms = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_millis() as u64;
    let get_days = |bucket: &Value| bucket["paid_until_ms"].as_u64().unwrap().saturating_sub(time_ms) / DAY_MS;
    list_buckets(market, &["--no-usage"]).iter().map(get_days).collect()
}

fn fund_bucket(market: &Market, bucket: &Value, options: &[&str]) {
    let arguments = build_arguments(&[&["fund", "-"], options].concat());
    market.treasury.get_stdout(&arguments, bucket.as_str().unwrap().as_bytes());
}

/// A day costs 0.04 credits, and 4.1 are spent. `options` must leave the renewals 4.5045 credits, which pays for 10 more days
/// and for no whole term. Returns the response to a later sign-up.
fn check_short_budget(options: &[&str]) -> (u16, Value) {
    let market = start_market(3);
    let _users: [User; 3] = sign_up_users(&market);
    fund_bucket(&market, &list_buckets(&market, &["--no-usage"])[0]["bucket"], &["--term", "40d"]);
    fund_bucket(&market, &list_buckets(&market, &["--no-usage"])[1]["bucket"], &["--term", "32d"]);
    let daemon = Daemon::start(&market, &[options, &["--term", "360d", "--samples", "0"]].concat());
    let failure = daemon.wait_for_failure();
    assert!(failure.contains("--daily-budget") && failure.contains("3 buckets"), "{failure}");
    let days = list_remaining_days(&market);
    assert!(days[0] == 39 && days[1] == days[2] && (35..=36).contains(&days[1]), "{days:?}");
    let cost = get_net_payment(&market, "storage");
    assert!((Credits::from_millis(4500)..=Credits::from_millis(9009) / 2).contains(&cost), "{cost}");
    daemon.post_body("/sign-ups", &market.cluster.create_user().get_stdout(&["init", "--request"], b""))
}

#[test]
fn daemon_spends_a_short_budget_on_the_buckets_that_end_first() {
    // Renewals that can wait take 66% of the budget.
    let (status, body) = check_short_budget(&["--daily-budget", "6.825"]);
    assert_eq!((status, &body["rejected"]), (200, &json!([])), "{body}");
}

#[test]
fn urgent_renewals_exhaust_a_short_budget_on_the_buckets_that_end_first() {
    // Every term ends within two intervals, so the renewals take all but the disputes' 1%.
    let (status, body) = check_short_budget(&["--daily-budget", "4.55", "--interval", "30d"]);
    assert_eq!(status, 402, "{body}");
}

#[test]
fn daemon_audits_with_the_samples_that_a_fifth_of_its_budget_pays_for() {
    let market = start_market(3);
    let _users: [User; 1] = sign_up_users(&market);
    // The sign-up has cost 1.2 credits, and the default audit of 459 samples exceeds the rest.
    let daemon = Daemon::start(&market, &["--daily-budget", "1.5", "--term", "20d", "--audit-period", "30d"]);
    wait_until("a provider is audited", || (daemon.get_counter("passed_audits") > 0).then_some(()));
    let cost = get_net_payment(&market, "deposits_and_fees");
    assert!((Credits::from_millis(250)..=Credits::from_millis(300)).contains(&cost), "{cost}");
    assert_eq!(daemon.send_request("GET /health", "", b"").0, 200);
}

#[test]
fn daemon_names_a_bucket_whose_renewals_fall_short_and_counts_an_unaccepted_one() {
    let market = start_market(6);
    let (account, user) = (run_as_company(&market, &[])["account"].take(), market.cluster.create_user());
    let [expensive, cheap] =
        [[0, 1, 2], [3, 4, 5]].map(|indexes| indexes.map(|index| market.get_provider_id(index)).join(","));
    let request = user.get_stdout(&["init", "--request", "--providers", &cheap], b"");
    market.treasury.get_stdout(&build_arguments(&["create-buckets", "-"]), &request);
    let bucket = user.get_json(&["init"])["bucket"].take();
    market.create_owner().get_json(&["manager", "set", account.as_str().unwrap()]);
    // The move leaves 7 of the 30 days, and the payment for 50 more buys 12.
    user.get_json(&["migrate", "--to", &expensive]);
    let daemon = Daemon::start(&market, &["--daily-budget", "100", "--term", "80d", "--samples", "0"]);
    wait_until("the daemon counts the unaccepted bucket", || {
        (daemon.get_metric("unaccepted_buckets") == 1).then_some(())
    });
    assert_eq!(daemon.send_request("GET /health", "", b"").0, 200);
    drop(daemon);
    let options = ["--daily-budget", "100", "--term", "80d", "--samples", "0", "--interval", "20d"];
    let daemon = Daemon::start(&market, &options);
    let failure = daemon.wait_for_failure();
    assert!(failure.contains(bucket.as_str().unwrap()) && failure.contains("--max-monthly-cost"), "{failure}");
    assert_eq!(daemon.get_metric("expiring_buckets"), 1);
}

#[test]
fn daemon_reports_a_receipt_that_it_cannot_resolve_until_the_receipt_is_gone() {
    let market = start_market(3);
    let daemon = Daemon::start(&market, &["--daily-budget", "10", "--samples", "0"]);
    let path = market.treasury.get_path("account-state/receipts/damaged.json");
    std::fs::write(&path, "{").unwrap();
    assert!(daemon.wait_for_failure().contains("damaged.json"));
    std::fs::remove_file(path).unwrap();
    wait_until("the daemon is healthy", || (daemon.send_request("GET /health", "", b"").0 == 200).then_some(()));
}

#[test]
fn daemon_keeps_a_receipt_through_a_restart_and_pays_nothing_for_an_honored_one() {
    let market = start_market(3);
    let ([user], stranger) = (sign_up_users(&market), market.create_owner());
    let [receipt, other_receipt] = [&user, &stranger].map(|user| {
        user.get_stdout(&["append", "-", "--receipt", "receipt.json"], b"note");
        std::fs::read(user.get_path("receipt.json")).unwrap()
    });
    let options = ["--daily-budget", "10", "--term", "20d", "--samples", "0"];
    let daemon = Daemon::start(&market, &options);
    let proof = user.get_stdout(&["prove", "0"], b"");
    let statuses = [&proof, &receipt[1..], &other_receipt, &receipt].map(|body| daemon.post_body("/receipts", body).0);
    assert_eq!(statuses, [400, 400, 403, 202]);
    drop(daemon);
    let daemon = Daemon::start(&market, &options);
    wait_until("the receipt is resolved", || (daemon.get_counter("resolved_receipts") == 1).then_some(()));
    assert_eq!(
        (daemon.get_counter("lapsed_receipts"), get_net_payment(&market, "deposits_and_fees")),
        (0, Credits::ZERO)
    );
}

#[test]
fn renewals_leave_enough_of_the_budget_to_resolve_a_receipt() {
    let market = start_market(3);
    let [user] = sign_up_users(&market);
    user.get_stdout(&["append", "-", "--receipt", "receipt.json"], b"note");
    let renewal_cost = parse_credits(&run_as_company(&market, &["renew", "--term", "90d", "--dry-run"])["cost"]);
    // The renewal would leave half of a dispute's deposit.
    let budget = get_net_payment(&market, "storage") + renewal_cost + Credits::from_millis(5);
    let daemon = Daemon::start(&market, &["--daily-budget", &budget.to_string(), "--term", "90d", "--samples", "0"]);
    wait_until("the daemon has attempted the renewal", || {
        (daemon.get_counter("renewals") > 0 || daemon.send_request("GET /health", "", b"").0 == 503).then_some(())
    });
    assert_eq!(daemon.post_body("/receipts", &std::fs::read(user.get_path("receipt.json")).unwrap()).0, 202);
    wait_until("the receipt is resolved", || (daemon.get_counter("resolved_receipts") == 1).then_some(()));
}

#[test]
fn payer_lowers_a_plan_to_its_live_bytes_while_a_primary_is_down() {
    let market = start_market(3);
    let [user] = sign_up_users(&market);
    let bucket = user.get_json(&["status"])["bucket"].take();
    let fund = |options: &[&str]| -> Value {
        let arguments = build_arguments(&[&["--json", "fund", "-"], options].concat());
        serde_json::from_slice(&market.treasury.get_stdout(&arguments, bucket.as_str().unwrap().as_bytes())).unwrap()
    };
    fund(&["--quota", "900MB"]);
    assert_eq!(list_buckets(&market, &[])[0]["plan"]["monthly_write_bytes"], 1_800_000_000);
    let blob = generate_bytes(800_000);
    wait_until("the larger quota applies", || user.run_command(&["append", "-"], &blob).status.success().then_some(()));
    let sequence = user.append_blob(&blob[1..]);
    let (paid, live_bytes) = (get_net_payment(&market, "storage"), list_buckets(&market, &[])[0]["live_bytes"].take());
    market.cluster.kill_node("provider-0");

    assert_eq!(fund(&["--quota", "1MB", "--lower"])["oversized"][0]["plan"]["quota_bytes"], live_bytes);
    assert!(get_net_payment(&market, "storage") < paid / 10);
    assert_eq!(user.read_blob(sequence), blob[1..]);
    user.assert_failure(&["append", "-"], b"note", 1, "quota");
    fund(&["--quota", "3MB"]);
    wait_until("the bucket takes writes again", || {
        user.run_command(&["append", "-"], b"x").status.success().then_some(())
    });
}

#[test]
fn alert_rules_and_dashboard_use_only_metrics_that_are_exported() {
    let market = start_market(3);
    market.cluster.kill_node("provider-0");
    market.cluster.start_all();
    let daemon = Daemon::start(&market, &["--daily-budget", "1"]);
    let pages = wait_until("the finances have been read", || {
        let node_pages = ["provider-0", "ledger-0"].map(|name| market.cluster.fetch_page(name, "/metrics"));
        let pages = node_pages.concat() + &daemon.send_request("GET /metrics", "", b"").1;
        (pages.contains("bucketlog_stake_credits") && pages.contains("bucketlog_account_balance")).then_some(pages)
    });
    assert!(
        pages.contains("\nbucketlog_stake_credits 1500.0\n")
            && pages.contains("\nbucketlog_capacity_bytes 1000000000\n")
    );
    let files = concat!(
        include_str!("../../../../../packaging/monitoring/alerts.yml"),
        include_str!("../../../../../packaging/monitoring/dashboard.json")
    );
    let words = files.split(|character: char| !character.is_ascii_alphanumeric() && character != '_');
    let names = Vec::from_iter(words.filter(|word| word.starts_with("bucketlog_")));
    let is_missing = |name: &&&str| !pages.lines().any(|line| line.split([' ', '{']).next() == Some(**name));
    assert_eq!((names.is_empty(), Vec::from_iter(names.iter().filter(is_missing))), (false, Vec::new()));
}

#[test]
fn errors_of_the_market_commands_name_their_cause() {
    let market = start_market(3);
    let (user, unknown_bucket) = (&market.treasury, "ab".repeat(32));
    let row = format!("{unknown_bucket},alice");
    user.assert_failure(&build_arguments(&["fund", "-"]), row.as_bytes(), 1, "one bucket ID of 64 hexadecimal digits");
    let output = user.run_command(&build_arguments(&["renew", "--except", "-"]), unknown_bucket.as_bytes());
    assert!(output.status.success() && String::from_utf8_lossy(&output.stderr).contains(&unknown_bucket), "{output:?}");

    std::fs::write(user.get_path("invalid.toml"), "key_file =").unwrap();
    let output = user.run_command(&["provider", "status", "--config", "invalid.toml"], b"");
    assert!(!String::from_utf8_lossy(&output.stderr).contains("pass --config"), "{output:?}");
    user.assert_failure(&["provider", "status", "--config", "missing.toml"], b"", 1, "pass --config");
}
