//! A ledger without test credits, driven by commands. Signature checks have their own tests.

use bucketlog_ledger::state::{
    Command, Ledger, MarketRejection, MemoryStore, OPERATION_FEE, Outcome, Rejection, RulesVersion, Store,
    VerifiedBucketRequest, VerifiedRegistration, View,
};
use bucketlog_proof::market::{
    Agreement, Allocation, DAY_MS, GIB, Listing, MarketAction, MarketAnswer, MarketConfig, MarketOperation,
    MarketQuery, Offer, Plan, Prices, Purchase, Renewal,
};
use bucketlog_proof::{BucketId, Credits, Primaries, ProviderId, PublicKey};

const OUTAGE_TABLE_IDS: [u8; 2] = [22, 115];

pub const START_TIME_MS: u64 = 1000 * DAY_MS;
pub const PROVIDER_COUNT: u8 = 6;
pub const PAYER: PublicKey = PublicKey([100; 32]);
pub const OWNER: PublicKey = PublicKey([101; 32]);
pub const INITIAL_BALANCE: Credits = Credits::from_whole(10_000);
pub const MIN_STAKE: Credits = Credits::from_whole(1000);
/// What one primary earns in a day from the initial plan, at the prices of [`create_offer`] with factor 1.
pub const DAILY_RATE: Credits = Credits::from_millis(1);

pub struct Harness {
    pub ledger: Ledger<MemoryStore>,
    pub time_ms: u64,
}

pub fn get_provider(index: u8) -> ProviderId {
    PublicKey([index; 32])
}

pub fn get_operator(index: u8) -> PublicKey {
    PublicKey([50 + index; 32])
}

pub fn get_primaries(indexes: [u8; 3]) -> Primaries {
    Primaries(indexes.map(get_provider))
}

pub fn get_bucket_id(bucket_index: u32) -> BucketId {
    BucketId::derive(&OWNER, bucket_index)
}

pub fn create_offer(price_factor: u32, capacity_gib: u64) -> Offer {
    let [storage_price, write_price] = [20, 5].map(|millis| Credits::from_millis(millis * price_factor));
    Offer { prices: Prices { storage_price, write_price }, capacity_bytes: capacity_gib * GIB, region: "eu".into() }
}

/// `end_day` counts from the start of the test.
pub fn create_purchase(bucket_index: u32, quota_gib: u64, end_day: u64) -> Purchase {
    Purchase {
        buckets: vec![get_bucket_id(bucket_index)],
        min_plan: Plan { quota_bytes: quota_gib * GIB, monthly_write_bytes: 0 },
        min_paid_until_ms: START_TIME_MS + end_day * DAY_MS,
        max_cost: INITIAL_BALANCE,
    }
}

fn list_accounts() -> impl Iterator<Item = PublicKey> {
    (0..PROVIDER_COUNT).flat_map(|index| [get_operator(index), get_provider(index)]).chain([PAYER, OWNER])
}

/// Returns the most that `command` may take from `account`, or `None` if it states no limit.
fn get_max_cost(command: &Command, account: PublicKey) -> Option<Credits> {
    match command {
        Command::Market { sender, operation } => match &operation.action {
            MarketAction::TakeOver { .. } => None,
            _ if *sender != account => Some(Credits::ZERO),
            MarketAction::Transfer { amount, .. } | MarketAction::Stake { amount, .. } => {
                Some(Credits(amount.0.saturating_add(OPERATION_FEE.0)))
            }
            MarketAction::Purchase(purchase) | MarketAction::Renew(Renewal { purchase, .. }) => {
                Some(Credits(purchase.max_cost.0.saturating_add(OPERATION_FEE.0)))
            }
            _ => Some(OPERATION_FEE),
        },
        Command::CreateBuckets { payer, .. } | Command::CreateBucketsWithLimit { payer, .. } if *payer == account => {
            None
        }
        Command::Audit(command) if command.sender == account => None,
        Command::ConfigureMarket(_) | Command::Dispute(_) => None,
        Command::RegisterProvider(registration) if registration.operator == account => None,
        Command::PostCheckpointWithSender { sender, .. } if *sender == account => Some(OPERATION_FEE),
        _ => Some(Credits::ZERO),
    }
}

impl Harness {
    /// The billing period is a day. The providers are registered, and have neither a stake nor an offer.
    pub fn new() -> Self {
        Self::with_rules(RulesVersion::LATEST)
    }

