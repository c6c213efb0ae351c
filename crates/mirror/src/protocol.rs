//! What the two ends say to each other: a greeting, and then numbered frames, which are answered in any order.

use std::io::{self, Read, Write};

use anyhow::{Result, ensure};
use baton_wire::fs::Name;
use bytes::Bytes;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::record::{Id, Listing, Record};

/// The receiver's first line. The number rises with any change to this file's types, but for a new request whose
/// refusal costs only time.
pub const GREETING: &str = "baton mirror 1\n";
/// A directory of some millions of names fits.
const FRAME_MAX: u32 = 1 << 30;
/// The most faults that are described.
const FAULTS_MAX: usize = 100;

/// What a mirror is of.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Source {
    /// A hash of its certificate authority.
    pub cluster: String,
    /// From the tree's root, as text.
    pub path: String,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {
    /// Comes first, and gives [`Found`]. It changes nothing.
    Look { path: Bytes },
    /// Takes the lock, finishes a pass that was cut short, and gives [`Opened`]. With a source, it makes a mirror
    /// of an empty directory.
    Open(Option<Source>),
    /// Drops from the index what the copy does not have as it was left. Gives [`Outcome`].
    Audit,
    /// Drops what has been staged, unless it is of this pass.
    Begin(Pass),
    /// Gives those of these inodes that the copy has.
    Known(Vec<u64>),
    /// Gives a [`Have`].
    Compare(Id),
    /// Stages a directory. Gives those of its entries that neither the copy has nor this pass has staged.
    List { id: Id, record: Record, listing: Listing },
    /// Stages some of a file's bytes, and with the last request the file.
    Put(Put),
    /// Drops what has been put of this file.
    Abandon(Id),
    /// Gives [`Outcome`]. The failed inodes stay as the copy had them.
    Commit { failed: Vec<(Id, String)>, keeps: bool },
    /// Gives the record, if there is one, and the listing.
    Describe(Id),
    /// Gives those of a directory's entries that have several names.
    Linked(Id),
    /// Gives bytes that lie within one range of [`Record::data`].
    Read { id: Id, offset: u64, len: u32 },
    /// Shows that the sender lives. It has no answer.
    Ping,
    /// Makes this the pending pass, with the files that the last one has staged, but for those that have changed since.
    CarryOver { pass: Pass, changed: Vec<u64> },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Put {
    pub id: Id,
    /// It is answered before any other for this file is sent.
    pub is_first: bool,
    pub writes: Vec<(u64, Bytes)>,
    pub last: Option<(Record, Body)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Body {
    Whole,
    /// Only what it does not share with the version that [`Request::Compare`] gave.
    Changes,
    /// Its runs one after another, since it is longer than [`Opened::size_max`].
    Packed,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Found {
    /// With no link in it.
    pub path: Bytes,
    pub source: Option<Source>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Opened {
    pub id: u32,
    pub state: State,
    pub size_max: u64,
    /// A directory of the receiver's own and a name in it, by which a sender knows the mirror in its own tree.
    pub landmark: (u64, Name),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct State {
    /// The last to be committed.
    pub base: Option<Pass>,
    /// One that has been begun since.
    pub pending: Option<Pass>,
    /// What the base could not copy, and the directories that lack names for it.
    pub retry: Vec<Id>,
    /// A step did not find the copy as the index has it.
    pub needs_audit: bool,
    /// The index may lack any of the base's inodes.
    pub is_partial: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pass {
    pub snapshot: u64,
    pub name: String,
    /// When the snapshot was taken, as a name for a directory.
    pub time: String,
    /// Changes with each event by which the cluster may have lost changes.
    pub history: u64,
    /// What it replaces or removes may be a last copy. Of the base, that goes for what is to be retried.
    pub keeps: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Have {
    Nothing,
    Staged,
    Older(Record),
    /// The copy has this, in a form that cannot be patched.
    Packed(Record),
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Outcome {
    pub faults: Faults,
    /// How many names have been put aside, and where.
    pub kept: Option<(u64, String)>,
    /// How many files and directories have their owners or attributes only in the index.
    pub undressed: u64,
    pub needs_audit: bool,
}

/// What went wrong with single files, and held up no others.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Faults {
    pub count: u64,
    pub first: Vec<String>,
}

impl Faults {
    pub fn note(&mut self, fault: String) {
        self.add(Self { count: 1, first: vec![fault] });
    }

    pub fn add(&mut self, other: Self) {
        self.count += other.count;
        self.first.extend(other.first);
        self.first.truncate(FAULTS_MAX);
    }
}

pub fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("these types can always be encoded")
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    Ok(postcard::from_bytes(bytes)?)
}

pub fn write_frame(to: &mut impl Write, number: u32, body: &[u8]) -> io::Result<()> {
    let len = u32::try_from(body.len()).unwrap_or(u32::MAX);
    to.write_all([len.to_le_bytes(), number.to_le_bytes()].as_flattened())?;
    to.write_all(body)
}

pub fn read_frame(from: &mut impl Read) -> Result<(u32, Vec<u8>)> {
    let mut head = [[0; 4]; 2];
    from.read_exact(head.as_flattened_mut())?;
    let [len, number] = head.map(u32::from_le_bytes);
    ensure!(len <= FRAME_MAX, "a message is too long");
    let mut body = Vec::with_capacity(len.min(8 << 20) as usize);
    from.take(len.into()).read_to_end(&mut body)?;
    ensure!(body.len() == len as usize, "a message was cut short");
    Ok((number, body))
}
