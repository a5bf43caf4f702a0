//! Follows this provider's audit status on the ledger, and answers its running challenges.

use std::sync::Arc;
use std::time::Duration;

use bucketlog_proof::Digest;
use bucketlog_proof::audit::{AuditOperation, Challenge};
use foldhash::HashSet;
use tokio::sync::mpsc;
use tokio::time::sleep;

use super::{build_answer, read_at_round, submit_audit};
use crate::error::SessionError;
use crate::session::Session;

const RETRY_DELAY: Duration = Duration::from_millis(500);
/// Challenges that start within this time share one query.
const MIN_QUERY_INTERVAL: Duration = Duration::from_millis(10);

/// Queries the ledger at startup, after each audit record, and after each failed answer.
pub(super) async fn follow_status(session: Arc<Session>) -> Result<(), SessionError> {
    // The ledger bounds the running challenges, and so both of these.
    let (mut attempted_seeds, (failure_sender, mut failed_seeds)) = (HashSet::default(), mpsc::unbounded_channel());
    loop {
        while let Ok(seed) = failed_seeds.try_recv() {
            attempted_seeds.remove(&seed);
        }
        let Ok(status) = session.node.ledger.get_audit_status(session.id(), None).await else {
            sleep(RETRY_DELAY).await;
            continue;
        };
        session.audits.recovery.set_period(status.recovery);
        attempted_seeds.retain(|seed| status.challenges.iter().any(|(_, challenge)| challenge.seed == *seed));
        for (case, challenge) in status.challenges {
            let seed = challenge.seed;
            if attempted_seeds.insert(seed) {
                let (task_session, failure_sender) = (session.clone(), failure_sender.clone());
                session.spawn_task("challenge", async move {
                    if let Err(error) = answer_challenge(&task_session, case, challenge).await {
                        tracing::warn!(%case, error, "cannot answer a storage challenge");
                        sleep(RETRY_DELAY).await;
                        failure_sender.send(seed).ok();
                        task_session.audits.status_change.notify_one();
                    }
                    Ok(())
                });
            }
        }
        sleep(MIN_QUERY_INTERVAL).await;
        session.audits.status_change.notified().await;
    }
}

async fn answer_challenge(session: &Arc<Session>, case: Digest, challenge: Challenge) -> Result<(), String> {
    let checkpoint = challenge.request.checkpoint.checkpoint;
    let challenge = Box::new(challenge);
    let terms = challenge.clone();
    let read = move |session: &Session, _| build_answer(session, &terms);
    let answer = read_at_round(session, &session.reader.challenge_threads, (checkpoint.bucket, checkpoint.round), read);
    let answer = Box::new(answer.await.map_err(|error| error.to_string())?);
    let operation = AuditOperation::AnswerChallenge { case, challenge, answer };
    submit_audit(session, operation).await.map_err(|error| error.to_string())?;
    session.audits.counters.answered_challenges.add(1);
    Ok(())
}
