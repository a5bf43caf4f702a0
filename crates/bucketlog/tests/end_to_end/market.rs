//! A network without test credits, on which every step is paid for.

mod company;
pub mod daemon;
mod derived_buckets;

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::path::PathBuf;
use std::process::Output;

use bucketlog::cluster::{ClusterOptions, Node};
use bucketlog_proof::Credits;
use bucketlog_proof::market::{Allocation, MarketConfig, Plan};
use serde_json::{Value, json};

use crate::harness::{TestCluster, User, assert_failure, generate_bytes, wait_until};

const QUOTA_BYTES: u64 = 100_000;

struct Market {
    cluster: TestCluster,
    /// Holds all initial credits in the account of `payer.key`.
    treasury: User,
}

impl Market {
    /// Starts providers that have no stake and no offer yet.
    fn start(provider_count: usize) -> Self {
        let treasury = User::new(None);
        let account =
            serde_json::from_value(treasury.get_json(&["account", "--key-file", "payer.key"])["account"].take());
        let allocation = Allocation { account: account.unwrap(), credits: Credits::from_whole(1_000_000) };
        let market = MarketConfig {
            initial_plan: Plan { quota_bytes: QUOTA_BYTES, monthly_write_bytes: 1 << 30 },
            billing_period_ms: 200.try_into().unwrap(),
            unbonding_period_ms: 500,
            ..MarketConfig::with_allocations(vec![allocation])
        };
        let options = ClusterOptions { provider_count, ledger_node_count: 1, market, ..ClusterOptions::default() };
        let cluster = TestCluster::start_with(options);
        Self { treasury: User { network_file: Some(cluster.cluster.network_file()), ..treasury }, cluster }
    }

    fn get_config_file(&self, index: usize) -> PathBuf {
        self.cluster.cluster.get_node(&format!("provider-{index}")).unwrap().config_file()
    }

    fn get_provider_id(&self, index: usize) -> String {
        self.run_operator_command(index, &["status"])["id"].as_str().unwrap().to_owned()
    }

    fn run_operator_command(&self, index: usize, arguments: &[&str]) -> Value {
        let config_file = self.get_config_file(index);
        self.treasury.get_json(&[&["provider"], arguments, &["--config", config_file.to_str().unwrap()]].concat())
    }

    fn send_credits(&self, recipient: &Value, amount: &str) {
        self.treasury.get_json(&[
            "account",
            "--key-file",
            "payer.key",
            "transfer",
            recipient.as_str().unwrap(),
            amount,
        ]);
    }

    fn open_provider(&self, index: usize, price: &str) {
        self.send_credits(&self.run_operator_command(index, &["status"])["operator"], "1500");
        self.run_operator_command(index, &["stake", "1500"]);
        let offer = ["offer", "--storage-price", price, "--write-price", price, "--capacity", "1 GB", "--region", "eu"];
        assert_eq!(self.run_operator_command(index, &offer)["is_accepting"], true);
    }

    /// Returns a user with credits and a bucket on providers 0 to 2.
    fn create_owner(&self) -> User {
        let user = self.cluster.create_user();
        self.send_credits(&user.get_json(&["account"])["account"], "100");
        user.get_json(&["init", "--providers", &[0, 1, 2].map(|index| self.get_provider_id(index)).join(",")]);
        user
    }
}

fn read_metric(node: &Node, name: &str) -> Option<u64> {
    let (mut stream, mut text) = (TcpStream::connect(node.http_address).ok()?, String::new());
    stream.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").and_then(|()| stream.read_to_string(&mut text)).ok()?;
    text.lines().find_map(|line| line.strip_prefix(name)?.trim().parse().ok())
}

fn parse_credits(value: &Value) -> Credits {
    value.as_str().unwrap().parse().unwrap()
}

