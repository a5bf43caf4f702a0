//! Requests for a migration.

use bucketlog_client::*;
use bucketlog_proof::{BucketRecord, Primaries, PublicKey};

use crate::mock::*;

#[tokio::test]
async fn request_during_a_resumption_waits_and_may_be_retried() {
    let world = World::start();
    let config = ClientConfig { migration_timeout: SHORT_TIMEOUT, ..build_config(LONG_TIMEOUT) };
    let (_, bucket) = world.create_device(config).await;
    world.migration.lock().target = Some(BucketRecord { epoch: 2, ..bucket.record() });
    let result = bucket.request_migration(Primaries([1, 2, 3].map(|byte| PublicKey([byte; 32])))).await;
    assert!(
        matches!(result, Err(Error::Unavailable(UnavailableCause::MigrationStalled { epoch: 2, .. }))),
        "{result:?}"
    );
}
