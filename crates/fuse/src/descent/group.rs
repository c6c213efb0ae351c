//! Control groups, which bound a job where the kernel does not say who has made a process.

use std::fs;

use xxhash_rust::xxh3::xxh3_64;

/// A hash of the group's path. The default is not known, and so has every process in it.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct Group(pub u64);

impl Group {
    pub fn of(process: u32) -> Self {
        path_of(process).map_or_else(Self::default, |path| Self(xxh3_64(&path)))
    }

    /// Whether the process may be in this group, or in one below it.
    pub fn may_have(self, process: u32) -> bool {
        self == Self::default() || path_of(process).is_none_or(|path| self.leads_to(&path))
    }

    fn leads_to(self, path: &[u8]) -> bool {
        (0..path.len()).any(|at| path[at] == b'/' && xxh3_64(&path[..=at]) == self.0)
    }
}

fn path_of(process: u32) -> Option<Vec<u8>> {
    path_in(&fs::read(format!("/proc/{process}/cgroup")).ok()?)
}

/// It ends in a slash. It is that in the unified hierarchy, or else in systemd's own.
fn path_in(list: &[u8]) -> Option<Vec<u8>> {
    let find = |hierarchy: &[u8]| {
        list.split(|&byte| byte == b'\n').find_map(|line| {
            let mut fields = line.splitn(3, |&byte| byte == b':').skip(1);
            fields.next().filter(|it| *it == hierarchy).and(fields.next())
        })
    };
    let path = find(b"").or_else(|| find(b"name=systemd"))?;
    Some([path.strip_suffix(b"/").unwrap_or(path), b"/"].concat())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_control_group_has_those_below_it_and_no_others() {
        let path = |name: &str| path_in(format!("4:memory:/x\n0::{name}\n").as_bytes()).unwrap();
        let has = |group, other| Group(xxh3_64(&path(group))).leads_to(&path(other));
        assert!(has("/job1", "/job1") && has("/job1", "/job1/a:b") && has("/", "/job1"));
        assert!(!has("/job1", "/job12") && !has("/job1", "/") && !has("/job1/a", "/job1"));
        assert_eq!(path_in(b"1:name=systemd:/job1\n"), Some(path("/job1")));
    }
}
