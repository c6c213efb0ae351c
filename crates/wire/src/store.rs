//! What mounts, shards and other stores ask of a store.

use serde::{Deserialize, Serialize};

use crate::{ChunkId, TrioId, call};

/// A shard has logged that nothing names these chunks and nothing ever can (I7).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DeleteChunks {
    pub chunks: Vec<(TrioId, ChunkId)>,
}
call!(400, Store, DeleteChunks => ());
