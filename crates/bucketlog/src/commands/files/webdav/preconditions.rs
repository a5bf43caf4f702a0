//! The conditional headers of RFC 9110, section 13, and the `If` header of RFC 4918, section 10.4.
//!
//! The library takes a malformed `If` header for absent or panics, and accepts any token for a path without a lock.

use std::time::SystemTime;

use axum::http::header::{IF_MATCH, IF_NONE_MATCH, IF_RANGE};
use axum::http::{HeaderMap, HeaderName, StatusCode, Uri};
use bucketlog_vault::files::VaultPath;
use dav_server::fs::DavMetaData;
use headers::{HeaderMapExt, IfUnmodifiedSince};

use super::error::{Result, refuse_request};
use super::file_system::{Entry, parse_uri};

pub struct Preconditions {
    if_match: Option<Vec<String>>,
    if_none_match: Option<Vec<String>>,
    if_unmodified_since: Option<SystemTime>,
    /// The `If` header holds if it has no list, or if all conditions of one list hold.
    lists: Vec<ConditionList>,
}

#[derive(Debug, PartialEq)]
struct ConditionList {
    /// `None` is the request's path.
    path: Option<VaultPath>,
    /// Each with the result that it must have.
    conditions: Vec<(Condition, bool)>,
}

#[derive(Debug, PartialEq)]
enum Condition {
    LockToken(String),
    EntityTag(String),
}

impl Preconditions {
    pub fn parse_headers(headers: &HeaderMap) -> Result<Self> {
        parse_entity_tags(headers, IF_RANGE)?;
        let mut lists = Vec::new();
        for value in headers.get_all("if") {
            let Some(parsed) = value.to_str().ok().and_then(parse_lists) else {
                return refuse_request(StatusCode::BAD_REQUEST, "the If header does not have the syntax of RFC 4918");
            };
            lists.extend(parsed);
        }
        Ok(Self {
            if_match: parse_entity_tags(headers, IF_MATCH)?,
            if_none_match: parse_entity_tags(headers, IF_NONE_MATCH)?,
            if_unmodified_since: headers.typed_get::<IfUnmodifiedSince>().map(SystemTime::from),
            lists,
        })
    }

    /// Returns true if a change of the contents at `path` can make a precondition false.
    pub fn expects_contents(&self, path: &VaultPath) -> bool {
        let has_entity_tag = |list: &ConditionList| {
            list.path.as_ref().is_none_or(|tagged| tagged == path)
                && list.conditions.iter().any(|(condition, _)| matches!(condition, Condition::EntityTag(_)))
        };
        self.if_match.is_some()
            || self.if_none_match.is_some()
            || self.if_unmodified_since.is_some()
            || self.lists.iter().any(has_entity_tag)
    }

    /// Lists the tokens that the request submits.
    pub fn list_tokens(&self) -> Vec<&str> {
        let conditions = self.lists.iter().flat_map(|list| &list.conditions);
        let tokens = conditions.filter_map(|(condition, _)| match condition {
            Condition::LockToken(token) => Some(token.as_str()),
            Condition::EntityTag(_) => None,
        });
        tokens.collect()
    }

    /// Lists the paths that the `If` header names.
    pub fn list_paths(&self) -> impl Iterator<Item = &VaultPath> {
        self.lists.iter().filter_map(|list| list.path.as_ref())
    }

    /// Evaluates `If-Match`, `If-Unmodified-Since` and `If-None-Match` for a request that modifies `entry`.
    pub fn check_entry(&self, entry: Option<&Entry>) -> Result<()> {
        let is_match = |tag: &str| if tag == "*" { entry.is_some() } else { has_entity_tag(entry, tag) };
        let is_unmodified = |limit| entry.is_some_and(|entry| entry.modified().is_ok_and(|time| time <= limit));
        let is_unchanged = match &self.if_match {
            Some(tags) => tags.iter().any(|tag| is_match(tag)),
            None => self.if_unmodified_since.is_none_or(is_unmodified),
        };
        if !is_unchanged {
            refuse_request(StatusCode::PRECONDITION_FAILED, "If-Match or If-Unmodified-Since does not hold")
        } else if self.if_none_match.iter().flatten().any(|tag| is_match(tag.strip_prefix("W/").unwrap_or(tag))) {
            refuse_request(StatusCode::PRECONDITION_FAILED, "If-None-Match does not hold")
        } else {
            Ok(())
        }
    }

