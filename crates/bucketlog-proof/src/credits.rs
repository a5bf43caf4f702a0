//! The ledger's unit of account.

use std::fmt;
use std::iter::Sum;
use std::ops::{Add, AddAssign, Div, Mul, Sub, SubAssign};
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

const DECIMAL_COUNT: usize = 9;
const UNITS_PER_CREDIT: u128 = 10_u128.pow(DECIMAL_COUNT as u32);

/// An amount in billionths of a credit. Its text and JSON form is a decimal number of credits, such as `"12.5"`.
///
/// The operators panic on overflow, so compare an untrusted amount with a balance or a limit first.
#[derive(
    Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(try_from = "String", into = "String")]
pub struct Credits(pub u128);

#[derive(Debug, thiserror::Error)]
#[error("invalid amount {0:?}: expected a number of credits below 4294967296 with at most 9 decimals, such as 12.5")]
pub struct ParseCreditsError(String);

impl Credits {
    pub const ZERO: Self = Self(0);

    pub const fn from_whole(credits: u32) -> Self {
        Self(credits as u128 * UNITS_PER_CREDIT)
    }

    pub const fn from_millis(thousandths: u32) -> Self {
        Self(thousandths as u128 * (UNITS_PER_CREDIT / 1000))
    }

    /// Rounds down to whole credits.
    pub fn to_whole(self) -> u64 {
        u64::try_from(self.0 / UNITS_PER_CREDIT).unwrap_or(u64::MAX)
    }

    pub fn checked_sub(self, other: Self) -> Option<Self> {
        self.0.checked_sub(other.0).map(Self)
    }

    pub fn saturating_sub(self, other: Self) -> Self {
        Self(self.0.saturating_sub(other.0))
    }

    /// Rounds to the nearest multiple of 0.0001 credits, for display.
    pub fn round(self) -> Self {
        const STEP: u128 = UNITS_PER_CREDIT / 10_000;
        Self(self.0.saturating_add(STEP / 2) / STEP * STEP)
    }
}

impl fmt::Display for Credits {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let text = format!("{}.{:0DECIMAL_COUNT$}", self.0 / UNITS_PER_CREDIT, self.0 % UNITS_PER_CREDIT);
        formatter.pad(text.trim_end_matches('0').trim_end_matches('.'))
    }
}

impl fmt::Debug for Credits {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{self} credits")
    }
}

impl FromStr for Credits {
    type Err = ParseCreditsError;

    fn from_str(text: &str) -> Result<Self, ParseCreditsError> {
        let (whole, fraction) = text.trim().split_once('.').unwrap_or((text.trim(), ""));
        let is_fraction_valid = fraction.len() <= DECIMAL_COUNT && fraction.bytes().all(|byte| byte.is_ascii_digit());
        match (whole.parse(), format!("{fraction:0<DECIMAL_COUNT$}").parse()) {
            (Ok(whole), Ok(units)) if is_fraction_valid => Ok(Self::from_whole(whole) + Self(units)),
            _ => Err(ParseCreditsError(text.to_owned())),
        }
    }
}

impl TryFrom<String> for Credits {
    type Error = ParseCreditsError;

    fn try_from(text: String) -> Result<Self, ParseCreditsError> {
        text.parse()
    }
}

impl From<Credits> for String {
    fn from(amount: Credits) -> Self {
        amount.to_string()
    }
}

impl Add for Credits {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self(self.0.strict_add(other.0))
    }
}

impl Sub for Credits {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self(self.0.strict_sub(other.0))
    }
}

impl Mul<u64> for Credits {
    type Output = Self;

    fn mul(self, factor: u64) -> Self {
        Self(self.0.strict_mul(factor.into()))
    }
}

impl Div<u64> for Credits {
    type Output = Self;

    fn div(self, divisor: u64) -> Self {
        Self(self.0 / u128::from(divisor))
    }
}

impl AddAssign for Credits {
    fn add_assign(&mut self, other: Self) {
        *self = *self + other;
    }
}

impl SubAssign for Credits {
    fn sub_assign(&mut self, other: Self) {
        *self = *self - other;
    }
}

impl Sum for Credits {
    fn sum<I: Iterator<Item = Self>>(amounts: I) -> Self {
        amounts.fold(Self::ZERO, Add::add)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn text_round_trips() {
        for text in ["0", "10", "12.5", "0.000000001", "4294967295.999999999"] {
            assert_eq!(text.parse::<Credits>().unwrap().to_string(), text);
        }
        assert_eq!(" 1.50 ".parse::<Credits>().unwrap(), Credits::from_millis(1500));
    }

    #[test]
    fn invalid_text_is_rejected() {
        for text in ["", ".", "-1", "1,5", "1.+5", "1e3", "0.0000000001", "4294967296", "1.2.3"] {
            assert!(text.parse::<Credits>().is_err(), "{text}");
        }
    }
}
