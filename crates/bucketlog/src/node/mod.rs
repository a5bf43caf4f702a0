//! Entry points of node processes.

mod config;
mod process;

pub use self::config::{KEY_FILE_NAME, NodeSetup, ProviderIdentity, Role, write_node_config};
pub(crate) use self::process::PARENT_PID_VARIABLE;
pub use self::process::{build_runtime, prepare_process, raise_open_file_limit};
