//! Where a node is reached.

use std::{
    fmt,
    net::{IpAddr, SocketAddr},
};

use baton_council::LABEL_MAX;
use serde::{Deserialize, Serialize};

use super::trim;

/// `host:port`, in one spelling, since machines that join are told apart by it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct Endpoint(String);

impl TryFrom<String> for Endpoint {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        Self::parse(&trim(&text).to_ascii_lowercase())
            .map_err(|why| format!("{text:?} is no address: {why}"))
    }
}

impl From<SocketAddr> for Endpoint {
    fn from(address: SocketAddr) -> Self {
        Self(address.to_string())
    }
}

impl fmt::Display for Endpoint {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl Endpoint {
    fn parse(text: &str) -> Result<Self, &'static str> {
        const FORM: &str = "expected host:port, such as \"render07:447\" or \"[fd00::7]:447\"";
        let (host, port) = text.rsplit_once(':').ok_or(FORM)?;
        let is_name = |it: u8| it.is_ascii_alphanumeric() || b"-_.".contains(&it);
        let address = text.parse::<SocketAddr>().ok();
        if address.is_none() && (host.is_empty() || !host.bytes().all(is_name)) {
            return Err(FORM);
        }
        let port: u16 = port.parse().ok().filter(|it| *it != 0).ok_or("a port is 1 to 65535")?;
        let last_label = host.trim_end_matches('.').rsplit('.').next().unwrap_or_default();
        match address {
            Some(it) if it.ip().is_unspecified() => Err("other machines cannot reach a wildcard"),
            Some(it) => Ok(it.into()),
            // The resolver would take 10.0.0.010 for 10.0.0.8, and 10.0.7 for 10.0.0.7.
            None if last_label.bytes().all(|it| it.is_ascii_digit()) => {
                Err("an IPv4 address is four numbers up to 255, with no leading zeros")
            }
            None if host.starts_with('.') || host.contains("..") => Err(FORM),
            None if text.len() > LABEL_MAX => Err("it is too long"),
            None => Ok(Self(format!("{host}:{port}"))),
        }
    }

    /// Takes `host` or `host:port`.
    pub fn with_default_port(text: &str, port: u16) -> Result<Self, String> {
        let text = trim(text);
        let with_port = match text.parse::<IpAddr>() {
            Ok(address) => SocketAddr::new(address, port).to_string(),
            Err(_) if text.contains(':') && !text.ends_with(']') => text.to_owned(),
            Err(_) => format!("{text}:{port}"),
        };
        with_port.try_into()
    }

    pub fn as_str(&self) -> &str {
        &self.0
    }

    pub fn port(&self) -> u16 {
        self.0.rsplit(':').next().and_then(|port| port.parse().ok()).unwrap_or_default()
    }

    pub fn host(&self) -> &str {
        self.0.rsplit_once(':').map_or(&self.0, |(host, _)| host)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_address_is_taken_as_meant() {
        for (typed, meant) in [
            (" Render07.Farm\r", "render07.farm:447"),
            ("\u{feff}render07:0448\u{a0}", "render07:448"),
            ("10.0.0.7 ", "10.0.0.7:447"),
            ("FD00:0:0::7", "[fd00::7]:447"),
            ("[fd00::7]", "[fd00::7]:447"),
            ("[FD00::07]:9\n", "[fd00::7]:9"),
        ] {
            assert_eq!(Endpoint::with_default_port(typed, 447).unwrap().as_str(), meant);
        }
    }

    #[test]
    fn an_address_that_cannot_be_meant_is_refused_with_the_cause() {
        for (typed, cause) in [
            ("", "host:port"),
            ("render 07", "host:port"),
            ("render07,", "host:port"),
            ("root@render07", "host:port"),
            ("https://render07:447", "host:port"),
            ("10.0.0.7/24", "host:port"),
            ("render07:44 7", "a port is"),
            ("render07:0", "a port is"),
            ("10.0.0.7:70000", "a port is"),
            ("10.0.0.010", "leading zeros"),
            ("10.0.7", "four numbers"),
            ("0.0.0.0", "wildcard"),
            ("::", "wildcard"),
        ] {
            let why = Endpoint::with_default_port(typed, 447).unwrap_err();
            assert!(why.contains(cause), "{why}");
        }
        assert!(Endpoint::try_from("fd00::7:447".to_owned()).unwrap_err().contains("[fd00::7]"));
    }
}
