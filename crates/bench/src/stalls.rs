//! The longest waits between nodes, which `--probe` may print as `NODE waited MS ENDED INODE WHAT...`.

use std::collections::{BTreeMap, VecDeque};
use std::fmt;
use std::os::unix::fs::{DirEntryExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::{SystemTime, UNIX_EPOCH};

use serde::{Deserialize, Serialize};

/// The name that marks such a line.
pub const NAME: &str = "waited";
/// The longest are kept of each first word of `WHAT`, so that effects do not crowd their causes out.
const KEPT_OF_A_KIND: usize = 12;
/// So many entries of the run's directory are searched for the inodes.
const SEARCHED_MAX: usize = 100_000;

/// The longest of the waits that are alike, and how many there were.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Stall {
    ms: u64,
    /// In the measured time.
    began_s: f64,
    machine: usize,
    what: String,
    /// 0 if it concerns none.
    ino: u64,
    path: Option<PathBuf>,
    alike: u64,
}

/// The longest first.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Stalls(Vec<Stall>);

impl Stalls {
    /// Those in this output that ended after `from`.
    pub fn parse(output: &str, from: SystemTime, machine: usize) -> Self {
        let from = from.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs_f64();
        let stall = |line: &str| {
            let [_, NAME, ms, ended, ino, what] = Vec::from_iter(line.splitn(6, ' '))[..] else {
                return None;
            };
            let (ms, ended_s) = (ms.parse::<u64>().ok()?, ended.parse::<f64>().ok()? - from);
            let began_s = (ended_s * 1e3 - ms as f64).round() / 1e3;
            let (what, ino) = (what.into(), ino.parse().ok()?);
            (ended_s >= 0.0).then_some(Stall {
                ms,
                began_s,
                machine,
                what,
                ino,
                path: None,
                alike: 1,
            })
        };
        let mut stalls = Self::default();
        stalls.merge(Self(output.lines().filter_map(stall).collect()));
        stalls
    }

    pub fn merge(&mut self, other: Self) {
        let mut all = [std::mem::take(&mut self.0), other.0].concat();
        all.sort_by_key(|it| std::cmp::Reverse(it.ms));
        let mut kinds = BTreeMap::<_, usize>::new();
        for stall in all {
            if let Some(same) =
                self.0.iter_mut().find(|it| (it.ino, &it.what) == (stall.ino, &stall.what))
            {
                same.alike += stall.alike;
                continue;
            }
            let kept = kinds.entry(stall.what.split(' ').next().map(String::from)).or_default();
            if *kept < KEPT_OF_A_KIND {
                *kept += 1;
                self.0.push(stall);
            }
        }
    }

    /// Gives paths to those inodes that are still in this directory.
    pub fn find_paths(&mut self, top: &Path) {
        let mut name = |ino, path: &Path| {
            let stalls = self.0.iter_mut().filter(|it| it.ino == ino);
            stalls.for_each(|it| it.path = Some(path.into()));
            self.0.iter().any(|it| it.ino != 0 && it.path.is_none())
        };
        let mut dirs = VecDeque::from([PathBuf::from(".")]);
        let (mut is_wanted, mut left) =
            (top.metadata().is_ok_and(|it| name(it.ino(), &dirs[0])), SEARCHED_MAX);
        while let Some(dir) = dirs.pop_front().filter(|_| is_wanted) {
            for entry in top.join(&dir).read_dir().into_iter().flatten().flatten().take(left) {
                let path = dir.join(entry.file_name());
                left -= 1;
                is_wanted = name(entry.ino(), &path) && left > 0;
                dirs.extend(entry.file_type().is_ok_and(|it| it.is_dir()).then_some(path));
            }
        }
    }
}

impl fmt::Display for Stalls {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        if !self.0.is_empty() {
            writeln!(f, "\nLongest waits for other nodes:")?;
        }
        for Stall { ms, began_s, machine, what, ino, path, alike } in &self.0 {
            write!(f, "  {ms:>6} ms from {began_s:>5.1} s on machine {machine}: {what}")?;
            match path {
                Some(path) => write!(f, ", {}", path.display())?,
                None if *ino != 0 => write!(f, ", inode {ino}")?,
                None => {}
            }
            writeln!(f, " ({alike} logged)")?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn like_waits_of_all_machines_make_one_line_and_a_flood_hides_no_other_kind() {
        let (from, top) =
            (UNIX_EPOCH + Duration::from_secs(100), Path::new(env!("CARGO_MANIFEST_DIR")));
        let ino = top.join("src/stalls.rs").metadata().unwrap().ino();
        let first = format!(
            "0 cpu_s 3\n0 waited 9000 99.5 0 shard Commit\n0 waited 300 101 {ino} shard Recall, for node 7\n0 waited oops"
        );
        let mut second = format!("0 waited 500 103 {ino} shard Recall, for node 7\n");
        second.extend(
            (0..50).map(|node| format!("0 waited 800 102 0 mount Stat, for node {node}\n")),
        );
        let mut stalls = Stalls::parse(&first, from, 0);
        stalls.merge(Stalls::parse(&second, from, 1));
        stalls.find_paths(top);
        assert_eq!(stalls.0.len(), KEPT_OF_A_KIND + 1);
        let last = "500 ms from   2.5 s on machine 1: shard Recall, for node 7, ./src/stalls.rs (2 logged)\n";
        assert!(stalls.to_string().ends_with(last), "{stalls}");
    }
}
