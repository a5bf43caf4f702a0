//! Transfers, replay protection, stakes and offers.

use bucketlog_ledger::state::{Command, Ledger, MarketRejection, Rejection, VerifiedRegistration};
use bucketlog_proof::market::{MarketAction, MarketConfig, MarketOperation, Offer};
use bucketlog_proof::{Credits, ProviderStatus, PublicKey};

use crate::harness::*;

#[test]
fn a_transfer_takes_effect_once() {
    let mut harness = Harness::new();
    let (recipient, amount) = (PublicKey([200; 32]), Credits::from_whole(7));
    let first = harness.build_command(PAYER, MarketAction::Transfer { recipient, amount });
    harness.apply_command(&first).unwrap();
    harness.apply_command(&first).expect("a retry succeeds");
    assert_eq!(harness.get_balance(recipient), amount);

    harness.execute_action(PAYER, MarketAction::Transfer { recipient, amount }).unwrap();
    harness.apply_command(&first).expect("a late retry succeeds");
    let operation = MarketOperation { nonce: 0, request_id: 1, action: MarketAction::Transfer { recipient, amount } };
    let competing = Command::Market { sender: PAYER, operation };
    assert_eq!(harness.apply_command(&competing), Err(MarketRejection::WrongNonce { expected: 2, actual: 0 }.into()));
    assert_eq!(
        (harness.get_balance(recipient), harness.get_balance(PAYER)),
        (amount * 2, INITIAL_BALANCE - amount * 2)
    );
}

#[test]
fn an_overdraft_is_rejected() {
    let mut harness = Harness::new();
    for amount in [INITIAL_BALANCE + Credits(1), Credits(u128::MAX)] {
        let result = harness.execute_action(PAYER, MarketAction::Transfer { recipient: OWNER, amount });
        assert!(matches!(result, Err(MarketRejection::InsufficientBalance { .. })));
    }
    harness.execute_action(PAYER, MarketAction::Transfer { recipient: PAYER, amount: INITIAL_BALANCE }).unwrap();
    assert_eq!(harness.get_balance(PAYER), INITIAL_BALANCE);
}

#[test]
fn only_the_first_configuration_applies_and_it_survives_reopening() {
    let mut harness = Harness::new();
    harness.apply_command(&Command::ConfigureMarket(Box::new(MarketConfig::for_test_network()))).unwrap();
    let reopened = Ledger::open(harness.view().store.clone()).unwrap();
    assert_eq!(reopened.view().get_balance(&PublicKey([200; 32])).unwrap(), Credits::ZERO);
}

#[test]
fn only_the_operator_controls_a_provider() {
    let mut harness = Harness::with_offers();
    let (provider, amount) = (get_provider(0), Credits::ZERO);
    for action in [
        MarketAction::Stake { provider, amount },
        MarketAction::Withdraw { provider, amount: None },
        MarketAction::PublishOffer { provider, offer: create_offer(1, 1) },
        MarketAction::Exit { provider },
        MarketAction::Unstake { provider },
    ] {
        let expected = MarketRejection::WrongOperator { provider, operator: get_operator(0) };
        assert_eq!(harness.execute_action(provider, action), Err(expected));
    }
}

#[test]
fn an_offer_is_bounded() {
    let mut harness = Harness::new();
    assert!(matches!(harness.publish_offer(0, create_offer(51, 1)), Err(MarketRejection::PriceTooHigh { .. })));
    let offer = Offer { region: "x".repeat(65), ..create_offer(1, 1) };
    let command =
        harness.build_command(get_operator(0), MarketAction::PublishOffer { provider: get_provider(0), offer });
    assert!(matches!(harness.apply_command(&command), Err(Rejection::Invalid(_))));
    assert_eq!(harness.get_listing(0).offer, None);
}

#[test]
fn a_stake_returns_after_the_exit_and_the_unbonding_period() {
    let mut harness = Harness::with_offers();
    harness.create_buckets(PAYER, 0..1, [1, 2, 3]);
    let unstake = |harness: &mut Harness, index| {
        harness.execute_action(get_operator(index), MarketAction::Unstake { provider: get_provider(index) })
    };
    assert_eq!(unstake(&mut harness, 0), Err(MarketRejection::NotExiting));
    harness.execute_action(get_operator(0), MarketAction::Exit { provider: get_provider(0) }).unwrap();
    assert_eq!(harness.get_listing(0).record.status, ProviderStatus::Exiting);
    assert!(
        harness.create_buckets(PAYER, 1..2, [0, 2, 3])[0].as_ref().is_some_and(|reason| reason.contains("exiting"))
    );
    // No provider has room for the bucket, so it cannot leave.
    [4, 5].into_iter().for_each(|index| harness.publish_offer(index, create_offer(1, 0)).unwrap());
    harness.execute_action(get_operator(1), MarketAction::Exit { provider: get_provider(1) }).unwrap();

    harness.advance_days(6);
    assert_eq!(unstake(&mut harness, 0), Err(MarketRejection::Unbonding { remaining_seconds: 86_400 }));
    harness.advance_days(1);
    unstake(&mut harness, 0).unwrap();
    assert_eq!(harness.get_balance(get_operator(0)), INITIAL_BALANCE);
    assert_eq!(unstake(&mut harness, 1), Err(MarketRejection::StillHoldsBuckets));
}

#[test]
fn keys_without_credits_cannot_fill_the_provider_registry() {
    let mut harness = Harness::new();
    let mut register = |index: usize, operator: PublicKey, address: &str| {
        let provider =
            PublicKey(std::array::from_fn(|position| (index >> (8 * (position % 2))) as u8 ^ position as u8));
        let previous_record_index = harness.view().get_provider(&provider).unwrap().map(|entry| entry.record_index);
        let address = address.into();
        let registration = VerifiedRegistration { provider, operator, address, incarnation: 1, previous_record_index };
        harness.apply_command(&Command::RegisterProvider(registration)).map(drop)
    };
    let empty_account = PublicKey([200; 32]);
    let free_count = (0..300).take_while(|index| register(*index, empty_account, "localhost:1").is_ok()).count();
    assert_eq!(free_count + usize::from(PROVIDER_COUNT), 256);
    let required = MIN_STAKE / 10;
    let rejection = MarketRejection::InsufficientBalance { account: empty_account, balance: Credits::ZERO, required };
    assert_eq!(register(300, empty_account, "localhost:1"), Err(rejection.into()));

    // A retry and a new address are free.
    for address in ["localhost:1", "localhost:1", "localhost:2"] {
        register(300, PAYER, address).unwrap();
    }
    register(0, empty_account, "localhost:2").unwrap();
    assert_eq!(harness.get_balance(PAYER), INITIAL_BALANCE - required);
}
