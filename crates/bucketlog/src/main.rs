//! The `bucketlog` command. `docs/reference/cli.md` is its reference.

mod arguments;
mod commands;
mod context;
mod output;
mod phrase;
mod progress;

use std::process::ExitCode;

use bucketlog_client::{Error as ClientError, UnavailableCause};
use bucketlog_proof::VerifyError;
use bucketlog_proof::file::archive::ArchiveError;
use bucketlog_protocol::api::Refusal;
use bucketlog_vault::CipherError;
use clap::Parser;

use crate::arguments::Arguments;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const EXIT_OTHER_ERROR: u8 = 1;
const EXIT_VERIFICATION_FAILED: u8 = 3;

fn main() -> ExitCode {
    let Arguments { context, command } = Arguments::parse();
    match commands::run_command(&context, command).map_err(|error| commands::explain_error(&context, error)) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            output::print_diagnostic(&format!("error: {error:#}"));
            if let Some(hint) = error.downcast_ref().and_then(get_hint) {
                output::print_diagnostic(&format!("hint: {hint}"));
            }
            ExitCode::from(get_exit_code(&error))
        }
    }
}

/// clap exits with code 2 for usage errors.
fn get_exit_code(error: &anyhow::Error) -> u8 {
    if let Some(error) = error.downcast_ref::<ClientError>() {
        error.exit_code()
    } else if error.is::<VerifyError>()
        || matches!(error.downcast_ref(), Some(ArchiveError::Invalid { .. }))
        || error.downcast_ref() == Some(&CipherError::Authentication)
    {
        EXIT_VERIFICATION_FAILED
    } else {
        EXIT_OTHER_ERROR
    }
}

/// Returns the next step after an SDK error, whose own message does not refer to the command line.
fn get_hint(error: &ClientError) -> Option<&'static str> {
    match error {
        ClientError::Unavailable(UnavailableCause::TooFewOperators { .. }) => {
            Some("`bucketlog providers` lists the providers and their offers")
        }
        ClientError::Unavailable { .. } => {
            Some("retry, or raise --timeout; a local cluster is resumed by `bucketlog cluster up`")
        }
        ClientError::Refused { refusal: Refusal::Unauthorized, .. } => {
            Some("ask the bucket's owner to run `bucketlog grant` with the output of `bucketlog key`")
        }
        ClientError::MissingEntries { .. } => {
            Some("retry when another primary is up, or pass --allow-missing to export the entries before them")
        }
        ClientError::EntryNotFound { .. } => Some("sequence numbers start at 0; `bucketlog head` shows the size"),
        _ => None,
    }
}
