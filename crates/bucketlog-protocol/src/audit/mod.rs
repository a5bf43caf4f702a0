//! The decisions of audits. See `docs/reference/accountability.md`.

mod answer;
pub mod fetch_authorization;
pub mod supply;

pub use self::answer::{
    AnswerError, build_answer, build_answer_with_entries, build_exoneration, build_partial_exoneration,
    build_scoped_exoneration,
};
