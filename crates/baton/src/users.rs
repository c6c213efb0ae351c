//! Users' names, for reports.

use std::{collections::BTreeMap, process::Command};

/// `getent` also knows the users of a directory service, whichever C library this was built with.
pub fn names(uids: impl IntoIterator<Item = u32>) -> BTreeMap<u32, String> {
    // With no key it would list everybody.
    let uids = uids.into_iter().chain([0]).map(|uid| uid.to_string());
    let found = Command::new("getent").arg("passwd").args(uids).output();
    let user = |line: &str| {
        let mut fields = line.split(':');
        let name = fields.next()?.into();
        Some((fields.nth(1)?.parse().ok()?, name))
    };
    String::from_utf8_lossy(&found.map(|it| it.stdout).unwrap_or_default())
        .lines()
        .filter_map(user)
        .collect()
}
