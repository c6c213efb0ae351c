//! Sizes and rates. A bare number is in the setting's own unit.

use serde::Deserialize;
use toml::Value;

use super::trim;

pub const MIB: u64 = 1 << 20;
pub const GIB: u64 = 1 << 30;
/// A larger number is taken to have been meant in another unit.
const UNITS_MAX: u64 = 1 << 24;

/// A number of bytes, which is at least `LEAST`.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(try_from = "Value")]
pub struct Size<const UNIT: u64, const LEAST: u64 = 0>(pub u64);

impl<const UNIT: u64, const LEAST: u64> TryFrom<Value> for Size<UNIT, LEAST> {
    type Error = String;

    fn try_from(value: Value) -> Result<Self, String> {
        let text = value.as_str().map_or_else(|| value.to_string(), str::to_owned);
        bytes(&text, UNIT, LEAST).map(Self)
    }
}

/// One figure of a quota, which may be `none`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Limit(pub Option<u64>);

impl Limit {
    pub fn of_bytes(text: &str) -> Result<Self, String> {
        Self::new(text, parse(text, "b").ok(), "a number of bytes, a size such as \"10 GiB\"")
    }

    pub fn of_files(text: &str) -> Result<Self, String> {
        Self::new(text, trim(text).parse().ok(), "a whole number such as 100000")
    }

    fn new(text: &str, number: Option<u64>, expected: &str) -> Result<Self, String> {
        match number {
            _ if trim(text).eq_ignore_ascii_case("none") => Ok(Self(None)),
            // Elsewhere 0 means no limit.
            Some(0) => Err("0 would allow nothing; for no limit, say none".into()),
            Some(_) => Ok(Self(number)),
            None => Err(format!("expected {expected}, or none")),
        }
    }
}

/// Gives bytes a second.
pub fn mib_per_second(text: &str) -> Result<u64, String> {
    let size = trim(text).strip_suffix("/s").unwrap_or(trim(text));
    if size.ends_with('b') {
        return Err("a small b may mean bits; give bytes, such as \"50 MiB/s\"".into());
    }
    bytes(size, MIB, MIB)
}

fn bytes(text: &str, unit: u64, least: u64) -> Result<u64, String> {
    let name = if unit == GIB { "GiB" } else { "MiB" };
    match parse(text, name) {
        Ok(bytes) if bytes < least => Err(format!("{text} is less than {} MiB", least / MIB)),
        Ok(bytes) if bytes / unit > UNITS_MAX => {
            Err(format!("{text} is too much; a bare number here is in {name}"))
        }
        Ok(bytes) => Ok(bytes),
        Err(_) => {
            Err(format!("expected a number of {name}, or a size such as \"10 GiB\", not {text:?}"))
        }
    }
}

fn parse(text: &str, unit: &str) -> Result<u64, parse_size::Error> {
    let tidy = trim(text).replace(char::is_whitespace, " ").to_ascii_lowercase();
    let is_bare = tidy.ends_with(|it: char| it.is_ascii_digit());
    let sized = if is_bare { format!("{tidy} {unit}") } else { tidy };
    // As for `dd`, G is GiB, and only GB is a power of ten.
    let parser = match sized.ends_with(['b', 'B']) {
        true => parse_size::Config::new().with_decimal(),
        false => parse_size::Config::new().with_binary(),
    };
    parser.parse_size(&sized)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_quota_is_in_bytes_unless_it_has_a_unit() {
        for typed in ["10737418240", "10G", "10 GiB", " 10gib "] {
            assert_eq!(Limit::of_bytes(typed), Ok(Limit(Some(10 * GIB))), "{typed:?}");
        }
        assert_eq!(Limit::of_files("None"), Ok(Limit(None)));
        for typed in ["", "0", "-1", "ten", "1,5G", "10%", "99999999999999999999"] {
            assert!(
                Limit::of_bytes(typed).is_err() && Limit::of_files(typed).is_err(),
                "{typed:?}"
            );
        }
    }

    #[test]
    fn a_size_is_taken_as_meant_or_refused() {
        for typed in ["10240", "10G", "10g", "10 GiB", " 10\u{a0}gib\r", "10Gi", "10240.0"] {
            assert_eq!(bytes(typed, MIB, 0), Ok(10 * GIB), "{typed:?}");
        }
        assert_eq!(bytes("1.5 GB", MIB, 0), Ok(1_500_000_000));
        for typed in ["", "G", "-1", "1,5G", "10%", "ten", "10 Gbit", "268435456", "0", "512K"] {
            assert!(bytes(typed, MIB, MIB).is_err(), "{typed:?}");
        }
        assert!(["50", "50M", "50 MiB/s\r"].iter().all(|it| mib_per_second(it) == Ok(50 * MIB)));
        assert!(["50Mb/s", "50 Mbps", "0"].iter().all(|it| mib_per_second(it).is_err()));
    }
}
