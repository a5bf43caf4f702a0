//! The reasons for which a request fails, and their statuses.

use axum::http::StatusCode;
use bucketlog_client::{Error as ClientError, ErrorKind, Refusal};
use bucketlog_vault::files::FileError;

#[derive(Debug)]
pub enum RequestError {
    /// The request is invalid, or does not apply to the current files and locks. It has changed nothing.
    Refused {
        status: StatusCode,
        message: String,
    },
    Vault(FileError),
}

pub type Result<T, E = RequestError> = std::result::Result<T, E>;

impl From<FileError> for RequestError {
    fn from(error: FileError) -> Self {
        Self::Vault(error)
    }
}

pub fn refuse_request<T>(status: StatusCode, message: impl Into<String>) -> Result<T> {
    Err(RequestError::Refused { status, message: message.into() })
}

pub fn select_status(error: &FileError) -> StatusCode {
    match error {
        FileError::NotFound { .. } => StatusCode::NOT_FOUND,
        FileError::ContentDeleted { .. } => StatusCode::GONE,
        FileError::ExceedsFreeSpace { .. }
        | FileError::Client(ClientError::Refused { refusal: Refusal::Limit(_), .. }) => {
            StatusCode::INSUFFICIENT_STORAGE
        }
        FileError::InvalidInput(_)
        | FileError::MissingKey { .. }
        | FileError::ShareEnded { .. }
        | FileError::ReadOnlyShare { .. }
        | FileError::Client(ClientError::Refused { .. }) => StatusCode::FORBIDDEN,
        FileError::BucketReplaced { .. }
        | FileError::ConcurrentCollection
        | FileError::Attached { .. }
        | FileError::ChangingFolder { .. }
        | FileError::ShareReplaced { .. } => StatusCode::SERVICE_UNAVAILABLE,
        FileError::Client(error) if error.kind() == ErrorKind::Unavailable => StatusCode::SERVICE_UNAVAILABLE,
        _ => StatusCode::INTERNAL_SERVER_ERROR,
    }
}
