//! The join token, and what an applicant and the desk say to each other.

use std::{
    collections::BTreeMap,
    fmt,
    fs::OpenOptions,
    io::{IsTerminal, Write, stdin},
    os::unix::fs::OpenOptionsExt,
    path::Path,
    str::FromStr,
};

use anyhow::{Context, Result};
use baton_os::{Authority, Identity, Machine, Rights};
use baton_wire::{NodeId, call};
use rustix::rand::{GetRandomFlags, getrandom};
use serde::{Deserialize, Serialize};

use crate::typed::{self, Endpoint};

/// The desk's number under the token's authority, which has nothing to do with the cluster's.
pub const DESK: NodeId = NodeId(0);

#[derive(Clone, PartialEq, Eq)]
pub struct Token([u8; 32]);

impl Token {
    pub fn generate() -> Result<Self> {
        let mut secret = [0; 32];
        getrandom(&mut secret, GetRandomFlags::empty())?;
        Ok(Self(secret))
    }

    pub fn read(path: &Path) -> Result<Self> {
        let read = || typed::read_text(path)?.parse().map_err(anyhow::Error::msg);
        read().with_context(|| format!("cannot take a token from {}", path.display()))
    }

    pub fn read_or_create(path: &Path) -> Result<Self> {
        let create = || -> Result<()> {
            let mut file =
                OpenOptions::new().write(true).create_new(true).mode(0o600).open(path)?;
            file.write_all(format!("{}\n", Self::generate()?).as_bytes())?;
            Ok(file.sync_all()?)
        };
        if !path.exists() {
            create().with_context(|| format!("cannot write a token to {}", path.display()))?;
        }
        anyhow::ensure!(
            path.is_file(),
            "{} must be a plain file, since deleting it is what revokes the token",
            path.display()
        );
        Self::read(path)
    }

    pub fn ask() -> Result<Self> {
        if stdin().is_terminal() {
            eprint!("Token: ");
        }
        // What `init` prints has an empty line before the token.
        let line =
            stdin().lines().find(|it| !it.as_ref().is_ok_and(|it| typed::trim(it).is_empty()));
        let token = line.transpose()?.unwrap_or_default().parse().map_err(anyhow::Error::msg);
        token.context("found no token on standard input; give it there, or in --token-file")
    }

    /// A machine that can talk to those with the same token, and to no other.
    pub fn machine(&self) -> Result<Machine> {
        let identity = Identity { node: DESK, rights: Rights::Storage };
        Ok(Machine::without_disk(&Authority::from_secret(&self.0)?.issue(identity)?)?)
    }
}

impl fmt::Display for Token {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.iter().try_for_each(|byte| write!(f, "{byte:02x}"))
    }
}

impl FromStr for Token {
    type Err = String;

    /// A refusal does not repeat the text, which may be most of a secret.
    fn from_str(text: &str) -> Result<Self, String> {
        let refusal = |but: &str| format!("a token is 64 hexadecimal digits, but this has {but}");
        let shown = typed::trim(text).chars().filter(|it| !it.is_whitespace());
        let digits: Option<Vec<_>> = shown.map(|it| it.to_digit(16)).collect();
        let digits = digits.ok_or_else(|| refusal("other characters"))?;
        let digits: [_; 64] =
            digits.try_into().map_err(|it: Vec<_>| refusal(&it.len().to_string()))?;
        Ok(Self(std::array::from_fn(|at| (digits[2 * at] << 4 | digits[2 * at + 1]) as u8)))
    }
}

/// Asks for a place. An applicant is known by its endpoint, so it may ask again, even from a new
/// process, until it has confirmed.
#[derive(Clone, Serialize, Deserialize)]
pub struct Apply {
    pub endpoint: Endpoint,
    pub rack: String,
}
call!(790, Council, Apply => Verdict);

#[derive(Serialize, Deserialize)]
pub enum Verdict {
    /// A cluster is founded only once all its founders are known. With none missing, it is the
    /// council that has yet to answer.
    Waiting {
        missing: usize,
    },
    Admitted(Admission),
    Refused(String),
}

#[derive(Serialize, Deserialize)]
pub struct Admission {
    pub authority: String,
    pub certificate: String,
    pub key: String,
    pub seeds: BTreeMap<u32, Endpoint>,
    /// Empty unless the applicant is one of them.
    pub founders: Vec<(NodeId, Apply)>,
}

/// The applicant has its files on disk. It starts its node only after the reply, so no disk is
/// ever founded under a number that has already voted (I8).
#[derive(Serialize, Deserialize)]
pub struct Installed {
    pub endpoint: Endpoint,
}
call!(791, Council, Installed => ());

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pasted_token_is_taken_as_meant_or_refused_with_the_cause() {
        let half = "0123456789abcdef".repeat(2);
        let pasted = format!("\u{feff}    {half}\r\n{}\u{200b}\r\n", half.to_uppercase());
        assert_eq!(pasted.parse::<Token>().unwrap().to_string(), half.repeat(2));
        let why = |text: &str| text.parse::<Token>().err().unwrap();
        assert!(why(&half).ends_with("has 32"));
        assert!(why(&"+f".repeat(32)).ends_with("other characters"));
    }

    #[test]
    fn golden_messages_of_enrolment() {
        baton_golden::check_messages(baton_golden::calls![Apply, Installed]);
    }

    #[test]
    fn fuzz_tokens_and_enrolment() {
        let examples = [
            Token([0xa5; 32]).to_string().into_bytes(),
            b"\x03a:1\x01r".to_vec(),
            baton_fuzz::zeros(),
        ];
        baton_fuzz::fuzz(&examples, 5_000, |bytes| {
            baton_fuzz::calls!(bytes => Apply, Installed);
            if let Ok(token) = String::from_utf8_lossy(bytes).parse::<Token>() {
                assert_eq!(token.to_string().parse::<Token>().unwrap().0, token.0);
            }
        });
    }
}
