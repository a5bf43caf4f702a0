//! The check for false blame: no report of an equivocation may cost an honest provider anything.

use bucketlog_proof::ProviderId;
use bucketlog_proof::verdict::Sanction;

use crate::cluster::Cluster;

impl Cluster {
    /// Has the ledger judge the equivocations that provider `index` has detected.
    ///
    /// A copy of the ledger judges them, because an evicted adversary would lead no further round of the run.
    pub(crate) fn judge_reports(&mut self, index: usize) {
        let Some(process) = &mut self.providers[index].process else { return };
        for statements in process.shard.drain_equivocations().collect::<Vec<_>>() {
            let signer = (statements.provider(), statements.signatures()[0].position.incarnation);
            let verdict = self.ledger.preview_verdict(statements, index, &self.env);
            if self.is_honest(self.env.topology.get_provider_index(&verdict.provider)) {
                assert!(!verdict.is_penalty() && self.env.checker.has_rolled_back(&signer), "false blame: {verdict:?}");
            }
            self.verdicts.push((verdict.provider, verdict.sanction));
        }
    }

    /// Returns the sanctions that the detected equivocations of `provider` have earned.
    pub fn list_sanctions(&self, provider: &ProviderId) -> Vec<Sanction> {
        self.verdicts.iter().filter(|(blamed, _)| blamed == provider).map(|(_, sanction)| *sanction).collect()
    }
}
