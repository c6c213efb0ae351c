//! What an admin types or pastes, in a flag or a file. It is taken as meant, or refused with the cause.

mod endpoint;
mod size;

use std::{
    fs, io,
    net::{Ipv4Addr, SocketAddr},
    path::{Path, PathBuf},
    str::FromStr,
};

use baton_council::{LABEL_MAX, is_invisible, tidy_rack};
use serde::{Deserialize, Deserializer, de::Error};

pub use self::{
    endpoint::Endpoint,
    size::{GIB, Limit, MIB, Size, mib_per_second},
};

/// A byte order mark chooses the encoding. Bytes that are no text become U+FFFD, which no value may have.
pub fn read_text(path: &Path) -> io::Result<String> {
    Ok(encoding_rs::UTF_8.decode(&fs::read(path)?).0.into_owned())
}

pub fn trim(text: &str) -> &str {
    text.trim_matches(|it: char| it.is_whitespace() || is_invisible(it))
}

/// For `deserialize_with`, so that a refusal comes with its line.
pub fn parsed<'de, D: Deserializer<'de>, T: FromStr<Err = String>>(from: D) -> Result<T, D::Error> {
    String::deserialize(from)?.parse().map_err(D::Error::custom)
}

/// A rack's label, in the one spelling that stands for all. It may be empty.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(try_from = "String")]
pub struct Rack(pub String);

impl TryFrom<String> for Rack {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        let label = tidy_rack(&text);
        if label.contains(char::REPLACEMENT_CHARACTER) {
            return Err(format!("the rack label {text:?} has bytes that are not UTF-8"));
        }
        if label.len() > LABEL_MAX {
            return Err(format!("a rack label can be at most {LABEL_MAX} bytes long"));
        }
        Ok(Self(label))
    }
}

/// An empty flag is a script's unset variable, and would make the machine a rack of its own.
pub fn rack(text: &str) -> Result<Rack, String> {
    let rack = Rack::try_from(text.to_owned())?;
    if rack.0.is_empty() {
        return Err("the label is empty; leave --rack out for a machine that has no rack".into());
    }
    Ok(rack)
}

/// An address of this machine, to listen on.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(try_from = "String")]
pub struct Local(pub SocketAddr);

impl TryFrom<String> for Local {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        let tidy = trim(&text).to_lowercase();
        let address = match tidy.strip_prefix("localhost:") {
            Some(port) => port.parse().ok().map(|port| (Ipv4Addr::LOCALHOST, port).into()),
            None => tidy.parse::<SocketAddr>().ok(),
        };
        address.filter(|it| it.port() != 0).map(Self).ok_or_else(|| {
            format!(
                "expected an IP address and a port, such as \"10.0.0.7:447\", or \"0.0.0.0:447\" or \
                 \"[::]:447\" for all of this machine's, not {text:?}"
            )
        })
    }
}

/// A path in a flag.
pub fn path(text: &str) -> Result<PathBuf, String> {
    if text.is_empty() {
        return Err("the path is empty".into());
    }
    check_path(text.as_ref(), text.as_ref()).map(|()| text.into())
}

/// Refuses a path that looks like a slip. It is not tidied, since either spelling may have data in
/// it; and for the same reason, one that exists as it was typed is meant.
pub fn check_path(typed: &Path, resolved: &Path) -> Result<(), String> {
    match slip_in(typed).filter(|_| !crate::places::exists(resolved)) {
        Some(slip) => Err(format!("the path {:?} {slip}", typed.to_string_lossy())),
        None => Ok(()),
    }
}

/// For an error about a path in the tree or a snapshot. Only they can tell whether it is a slip.
pub fn shown(path: &Path) -> String {
    slip_in(path).map_or(path.display().to_string(), |slip| format!("{path:?}, which {slip}"))
}

fn slip_in(path: &Path) -> Option<&'static str> {
    let text = path.to_string_lossy();
    Some(if text.contains(|it: char| is_invisible(it) || it == char::REPLACEMENT_CHARACTER) {
        "has a character that does not show"
    } else if text.split('/').any(|name| name != name.trim()) {
        "has a stray space"
    } else if text.starts_with(['~', '$']) {
        "begins with something that only a shell would expand"
    } else if text.starts_with(['"', '\'', '“', '‘']) {
        "begins with a quotation mark"
    } else if text.contains('\\') {
        "has a backslash"
    } else {
        return None;
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_path_with_a_slip_is_refused_unless_it_exists_as_typed() {
        let dir = tempfile::tempdir().unwrap();
        for name in ["data\r", "data ", " data", "a /b", "\u{feff}data", "data\u{a0}", "a\\b"] {
            let typed = dir.path().join(name);
            assert!(path(typed.to_str().unwrap()).is_err(), "{name:?}");
            fs::create_dir_all(&typed).unwrap();
            assert_eq!(path(typed.to_str().unwrap()), Ok(typed));
        }
        assert!(["", "~/baton", "$HOME/baton", "“/scratch”"].iter().all(|it| path(it).is_err()));
        assert!(path("/mnt/Render Farm/é/").is_ok());
    }
}
