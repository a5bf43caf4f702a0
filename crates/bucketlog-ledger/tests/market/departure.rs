//! Providers that leave for good, and the limits that follow the number of providers.

use bucketlog_ledger::state::{
    Command, Ledger, MAX_OPEN_REPAIRS, MAX_PROVIDER_COUNT, OPEN_REPAIRS_PER_PROVIDER, Rejection, VerifiedBucketRequest,
    VerifiedRegistration,
};
use bucketlog_proof::market::{MarketAction, MarketConfig};
use bucketlog_proof::{AnchorRecord, BatchPosition, Credits, Digest, Primaries, ProviderId, ProviderStatus, PublicKey};

use crate::harness::*;

const DELAY_MS: u64 = 20_000;

fn get_numbered_id(number: usize) -> ProviderId {
    let mut bytes = [200; 32];
    bytes[..8].copy_from_slice(&number.to_be_bytes());
    PublicKey(bytes)
}

fn get_status(harness: &Harness, index: u8) -> ProviderStatus {
    harness.view().get_provider(&get_provider(index)).unwrap().unwrap().record.status
}

/// Skips the conservation check, whose cost grows with the number of providers.
fn apply_command(harness: &mut Harness, command: Command) -> Result<(), Rejection> {
    harness.ledger.apply(&command, harness.time_ms).unwrap().result.map(drop)
}

fn register_provider(harness: &mut Harness, provider: ProviderId) -> Result<(), Rejection> {
    let (operator, address) = (provider, "localhost:1".into());
    let registration =
        VerifiedRegistration { provider, operator, address, incarnation: 1, previous_record_index: None };
    apply_command(harness, Command::RegisterProvider(registration))
}

fn send_heartbeat(harness: &mut Harness, provider: ProviderId) -> Result<(), Rejection> {
    let position = BatchPosition { incarnation: 1, boot_id: 1, journal_sequence: 1 };
    let anchor = AnchorRecord { provider, position, checkpoint_count: 0, root: Digest([0; 32]) };
    apply_command(harness, Command::PostAnchor(anchor))
}

fn pass_time(harness: &mut Harness, duration_ms: u64) {
    for _ in 0..duration_ms / 100 {
        harness.time_ms += 100;
        apply_command(harness, Command::Tick).unwrap();
    }
}

/// Each provider has a stake and an offer.
fn create_test_network(provider_count: usize) -> Harness {
    let mut harness = Harness { ledger: Ledger::open(Default::default()).unwrap(), time_ms: START_TIME_MS };
    apply_command(&mut harness, Command::ConfigureMarket(Box::new(MarketConfig::for_test_network()))).unwrap();
    (0..provider_count).for_each(|number| register_provider(&mut harness, get_numbered_id(number)).unwrap());
    harness
}

#[test]
fn silent_provider_departs_only_without_a_bucket_and_returns_with_a_heartbeat() {
    let mut harness = Harness::with_bucket();
    harness.apply_command(&Command::SetDepartureDelay { delay_ms: DELAY_MS }).unwrap();
    harness.run_heartbeats(DELAY_MS - 2_000, &[0, 4, 5]);
    assert_eq!([0, 4, 5].map(|index| get_status(&harness, index)), [ProviderStatus::Offline; 3]);
    harness.run_heartbeats(4_000, &[0, 4, 5]);
    harness.ledger = Ledger::open(harness.view().store.clone()).unwrap();
    let expected = [ProviderStatus::Offline, ProviderStatus::Departed, ProviderStatus::Departed];
    assert_eq!([0, 4, 5].map(|index| get_status(&harness, index)), expected);
    assert_eq!((harness.view().list_providers().unwrap().len(), harness.view().list_listings().unwrap().len()), (4, 4));
    assert!(harness.create_buckets(PAYER, 1..2, [1, 2, 4])[0].as_ref().unwrap().contains("departed"));
    assert!(harness.request_migration(1, Some([1, 2, 4])).unwrap_err().contains("Departed"));

    harness.start_exit(5);
    harness.run_heartbeats(2 * DELAY_MS, &[0, 5]);
    assert_eq!([4, 5].map(|index| get_status(&harness, index)), [ProviderStatus::Active, ProviderStatus::Departed]);
    assert_eq!(harness.create_buckets(PAYER, 1..2, [1, 2, 4]), [None]);
    assert_eq!(harness.get_listing(4).finances.stake, MIN_STAKE);

    harness.advance_days(60);
    harness.execute_action(get_operator(5), MarketAction::Unstake { provider: get_provider(5) }).unwrap();
    assert!(harness.get_balance(get_operator(5)) > INITIAL_BALANCE - Credits::from_whole(1));
}

#[test]
fn departed_providers_do_not_count_against_the_limit_until_they_return() {
    let mut harness = create_test_network(1);
    apply_command(&mut harness, Command::SetDepartureDelay { delay_ms: DELAY_MS }).unwrap();
    pass_time(&mut harness, DELAY_MS + 1_000);
    (1..=MAX_PROVIDER_COUNT).for_each(|number| register_provider(&mut harness, get_numbered_id(number)).unwrap());
    let (departed, new) = (get_numbered_id(0), get_numbered_id(MAX_PROVIDER_COUNT + 1));
    for result in [register_provider(&mut harness, new), send_heartbeat(&mut harness, departed)] {
        assert!(result.unwrap_err().to_string().contains("provider count"));
    }
    pass_time(&mut harness, DELAY_MS + 1_000);
    register_provider(&mut harness, new).unwrap();
    send_heartbeat(&mut harness, departed).unwrap();
    assert_eq!(harness.view().list_providers().unwrap().len(), 2);
}

#[test]
fn limit_on_open_repairs_grows_with_the_providers_that_hold_buckets() {
    const HOLDER_COUNT: usize = 81;
    let mut harness = create_test_network(HOLDER_COUNT + 20);
    let requests = (0..2000).map(|index| {
        let primaries = Primaries([0, 1 + index % 40, 41 + index % 40].map(get_numbered_id));
        Ok(VerifiedBucketRequest { owner: OWNER, bucket_index: index as u32, primaries })
    });
    apply_command(&mut harness, Command::CreateBuckets { payer: PAYER, requests: requests.collect() }).unwrap();
    let provider = get_numbered_id(0);
    let exit = harness.build_command(provider, MarketAction::Exit { provider });
    apply_command(&mut harness, exit).unwrap();
    // No repair times out within these 20 s.
    for _ in 0..5 {
        pass_time(&mut harness, 4_000);
        (0..HOLDER_COUNT + 20).for_each(|number| send_heartbeat(&mut harness, get_numbered_id(number)).unwrap());
    }
    let (open_count, limit) =
        (harness.view().get_custody(&provider).unwrap().repair_count, HOLDER_COUNT as u64 * OPEN_REPAIRS_PER_PROVIDER);
    assert!(open_count > MAX_OPEN_REPAIRS && (limit - 32..=limit).contains(&open_count), "{open_count}");
}