#[test]
fn a_payer_funds_buckets_without_their_keys() {
    let market = Market::start(3);
    let users = [(); 2].map(|()| market.cluster.create_user());
    users[0].assert_failure(&["init"], b"", 4, "has an offer, a stake and free capacity");
    (0..3).for_each(|index| market.open_provider(index, "0.5"));
    users[0].assert_failure(&["init"], b"", 1, "has 0 credits");

    let requests = users.each_ref().map(|user| user.get_stdout(&["init", "--request"], b"")).join(&b"\r\n"[..]);
    let buckets = market.treasury.get_stdout(&["account", "--key-file", "payer.key", "create-buckets", "-"], &requests);
    let fund = ["--json", "account", "--key-file", "payer.key", "fund", "-", "--term", "90d"];
    let result: Value = serde_json::from_slice(&market.treasury.get_stdout(&fund, &buckets)).unwrap();
    assert_eq!((result["bucket_count"].as_u64(), parse_credits(&result["cost"]).to_whole()), (Some(2), 6));
    for user in &users {
        user.get_json(&["init"]);
        assert_eq!(user.append_blob(b"note"), 0);
        let status = user.get_json(&["status"]);
        assert_eq!(parse_credits(&status["escrow"]).to_whole(), 4);
        assert_eq!(status["checkpoint"]["size"], 1);
    }
    users[0].assert_failure(&["fund", "--term", "1year"], b"", 1, "has 0 credits");
    market.treasury.assert_failure(&["account", "create-buckets", "-"], &buckets, 1, "line 1 of -");
}

#[test]
fn neither_an_owner_nor_a_provider_raises_a_payers_bill() {
    let market = Market::start(3);
    (0..3).for_each(|index| market.open_provider(index, "0.25"));
    let user = market.cluster.create_user();
    let request = user.get_stdout(&["init", "--request"], b"");
    let buckets = market.treasury.get_stdout(&["account", "--key-file", "payer.key", "create-buckets", "-"], &request);
    user.get_json(&["init"]);
    market.send_credits(&user.get_json(&["account"])["account"], "100");
    user.get_json(&["fund", "--writes", "100GiB", "--term", "1s"]);
    let fund = |term| ["--json", "account", "--key-file", "payer.key", "fund", "-", "--term", term];
    let result: Value = serde_json::from_slice(&market.treasury.get_stdout(&fund("90d"), &buckets)).unwrap();
    // Two further months of the payer's plan cost 1.5 credits, and of the owner's 150.
    assert_eq!(parse_credits(&result["cost"]).to_whole(), 1);
    assert_eq!(result["shortened"][0]["bucket"], user.get_json(&["status"])["bucket"]);

    market.run_operator_command(0, &["offer", "--write-price", "1"]);
    market.treasury.assert_failure(&fund("180d"), &buckets, 1, "--max-monthly-cost");
}

#[test]
fn payment_follows_a_migration_to_the_cheapest_providers() {
    let market = Market::start(4);
    for (index, price) in ["0.9", "0.2", "0.2", "0.1"].into_iter().enumerate() {
        market.open_provider(index, price);
    }
    let user = market.create_owner();
    user.append_blob(b"note");
    let before = user.get_json(&["status"]);
    let plan = user.get_json(&["migrate", "--cheapest", "--dry-run"])["plan"].take();
    assert_eq!(plan["current"]["monthly_cost"], before["monthly_cost"]);
    assert_eq!(user.get_json(&["status"])["epoch"], 0);

    let output = user.run_command(&["migrate", "--cheapest"], b"");
    assert!(output.status.success() && String::from_utf8_lossy(&output.stderr).contains("Saving: 0.8"), "{output:?}");
    let after = user.get_json(&["status"]);
    assert_eq!(after["monthly_cost"], plan["proposed"]["monthly_cost"]);
    assert_eq!(user.get_stdout(&["migrate", "--cheapest"], b""), b"The bucket already has these providers.\n");
    assert!(after["limits"]["paid_until_ms"].as_u64() > before["limits"]["paid_until_ms"].as_u64());
    assert_eq!(market.run_operator_command(0, &["status"])["monthly_income"], "0");
    wait_until("the new primary earns", || {
        (parse_credits(&market.run_operator_command(3, &["status"])["finances"]["earnings"]) > Credits::ZERO)
            .then_some(())
    });
    assert_eq!(user.read_blob(0), b"note");
}