    pub fn with_rules(rules: RulesVersion) -> Self {
        let allocations = list_accounts().map(|account| Allocation { account, credits: INITIAL_BALANCE });
        let billing_period_ms = u32::try_from(DAY_MS).unwrap().try_into().unwrap();
        let config = MarketConfig { billing_period_ms, ..MarketConfig::with_allocations(allocations.collect()) };
        let ledger = Ledger::open_replicated(MemoryStore::default()).unwrap();
        let mut harness = Self { ledger, time_ms: START_TIME_MS };
        harness.ledger.apply(&Command::AdoptRules(rules), START_TIME_MS).unwrap();
        harness.apply_command(&Command::ConfigureMarket(Box::new(config))).unwrap();
        for index in 0..PROVIDER_COUNT {
            let registration = VerifiedRegistration {
                provider: get_provider(index),
                operator: get_operator(index),
                address: "localhost:1".into(),
                incarnation: 1,
                previous_record_index: None,
            };
            harness.apply_command(&Command::RegisterProvider(registration)).unwrap();
        }
        harness
    }

    /// Each provider has the minimum stake, and offers 10 GiB with price factor 1.
    pub fn with_offers() -> Self {
        Self::with_offers_under(RulesVersion::LATEST)
    }

    pub fn with_offers_under(rules: RulesVersion) -> Self {
        let mut harness = Self::with_rules(rules);
        for index in 0..PROVIDER_COUNT {
            let stake = MarketAction::Stake { provider: get_provider(index), amount: MIN_STAKE };
            harness.execute_action(get_operator(index), stake).unwrap();
            harness.publish_offer(index, create_offer(1, 10)).unwrap();
        }
        harness
    }

    pub fn view(&self) -> View<'_, MemoryStore> {
        self.ledger.view()
    }

    /// Also checks that the command conserves credits, and that no account pays more than it has agreed to.
    pub fn apply_command(&mut self, command: &Command) -> Result<Outcome, Rejection> {
        let balances: Vec<_> = list_accounts().map(|account| (account, self.get_balance(account))).collect();
        let result = self.ledger.apply(command, self.time_ms).unwrap().result;
        for (account, balance) in balances {
            let cost = balance.saturating_sub(self.get_balance(account));
            assert!(get_max_cost(command, account).is_none_or(|max| cost <= max), "{account} paid {cost}: {command:?}");
        }
        assert_eq!(self.view().count_credits().unwrap(), self.view().get_supply().unwrap().issued, "{command:?}");
        result
    }

    /// The days count toward a grace period, but no deadline passes and no provider goes offline.
    pub fn advance_days(&mut self, day_count: u64) {
        self.add_outage(day_count);
        let mut store = self.view().store.clone();
        for table_id in OUTAGE_TABLE_IDS {
            store.delete(&[&[table_id][..], &self.time_ms.to_be_bytes()].concat());
        }
        self.ledger = Ledger::open(store).unwrap();
    }

    pub fn add_outage(&mut self, day_count: u64) {
        self.time_ms += day_count * DAY_MS;
        self.apply_command(&Command::Tick).unwrap();
    }

    pub fn build_command(&self, sender: PublicKey, action: MarketAction) -> Command {
        let Ok(MarketAnswer::Account(account)) = self.view().answer_market_query(&MarketQuery::Account(sender)) else {
            panic!("the answer is not an account");
        };
        Command::Market { sender, operation: MarketOperation { nonce: account.nonce, request_id: 0, action } }
    }

    pub fn execute_action(&mut self, sender: PublicKey, action: MarketAction) -> Result<(), MarketRejection> {
        match self.apply_command(&self.build_command(sender, action)) {
            Ok(_) => Ok(()),
            Err(Rejection::Market(rejection)) => Err(rejection),
            Err(rejection) => panic!("unexpected rejection: {rejection}"),
        }
    }

    pub fn publish_offer(&mut self, index: u8, offer: Offer) -> Result<(), MarketRejection> {
        self.execute_action(get_operator(index), MarketAction::PublishOffer { provider: get_provider(index), offer })
    }

    /// Returns each bucket's rejection, if any.
    pub fn create_buckets(
        &mut self,
        payer: PublicKey,
        bucket_indexes: std::ops::Range<u32>,
        primaries: [u8; 3],
    ) -> Vec<Option<String>> {
        let primaries = get_primaries(primaries);
        let requests =
            bucket_indexes.map(|bucket_index| Ok(VerifiedBucketRequest { owner: OWNER, bucket_index, primaries }));
        match self.apply_command(&Command::CreateBuckets { payer, requests: requests.collect() }) {
            Ok(Outcome::Buckets(results)) => results.into_iter().map(Result::err).collect(),
            result => panic!("unexpected result: {result:?}"),
        }
    }

    pub fn get_balance(&self, account: PublicKey) -> Credits {
        self.view().get_balance(&account).unwrap()
    }

    pub fn get_listing(&self, index: u8) -> Listing {
        self.view().list_listings().unwrap().into_iter().find(|listing| listing.id() == get_provider(index)).unwrap()
    }

    pub fn get_agreement(&self, bucket_index: u32) -> Agreement {
        self.view().get_agreement(&get_bucket_id(bucket_index)).unwrap().unwrap()
    }
}
