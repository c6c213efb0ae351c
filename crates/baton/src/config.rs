//! A node's one configuration file. `node.toml`, beside this file, explains each setting.

use std::{
    collections::BTreeMap,
    fs,
    net::SocketAddr,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use baton_fuse::Restrictions;
use baton_os::{Credentials, Identity, Rights};
use baton_rpc::Seed;
use baton_wire::NodeId;
use serde::{Deserialize, Serialize};

pub const DEFAULT_PATH: &str = "/etc/baton/node.toml";
pub const FILE_NAME: &str = "node.toml";
/// The file, within the directory of a `baton dev` cluster, that lets commands reach it.
pub const IN_DEV_CLUSTER: &str = "conf/admin/node.toml";
/// The number in that file's certificate. No node has it, and the file's endpoint is node 0's.
pub const DEV_COMMANDS: NodeId = NodeId(4094);
const TEMPLATE: &str = include_str!("node.toml");

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    pub endpoint: Endpoint,
    pub listen: SocketAddr,
    pub mount: Option<PathBuf>,
    #[serde(default, deserialize_with = "parsed")]
    pub mount_options: Restrictions,
    pub data_dir: PathBuf,
    pub disk_cache_gib: Option<u32>,
    pub rack: Option<String>,
    pub http: Option<SocketAddr>,
    #[serde(default)]
    pub credentials: PathBuf,
    #[serde(default)]
    pub memory: Memory,
    pub seeds: BTreeMap<u32, Endpoint>,
}

#[derive(Clone, Debug, Default, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Memory {
    pub read_cache_mib: Option<u32>,
    pub cached_files: Option<std::num::NonZeroU32>,
    pub metadata_cache_mib: Option<std::num::NonZeroU32>,
    pub dirty_mib: Option<std::num::NonZeroU32>,
}

fn parsed<'de, D, T>(from: D) -> Result<T, D::Error>
where
    D: serde::Deserializer<'de>,
    T: std::str::FromStr<Err = String>,
{
    String::deserialize(from)?.parse().map_err(serde::de::Error::custom)
}

/// `host:port`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct Endpoint(String);

impl TryFrom<String> for Endpoint {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        match text.rsplit_once(':') {
            Some((host, port)) if !host.is_empty() && port.parse::<u16>().is_ok() => Ok(Self(text)),
            _ => Err(format!("expected host:port, such as \"render07:447\", not {text:?}")),
        }
    }
}

impl From<SocketAddr> for Endpoint {
    fn from(address: SocketAddr) -> Self {
        Self(address.to_string())
    }
}

impl std::fmt::Display for Endpoint {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.0.fmt(f)
    }
}

impl Endpoint {
    pub fn as_str(&self) -> &str {
        &self.0
    }

    /// Takes `host` or `host:port`.
    pub fn with_default_port(text: &str, port: u16) -> Result<Self, String> {
        match text.parse::<std::net::IpAddr>() {
            Ok(address) => Ok(SocketAddr::new(address, port).into()),
            Err(_) if text.contains(':') => text.to_owned().try_into(),
            Err(_) => format!("{text}:{port}").try_into(),
        }
    }

    pub fn port(&self) -> u16 {
        self.0.rsplit(':').next().and_then(|port| port.parse().ok()).unwrap_or_default()
    }

    pub fn host(&self) -> &str {
        self.0.rsplit_once(':').map_or(&self.0, |(host, _)| host)
    }
}

impl Config {
    /// A node that does not mount, with defaults for the rest.
    pub fn new(
        endpoint: Endpoint,
        listen: SocketAddr,
        data_dir: PathBuf,
        seeds: BTreeMap<u32, Endpoint>,
    ) -> Self {
        let (mount, mount_options, disk_cache_gib, rack, http, credentials, memory) =
            Default::default();
        Self {
            endpoint,
            listen,
            mount,
            mount_options,
            data_dir,
            disk_cache_gib,
            rack,
            http,
            credentials,
            memory,
            seeds,
        }
    }

    pub fn load(path: &Path) -> Result<Self> {
        Self::from_text(&Self::read(path)?, path)
    }

    pub fn read(path: &Path) -> Result<String> {
        ensure!(
            path != Path::new(DEFAULT_PATH) || path.try_exists().unwrap_or(true),
            "there is no {DEFAULT_PATH}: run `baton init` or `baton join` first, or name a cluster with -c"
        );
        fs::read_to_string(path).with_context(|| format!("cannot use {}", path.display()))
    }

    /// `path` is where the text came from.
    pub fn from_text(text: &str, path: &Path) -> Result<Self> {
        let load = || -> Result<Self> {
            let mut config = Self::parse(text)?;
            let path = fs::canonicalize(path).or_else(|_| std::path::absolute(path))?;
            let dir = path.parent().unwrap_or(&path);
            let paths = [&mut config.data_dir, &mut config.credentials];
            for path in paths.into_iter().chain(&mut config.mount) {
                *path = resolve(dir, path);
            }
            Ok(config)
        };
        load().with_context(|| format!("cannot use {}", path.display()))
    }

    fn parse(text: &str) -> Result<Self> {
        let config: Self = toml::from_str(text)?;
        ensure!(!config.seeds.is_empty(), "[seeds] must name at least one storage node");
        Ok(config)
    }

