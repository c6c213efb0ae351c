//! What an admin types or pastes, in a flag or a file. It is taken as meant, or refused with the cause.

mod arguments;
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
    arguments::parse_arguments,
    endpoint::Endpoint,
    size::{GIB, Limit, MIB, Size, mib_per_second},
};

const HAS_INVISIBLE: &str = "has a character that does not show";
const HAS_STRAY_SPACE: &str = "has a stray space";
const IS_UNEXPANDED: &str = "has something that only a shell would expand";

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

/// A path in a flag that must be text, since it is written to a file or printed as a command.
pub fn path(text: &str) -> Result<PathBuf, String> {
    if text.is_empty() {
        return Err("the path is empty".into());
    }
    check_path(text.as_ref(), text.as_ref()).map(|()| text.into())
}

/// Refuses a path that looks like a slip. It is not tidied, since either spelling may have data in
/// it; and for the same reason, as much of it as exists as it was typed is meant.
pub fn check_path(typed: &Path, resolved: &Path) -> Result<(), String> {
    let slip = slip_in(typed).and_then(|_| {
        let missing = resolved.ancestors().take_while(|it| !crate::places::exists(it)).count();
        slip_in(&PathBuf::from_iter(
            typed.iter().skip(typed.iter().count().saturating_sub(missing)),
        ))
    });
    slip.map_or(Ok(()), |slip| Err(format!("the path {:?} {slip}", typed.to_string_lossy())))
}

/// Refuses a new name for a copy that looks like a slip, unless the original has it too. Every other name on the
/// way must exist, so only this one could be made by mistake.
pub fn check_name_of_copy(original: &Path, copy: &Path) -> anyhow::Result<()> {
    let new = copy.file_name().filter(|it| Some(*it) != original.file_name());
    let slip = new.and_then(|name| slip_in_name(&name.to_string_lossy()));
    slip.filter(|_| !crate::places::exists(copy)).map_or(Ok(()), |slip| {
        Err(anyhow::anyhow!("the path {copy:?} {slip}; if that name is meant, make it first"))
    })
}

/// Users' names are freer than an admin's paths. Persian and emoji have joiners, titles have quotation marks, and
/// Windows makes `~$report.docx` and `$RECYCLE.BIN`.
fn slip_in_name(name: &str) -> Option<&'static str> {
    let is_variable =
        |it: &str| it.chars().all(|it| it.is_ascii_alphanumeric() || "_{}".contains(it));
    Some(if name.contains(char::is_control) {
        HAS_INVISIBLE
    } else if name != name.trim() {
        HAS_STRAY_SPACE
    } else if name == "~" || name.strip_prefix('$').is_some_and(is_variable) {
        IS_UNEXPANDED
    } else {
        return None;
    })
}

/// Refuses a path that is missing only for a stray space or CR, where a missing one would be passed over.
pub fn check_absence(path: &Path) -> anyhow::Result<()> {
    let tidy = path.to_str().map(trim).map(Path::new).filter(|it| *it != path);
    let meant = tidy.filter(|it| crate::places::exists(it));
    meant.map_or(Ok(()), |it| {
        Err(anyhow::anyhow!("there is no {}, but there is {it:?}", shown(path)))
    })
}

/// For an error about a path in the tree or a snapshot. Only they can tell whether it is a slip.
pub fn shown(path: &Path) -> String {
    slip_in(path).map_or(path.display().to_string(), |slip| format!("{path:?}, which {slip}"))
}

fn slip_in(path: &Path) -> Option<&'static str> {
    let text = path.to_string_lossy();
    Some(if text.contains(|it: char| is_invisible(it) || it == char::REPLACEMENT_CHARACTER) {
        HAS_INVISIBLE
    } else if text.split('/').any(|name| name != name.trim()) {
        HAS_STRAY_SPACE
    } else if text.starts_with(['~', '$']) || text.contains("/$") {
        IS_UNEXPANDED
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
        assert!(path("/mnt/$SHOW/baton").is_err());
        assert!(path(dir.path().join("data /new/er").to_str().unwrap()).is_ok());
        assert!(path("/mnt/Render Farm/é/").is_ok());
    }
}
