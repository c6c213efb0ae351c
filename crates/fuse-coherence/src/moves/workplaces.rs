//! The directories that programs work in, as `/proc` shows them. They are checked for moves that nobody
//! has pushed, because this mount was out of touch or the mover has failed.

use std::{
    cell::{Cell, RefCell},
    rc::Rc,
};

use baton_fuse_sys::{processes, stack};
use baton_host::{Gate, Set};
use baton_wire::Ino;

use crate::Caches;

pub(crate) struct Surveys {
    turn: Gate,
    begun: Cell<u64>,
    /// The number of the last one to have ended, and what it found.
    latest: RefCell<(u64, Vec<Ino>)>,
}

impl Default for Surveys {
    fn default() -> Self {
        Self { turn: Gate::new(1), begun: Cell::default(), latest: RefCell::default() }
    }
}

impl Caches {
    /// The directories that threads work in or below.
    pub async fn workplaces(&self) -> Set<Ino> {
        let mut inos = Set::default();
        if !self.nodes.borrow().has_directories() || !stack::is_visible() {
            return inos;
        }
        for ino in self.working_directories().await {
            let nodes = self.nodes.borrow();
            let mut dir = Some(nodes.own(ino));
            while let Some(at) = dir.filter(|at| inos.insert(nodes.ino(*at))) {
                dir = nodes.last_parent_of(at);
            }
        }
        inos.remove(&Ino::ROOT);
        inos
    }

    /// Whether a thread works in this very directory, or has been let into it.
    pub async fn is_worked_in(self: &Rc<Self>, ino: Ino) -> bool {
        self.steps_taken(self.own_node(ino)).await;
        self.working_directories().await.contains(&ino)
    }

    /// A survey reads every thread of the machine. So all who ask during one share the next.
    async fn working_directories(&self) -> Vec<Ino> {
        let Surveys { turn, begun, latest } = &self.surveys;
        let begun_before = begun.get();
        let _turn = turn.enter(1).await;
        if latest.borrow().0 <= begun_before {
            begun.update(|count| count + 1);
            let found = self.survey().await;
            latest.replace((begun.get(), found));
        }
        latest.borrow().1.clone()
    }

    async fn survey(&self) -> Vec<Ino> {
        let connection = self.watch.borrow().connection();
        match self.survey_threads.run(move |_| processes::working_directories(connection)).await {
            Some(Ok(found)) => found,
            // Somebody may work in any of them.
            _ => self.nodes.borrow().directories().into_iter().map(|it| self.ino_of(it)).collect(),
        }
    }

    /// This mount has been out of touch.
    pub fn doubt_workplaces(&self) {
        self.may_have_missed_moves.set(true);
        self.progress.notify();
    }

    /// Ends once the workplaces must be checked out of turn.
    pub async fn workplaces_doubted(&self) {
        self.progress.until(|| self.may_have_missed_moves.take()).await;
    }
}