    /// The commented file for a new node. Settings that a new node never has stay commented out.
    pub fn to_text(&self) -> String {
        let path = |path: &Path| path.to_string_lossy().into_owned();
        let settings = [
            ("endpoint", Some(self.endpoint.0.clone()), ""),
            ("listen", Some(self.listen.to_string()), ""),
            ("mount", self.mount.as_deref().map(path), "/mnt/baton"),
            ("data_dir", Some(path(&self.data_dir)), ""),
            ("rack", self.rack.clone(), "rack-1"),
            ("http", self.http.map(|address| address.to_string()), "127.0.0.1:7449"),
        ];
        let quote = |text: &str| toml::Value::from(text).to_string();
        let seeds = self.seeds.iter().map(|(node, at)| format!("{node} = {}\n", quote(&at.0)));
        let seeds: String = seeds.collect();
        // Line by line, so that nothing in a value can be taken for a blank.
        let fill = |line: &str| match settings
            .iter()
            .find(|(key, ..)| line == format!("{key} = {{{key}}}"))
        {
            Some((key, Some(value), _)) => format!("{key} = {}\n", quote(value)),
            Some((key, None, example)) => format!("# {key} = {}\n", quote(example)),
            None if line == "{seeds}" => seeds.clone(),
            None => format!("{line}\n"),
        };
        TEMPLATE.lines().map(fill).collect()
    }

    pub fn seeds(&self) -> Vec<Seed> {
        self.seeds.iter().map(|(node, endpoint)| (NodeId(*node), endpoint.0.clone())).collect()
    }

    /// A storage node's own agent remembers the council, even once all the seeds have been retired.
    pub fn seeds_for(&self, Identity { node, rights }: Identity) -> Vec<Seed> {
        let mut seeds = self.seeds();
        let is_node = node != DEV_COMMANDS || seeds.iter().all(|seed| seed.1 != self.endpoint.0);
        if rights == Rights::Storage && is_node {
            // A machine that has been reinstalled may be listed under its former number.
            seeds.retain(|seed| seed.0 != node && seed.1 != self.endpoint.0);
            seeds.insert(0, (node, self.endpoint.0.clone()));
        }
        seeds
    }

    pub fn rack(&self) -> &str {
        self.rack.as_deref().unwrap_or(self.endpoint.host())
    }

    pub fn load_credentials(&self) -> Result<Credentials> {
        Credentials::load(&self.credentials).context("cannot read this node's credentials")
    }
}

/// Joins a path to a canonical directory without touching it, since it may be a dead mount.
fn resolve(dir: &Path, path: &Path) -> PathBuf {
    match (path.strip_prefix(".."), dir.parent()) {
        (Ok(rest), Some(parent)) => resolve(parent, rest),
        _ => dir.join(path),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn example() -> Config {
        let listen: SocketAddr = "127.0.0.9:7447".parse().unwrap();
        let seeds = [(0, listen.into()), (12, listen.into())].into();
        let config = Config::new(listen.into(), listen, "../a \"b\"".into(), seeds);
        Config { rack: Some("http = {http}".into()), ..config }
    }

    #[test]
    fn a_seed_with_our_address_and_a_former_number_gives_way_to_our_own() {
        let [ours, theirs] = ["127.0.0.9:7447", "127.0.0.1:7447"];
        let at = |address: &str| address.parse::<SocketAddr>().unwrap().into();
        let config = Config { seeds: [(0, at(theirs)), (4, at(ours))].into(), ..example() };
        let seeds = config.seeds_for(Identity { node: NodeId(5), rights: Rights::Storage });
        assert_eq!(seeds, [(NodeId(5), ours.into()), (NodeId(0), theirs.into())]);
        let commands = Identity { node: DEV_COMMANDS, rights: Rights::Storage };
        assert_eq!(config.seeds_for(commands), config.seeds());
    }

    #[test]
    fn a_written_file_reads_back_the_same() {
        assert_eq!(Config::parse(&example().to_text()).unwrap(), example());
    }

    #[test]
    fn every_setting_in_a_comment_is_a_real_one() {
        let text = example().to_text();
        let uncommented = text.lines().map(|line| match line.strip_prefix("# ") {
            Some(setting) if setting.split(' ').nth(1) == Some("=") => setting,
            _ => line,
        });
        let config = Config::parse(&uncommented.collect::<Vec<_>>().join("\n")).unwrap();
        assert!(config.mount.is_some() && config.memory.dirty_mib.is_some());
    }

    #[test]
    fn fuzz_configuration() {
        baton_fuzz::fuzz(&[example().to_text().into_bytes()], 2_000, |bytes| {
            if let Ok(config) = Config::parse(&String::from_utf8_lossy(bytes)) {
                let again = Config::parse(&config.to_text()).unwrap();
                assert_eq!((again.rack(), again.seeds()), (config.rack(), config.seeds()));
            }
        });
    }

    #[test]
    fn a_typo_is_an_error_that_names_the_line() {
        for (right, wrong) in [("rack =", "rak ="), ("12 = \"127.0.0.9:7447", "12 = \"nowhere")] {
            let text = example().to_text().replace(right, wrong);
            let line = 1 + text.lines().position(|line| line.starts_with(wrong)).unwrap();
            let message = Config::parse(&text).unwrap_err().to_string();
            assert!(message.contains(&format!("line {line},")), "{message}");
        }
    }
}