    /// Evaluates the `If` header. Both functions take `None` for the request's path.
    pub fn check_lists(
        &self,
        find_entry: impl Fn(Option<&VaultPath>) -> Option<Entry>,
        has_lock: impl Fn(Option<&VaultPath>, &str) -> bool,
    ) -> Result<()> {
        let is_true = |ConditionList { path, conditions }: &ConditionList| {
            conditions.iter().all(|(condition, expected)| match condition {
                Condition::LockToken(token) => has_lock(path.as_ref(), token) == *expected,
                Condition::EntityTag(tag) => has_entity_tag(find_entry(path.as_ref()).as_ref(), tag) == *expected,
            })
        };
        if self.lists.is_empty() || self.lists.iter().any(is_true) {
            return Ok(());
        }
        refuse_request(StatusCode::PRECONDITION_FAILED, "If does not hold: a lock has ended, or a file has changed")
    }
}

/// The strong comparison. Some clients omit the quotes.
fn has_entity_tag(entry: Option<&Entry>, tag: &str) -> bool {
    entry.and_then(Entry::etag).is_some_and(|current| current == tag.trim_matches('"'))
}

/// Returns `None` if the header `name` is absent.
fn parse_entity_tags(headers: &HeaderMap, name: HeaderName) -> Result<Option<Vec<String>>> {
    let mut tags = Vec::new();
    for value in headers.get_all(&name) {
        tags.extend(String::from_utf8_lossy(value.as_bytes()).split(',').map(|tag| tag.trim().to_owned()));
    }
    // The library panics at these.
    if tags.iter().any(|tag| tag == "\"" || tag == "W/\"") {
        return refuse_request(StatusCode::BAD_REQUEST, format!("{name} has an unterminated entity tag"));
    }
    Ok((!tags.is_empty()).then_some(tags))
}

/// Returns `None` if `text` is malformed. A resource tag applies to all lists up to the next one.
fn parse_lists(mut text: &str) -> Option<Vec<ConditionList>> {
    let (mut lists, mut path) = (Vec::new(), None);
    while lists.is_empty() || !text.is_empty() {
        if let Some(uri) = take_enclosed(&mut text, '<', '>') {
            path = Some(parse_uri(&Uri::try_from(uri).ok()?).ok()?);
        }
        text = text.strip_prefix('(')?.trim_start();
        let mut conditions = Vec::new();
        while conditions.is_empty() || !text.starts_with(')') {
            let is_negated = text.get(..3).is_some_and(|word| word.eq_ignore_ascii_case("not"));
            text = text[if is_negated { 3 } else { 0 }..].trim_start();
            conditions.push((take_condition(&mut text)?, !is_negated));
        }
        text = text[1..].trim_start();
        lists.push(ConditionList { path: path.clone(), conditions });
    }
    Some(lists)
}

fn take_condition(text: &mut &str) -> Option<Condition> {
    if let Some(tag) = take_enclosed(text, '[', ']') {
        return Some(Condition::EntityTag(tag.trim().to_owned()));
    } else if let Some(token) = take_enclosed(text, '<', '>') {
        return Some(Condition::LockToken(token.to_owned()));
    }
    // Some clients omit the angle brackets.
    let (token, rest) = text.split_at(text.find([' ', '<', '>', '(', ')', '[', ']'])?);
    *text = rest.trim_start();
    token.contains(':').then(|| Condition::LockToken(token.to_owned()))
}

/// Removes the start of `text` from `opening` to `closing`, and returns what is between those.
fn take_enclosed<'a>(text: &mut &'a str, opening: char, closing: char) -> Option<&'a str> {
    let (enclosed, rest) = text.strip_prefix(opening)?.split_once(closing)?;
    *text = rest.trim_start();
    Some(enclosed)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn resource_tag_applies_to_all_its_lists() {
        let text = r#"(urn:a) <http://host/d%20(1)/> (Not <urn:b>["1"])(not[W/"2"])"#;
        let path = Some(VaultPath::parse("d (1)").unwrap());
        let (token, tag) =
            (|text: &str| Condition::LockToken(text.into()), |text: &str| Condition::EntityTag(text.into()));
        let expected = vec![
            ConditionList { path: None, conditions: vec![(token("urn:a"), true)] },
            ConditionList { path: path.clone(), conditions: vec![(token("urn:b"), false), (tag("\"1\""), true)] },
            ConditionList { path, conditions: vec![(tag("W/\"2\""), false)] },
        ];
        assert_eq!(parse_lists(text), Some(expected));
        for length in (0..text.len()).filter(|length| ![7, 8, 49].contains(length)) {
            assert_eq!(parse_lists(&text[..length]), None, "{length}");
        }
        for text in ["()", "(Not)", "(word)", "</a> </b> (<urn:a>)", "</..> (<urn:a>)", "(<urn:a>))"] {
            assert_eq!(parse_lists(text), None, "{text}");
        }
    }
}
