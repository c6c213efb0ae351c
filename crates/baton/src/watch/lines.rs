//! Events as lines of text or of JSON. Whatever a name has in it, an event is one line and commands no terminal.

use std::{collections::HashMap, os::unix::ffi::OsStringExt, path::PathBuf};

use baton_feed::Cursor;
use baton_wire::{
    feed::{Action, Event, Gap},
    fs::{Kind, Name, Timestamp},
    printable,
};
use serde_json::{Value, json};

use crate::users;

const UNKNOWN: &str = "-";
const NAMELESS: &str = "(a file that was named here, and now has only other names)";

pub struct Lines {
    /// Where the tree is mounted, or nothing for paths from its root.
    mount: Vec<u8>,
    is_json: bool,
    user_names: HashMap<u32, Option<String>>,
}

impl Lines {
    pub fn new(mount: Option<PathBuf>, is_json: bool) -> Self {
        let mount = mount.unwrap_or_default().into_os_string().into_vec();
        Self { mount, is_json, user_names: HashMap::new() }
    }

    pub fn event(&mut self, event: &Event, cursor: Option<&Cursor>) -> String {
        let (node, uid) = (event.author.map(|it| it.node), event.author.and_then(|it| it.uid));
        let look_up = |uid: &u32| users::names([*uid]).remove(uid);
        let user =
            uid.and_then(|uid| self.user_names.entry(uid).or_insert_with_key(look_up).clone());
        let (time, action) = (time_text(event.time), word_for(event.action));
        let (path, other) = (self.path(&event.path), event.other.as_ref().map(|it| self.path(it)));
        let relation = match event.action {
            Action::MoveOut => "to",
            Action::Exchange => "with",
            _ => "from",
        };
        if self.is_json {
            let mut line = json!({
                "time": time, "user": user, "uid": uid, "node": node, "action": action,
                "kind": kind(event.entry.kind), "inode": event.entry.ino,
            });
            put_path(&mut line, if event.is_nameless { "directory" } else { "path" }, &path);
            other.inspect(|other| put_path(&mut line, relation, other));
            return finish(line, cursor);
        }
        let is_dir = event.entry.kind == Kind::Dir || event.is_nameless;
        let text = |path: &[u8]| printable(path) + if is_dir && path != b"/" { "/" } else { "" };
        let user = user.map(|it| printable(it.as_bytes())).or(uid.map(|it| it.to_string()));
        let [user, node] =
            [user, node.map(|it| format!("node {it}"))].map(|it| it.unwrap_or(UNKNOWN.into()));
        let other = other.map(|it| format!("{relation} {}", text(&it)));
        let last = other.or(event.is_nameless.then(|| NAMELESS.into()));
        Vec::from_iter([time, user, node, action.into(), text(&path)].into_iter().chain(last))
            .join("\t")
    }

    pub fn gap(&self, gap: Gap, cursor: Option<&Cursor>) -> String {
        let (time, why) = match gap {
            Gap::Dropped(time) => {
                (Some(time), "changes up to this time may no longer be on record")
            }
            Gap::Unplaced(time) => {
                (Some(time), "the paths of some changes up to this time are not known")
            }
            Gap::Recovered => (None, "a recovery may have undone changes, or lost their record"),
        };
        let time = time.map(time_text);
        match self.is_json {
            true => finish(json!({"time": time, "action": "gap", "why": why}), cursor),
            false => [time.as_deref().unwrap_or(UNKNOWN), UNKNOWN, UNKNOWN, "gap", why].join("\t"),
        }
    }

    pub fn mark(cursor: &Cursor) -> String {
        finish(json!({"action": "mark"}), Some(cursor))
    }

    fn path(&self, names: &[Name]) -> Vec<u8> {
        let mut path = self.mount.strip_suffix(b"/").unwrap_or(&self.mount).to_vec();
        names.iter().for_each(|name| path.extend([b"/", &name.0[..]].concat()));
        if path.is_empty() { "/".into() } else { path }
    }
}

fn time_text(Timestamp { secs, nanos }: Timestamp) -> String {
    format!("{:.3}", jiff::Timestamp::new(secs, nanos as i32).unwrap_or_default())
}

/// JSON has no escape for bytes that are not UTF-8. Such a path is escaped as in text, and also given exactly.
fn put_path(line: &mut Value, key: &str, path: &[u8]) {
    line[key] = str::from_utf8(path).map_or_else(|_| printable(path), String::from).into();
    if str::from_utf8(path).is_err() {
        line[format!("{key}_hex")] =
            String::from_iter(path.iter().map(|it| format!("{it:02x}"))).into();
    }
}

fn finish(mut line: Value, cursor: Option<&Cursor>) -> String {
    if let Some(cursor) = cursor {
        line["cursor"] = cursor.to_string().into();
    }
    // JSON need not escape these, but terminals obey some, and Python splits lines at others.
    let is_unsafe = |it: char| it.is_control() || matches!(it, '\u{2028}' | '\u{2029}');
    line.to_string().chars().fold(String::new(), |mut text, letter| {
        match is_unsafe(letter) {
            true => text += &format!("\\u{:04x}", u32::from(letter)),
            false => text.push(letter),
        }
        text
    })
}

fn word_for(action: Action) -> &'static str {
    match action {
        Action::Create => "create",
        Action::Link => "link",
        Action::Restore => "restore",
        Action::Remove => "remove",
        Action::Rename => "rename",
        Action::MoveOut => "move-out",
        Action::MoveIn => "move-in",
        Action::Exchange => "exchange",
        Action::Write => "write",
        Action::Truncate => "truncate",
        Action::Permissions => "permissions",
        Action::Attributes => "attributes",
    }
}

fn kind(kind: Kind) -> &'static str {
    match kind {
        Kind::File => "file",
        Kind::Dir => "directory",
        Kind::Symlink => "symlink",
        Kind::Fifo => "fifo",
        Kind::Socket => "socket",
        Kind::CharDevice | Kind::BlockDevice => "device",
    }
}