#[test]
fn an_operator_earns_exits_and_recovers_its_stake() {
    let market = Market::start(4);
    (0..4).for_each(|index| market.open_provider(index, "0.5"));
    let user = market.create_owner();
    user.append_blob(b"note");
    wait_until("the provider earns", || {
        (market.run_operator_command(0, &["withdraw"])["operator_balance"] != "0").then_some(())
    });

    let config_file = market.get_config_file(0);
    let unstake = ["provider", "unstake", "--config", config_file.to_str().unwrap()];
    market.treasury.assert_failure(&unstake, b"", 1, "bucketlog provider exit");
    assert_eq!(market.run_operator_command(0, &["exit"])["is_accepting"], false);
    wait_until("the stake returns", || market.treasury.run_command(&unstake, b"").status.success().then_some(()));
    let run_command = |arguments: &[&str]| {
        market.treasury.run_command(&[&["provider"], arguments, &["--config", unstake[3]]].concat(), b"")
    };
    for arguments in [&["stake", "1"][..], &["offer", "--region", "elsewhere"]] {
        crate::harness::assert_failure(&run_command(arguments), 1, "which is final");
    }
    assert!(String::from_utf8(run_command(&["status"]).stdout).unwrap().contains("has left the network"));
    let status = market.run_operator_command(0, &["withdraw"]);
    let [earned, fees] = ["total_earned", "total_fees"].map(|key| parse_credits(&status["finances"][key]));
    assert_eq!(parse_credits(&status["operator_balance"]) + fees, Credits::from_whole(1500) + earned);

    market.cluster.kill_node("provider-0");
    assert!(user.get_json(&["head"])["providers"].as_array().unwrap().contains(&json!(market.get_provider_id(3))));
    assert_eq!((user.append_blob(b"later"), user.read_blob(0)), (1, b"note".to_vec()));
}

#[test]
fn quota_and_capacity_are_enforced() {
    let market = Market::start(3);
    (0..3).for_each(|index| market.open_provider(index, "0.5"));
    let (user, blob) = (market.create_owner(), generate_bytes(QUOTA_BYTES as usize * 3 / 5));
    user.append_blob(&blob);
    user.assert_failure(&["append", "-"], &blob, 1, "bucketlog fund --quota");
    user.assert_failure(&["fund", "--quota", "2GB"], b"", 1, "first move the bucket");
    user.get_json(&["fund", "--quota", "1MB"]);
    wait_until("the primaries know the quota", || {
        user.run_command(&["append", "-"], &blob).status.success().then_some(())
    });
}

#[test]
fn an_unpaid_bucket_is_read_only_and_exportable_until_it_is_funded() {
    let billing_period_ms = 200.try_into().unwrap();
    let market = MarketConfig { initial_term_ms: 0, billing_period_ms, ..MarketConfig::for_test_network() };
    let cluster = TestCluster::start_with(ClusterOptions {
        provider_count: 3,
        ledger_node_count: 1,
        market,
        ..Default::default()
    });
    let user = cluster.create_owner().user;
    wait_until("a short term covers an append", || {
        user.get_json(&["fund", "--term", "3s"]);
        user.run_command(&["append", "-"], b"note").status.success().then_some(())
    });
    wait_until("the term ends", || (user.get_json(&["status"])["is_paid"] == false).then_some(()));
    // A primary's estimate of ledger time lags by up to a tick. Until it reaches the term's end, appends still succeed.
    let paid_until_ms = user.get_json(&["status"])["limits"]["paid_until_ms"].as_u64().unwrap();
    let refusal = wait_until("an append is refused", || {
        let output = user.run_command(&["append", "-", "--receipt", "receipt.json"], b"unpaid");
        if output.status.success() {
            let file: Value = serde_json::from_slice(&fs::read(user.get_path("receipt.json")).unwrap()).unwrap();
            assert!(file["receipt"]["proposal"]["time_ms"].as_u64().unwrap() < paid_until_ms, "{file}");
        }
        (!output.status.success()).then_some(output)
    });
    assert_failure(&refusal, 1, "read-only");
    assert_eq!(user.read_blob(0), b"note");
    user.get_json(&["export", "archive"]);
    user.get_json(&["verify", "archive"]);

    user.get_json(&["fund"]);
    wait_until("the bucket is writable", || user.run_command(&["append", "-"], b"paid").status.success().then_some(()));
}

