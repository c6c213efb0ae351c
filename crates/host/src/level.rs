//! What a role knows of the cluster's format level.
//!
//! A role sends and stores at that level, so a new release leaves nothing that the last one cannot
//! read until the council has raised it. From then on it spreads with every frame, and is read back
//! from every log. So whoever holds a value of the new level also writes at that level.

use std::{cell::Cell, rc::Rc};

use baton_wire::{Level, OtherFormat};

use crate::Signal;

/// Clones are the same.
#[derive(Clone, Default)]
pub struct ClusterLevel {
    known: Rc<Cell<Level>>,
    risen: Signal,
}

impl ClusterLevel {
    /// The level to write at.
    pub fn get(&self) -> Level {
        self.known.get().written()
    }

    /// Takes proof that the council has logged this level.
    pub fn learn(&self, level: Level) {
        if level > self.known.get() {
            self.known.set(level);
            self.risen.notify();
        }
    }

    /// Waits until the level is known to be above this one, and gives it.
    pub async fn above(&self, level: Level) -> Level {
        self.risen.until(|| self.known.get() > level).await;
        self.known.get()
    }

    pub async fn reached(&self, level: Level) {
        self.risen.until(|| self.known.get() >= level).await;
    }

    /// Finishes if the cluster turns out to have left this release behind.
    pub async fn outdated(&self) -> OtherFormat {
        OtherFormat(self.above(Level::of_release()).await.0.into())
    }
}
