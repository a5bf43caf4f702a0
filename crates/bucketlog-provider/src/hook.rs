//! The seam through which tests observe or alter a provider's behavior.

use std::sync::Arc;

use bucketlog_protocol::{Identity, Input, LogReader, Output};

/// Runs on a shard's worker around each step.
pub trait ShardHook: Send {
    /// Called before the step, and may change its inputs.
    fn intercept_inputs(&mut self, inputs: &mut Vec<Input>, reader: &dyn LogReader);

    /// Called after the step, and may change its outputs before they are dispatched.
    fn intercept_outputs(&mut self, outputs: &mut Vec<Output>, reader: &dyn LogReader);
}

/// Creates the hook of one shard, each time that the shards start.
pub type HookFactory = Arc<dyn Fn(&Identity) -> Box<dyn ShardHook> + Send + Sync>;