#[test]
fn pruning_deletes_only_buckets_past_their_grace_period() {
    let billing_period_ms = 200.try_into().unwrap();
    let market =
        MarketConfig { initial_term_ms: 0, grace_period_ms: 0, billing_period_ms, ..MarketConfig::for_test_network() };
    let cluster = TestCluster::start_with(ClusterOptions {
        provider_count: 3,
        ledger_node_count: 1,
        market,
        ..Default::default()
    });
    let market = Market { treasury: cluster.create_user(), cluster };
    let [abandoned, paid] = [("3s", 50_000), ("30d", 1000)].map(|(term, length)| {
        let user = market.cluster.create_owner().user;
        wait_until("the term covers an append", || {
            user.get_json(&["fund", "--term", term]);
            user.run_command(&["append", "-"], &vec![7; length]).status.success().then_some(())
        });
        user
    });
    let bucket = abandoned.get_json(&["status"])["bucket"].take();
    wait_until("the bucket expires", || {
        (market.run_operator_command(0, &["prune", "--dry-run"])["buckets"] == json!([bucket])).then_some(())
    });
    assert_eq!(abandoned.read_blob(0).len(), 50_000);

    // This primary learns of the closure when it returns.
    market.cluster.kill_node("provider-2");
    assert_eq!(market.run_operator_command(0, &["prune"])["buckets"], json!([bucket]));
    market.cluster.start_all();
    for index in 0..3 {
        let node = market.cluster.cluster.get_node(&format!("provider-{index}")).unwrap();
        wait_until("the primary deletes the bucket", || {
            read_metric(node, "bucketlog_entries").filter(|count| *count == 1)
        });
        assert_eq!(market.run_operator_command(index, &["status"])["bucket_count"], 1);
    }
    abandoned.assert_failure(&["status"], b"", 1, "have deleted it");
    abandoned.assert_failure(&["--timeout", "5s", "ls"], b"", 1, "have deleted it");
    abandoned.assert_failure(&["fund"], b"", 1, "was deleted after its grace period");
    assert_eq!((paid.read_blob(0), paid.append_blob(b"note")), (vec![7; 1000], 1));
}

#[test]
fn each_confirmed_transfer_takes_effect_once_while_ledger_nodes_fail() {
    const TRANSFER_COUNT: usize = 40;
    let cluster = TestCluster::start_with(ClusterOptions { provider_count: 3, ..ClusterOptions::default() });
    let (sender, recipient) = (cluster.create_user(), cluster.create_user());
    let [sender_before, recipient_before] = [&sender, &recipient].map(|user| user.get_json(&["account"]));
    let transfer = ["account", "transfer", recipient_before["account"].as_str().unwrap(), "1"];
    let outputs: Vec<Output> = std::thread::scope(|scope| {
        // The threads send equal transfers from one account, so they compete for each nonce.
        let send_transfers = || (0..TRANSFER_COUNT).map(|_| sender.run_command(&transfer, b"")).collect::<Vec<_>>();
        let threads = [(); 3].map(|()| scope.spawn(send_transfers));
        for index in (0..5).cycle().take_while(|_| !threads.iter().all(|thread| thread.is_finished())) {
            cluster.kill_node(&format!("ledger-{index}"));
            cluster.start_all();
        }
        threads.into_iter().flat_map(|thread| thread.join().unwrap()).collect()
    });
    let confirmed_count = outputs.iter().filter(|output| output.status.success()).count() as u64;
    let [sender_after, recipient_after] = [&sender, &recipient].map(|user| user.get_json(&["account"]));
    let received = parse_credits(&recipient_after["balance"]) - parse_credits(&recipient_before["balance"]);
    assert_eq!(parse_credits(&sender_before["balance"]) - parse_credits(&sender_after["balance"]), received);
    assert_eq!(confirmed_count, outputs.len() as u64, "{:?}", outputs.iter().find(|output| !output.status.success()));
    assert_eq!((received.to_whole(), sender_after["nonce"].as_u64()), (confirmed_count, Some(confirmed_count)));
}
