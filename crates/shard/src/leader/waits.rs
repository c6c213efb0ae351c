//! Three ways for a leader's tasks to meet: waiting on a key, taking turns, and sharing one piece of work.

use std::{cell::RefCell, hash::Hash, rc::Rc};

use baton_host::{Gate, Map, Permit, Signal};
use baton_wire::shard::Refusal;
use futures::{FutureExt, channel::oneshot, future::Shared};

use super::Leader;

/// The most requests of one kind that a leader works on at once.
const FLIGHTS_MAX: usize = 64 * 1024;

/// A signal for each key that somebody waits on.
pub struct Waits<K>(RefCell<Map<K, (Signal, usize)>>);

/// Counts as waiting until it is dropped.
pub struct Waiting<'a, K: Hash + Eq> {
    waits: &'a Waits<K>,
    key: K,
    pub signal: Signal,
}

impl<K> Default for Waits<K> {
    fn default() -> Self {
        Self(RefCell::default())
    }
}

impl<K: Copy + Hash + Eq> Waits<K> {
    pub fn join(&self, key: K) -> Waiting<'_, K> {
        let mut keys = self.0.borrow_mut();
        let (signal, count) = keys.entry(key).or_default();
        *count += 1;
        Waiting { waits: self, key, signal: signal.clone() }
    }

    /// Finishes at the first notification after it is first polled.
    pub async fn wait(&self, key: K) {
        let waiting = self.join(key);
        waiting.signal.wait().await;
    }

    pub fn has(&self, key: &K) -> bool {
        self.0.borrow().contains_key(key)
    }

    /// How many keys are waited on.
    pub fn keys(&self) -> usize {
        self.0.borrow().len()
    }

    pub fn count(&self, key: &K) -> usize {
        self.0.borrow().get(key).map_or(0, |(_, count)| *count)
    }

    pub fn notify(&self, key: &K) {
        if let Some((signal, _)) = self.0.borrow().get(key) {
            signal.notify();
        }
    }

    pub fn notify_all(&self) {
        self.0.borrow().values().for_each(|(signal, _)| signal.notify());
    }
}

impl<K: Hash + Eq> Drop for Waiting<'_, K> {
    fn drop(&mut self) {
        let mut keys = self.waits.0.borrow_mut();
        if let Some((_, count)) = keys.get_mut(&self.key) {
            *count -= 1;
            if *count == 0 {
                keys.remove(&self.key);
            }
        }
    }
}

/// A line for each key, first come, first served.
pub struct Turns<K>(RefCell<Map<K, Rc<Gate>>>);

/// The next in line goes on when it is dropped.
pub struct Turn<'a, K: Hash + Eq>(&'a Turns<K>, K, Rc<Gate>, Option<Permit>);

impl<K> Default for Turns<K> {
    fn default() -> Self {
        Self(RefCell::default())
    }
}

impl<K: Copy + Hash + Eq> Turns<K> {
    pub async fn take(&self, key: K) -> Turn<'_, K> {
        let gate = self.0.borrow_mut().entry(key).or_insert_with(|| Gate::new(1).into()).clone();
        let mut turn = Turn(self, key, gate, None);
        turn.3 = Some(turn.2.enter(1).await);
        turn
    }

    pub fn is_taken(&self, key: K) -> bool {
        self.0.borrow().contains_key(&key)
    }
}

impl<K: Hash + Eq> Drop for Turn<'_, K> {
    fn drop(&mut self) {
        if Rc::strong_count(&self.2) == 2 {
            self.0.0.borrow_mut().remove(&self.1);
        }
    }
}

type Landing<T> = Shared<oneshot::Receiver<Result<T, Refusal>>>;

/// Work that runs in a task of its own, so that it outlasts the request that began it. A retry of
/// that request joins it.
pub struct Flights<K, T>(Rc<RefCell<Map<K, Landing<T>>>>);

impl<K, T> Default for Flights<K, T> {
    fn default() -> Self {
        Self(Rc::default())
    }
}

impl<K: Clone + Hash + Eq + 'static, T: Clone + 'static> Flights<K, T> {
    /// Gives the result of the work under way for this key, or else of `work`.
    pub fn join_or_start<F>(
        &self,
        leader: &Leader,
        key: K,
        work: F,
    ) -> impl Future<Output = Result<T, Refusal>> + use<K, T, F>
    where
        F: Future<Output = Result<T, Refusal>> + 'static,
    {
        let mut flights = self.0.borrow_mut();
        if !flights.contains_key(&key) && flights.len() < FLIGHTS_MAX {
            let (sender, receiver) = oneshot::channel();
            flights.insert(key.clone(), receiver.shared());
            let (flights, key) = (self.0.clone(), key.clone());
            leader.spawn(async move {
                let result = work.await;
                flights.borrow_mut().remove(&key);
                let _nobody_waits = sender.send(result);
            });
        }
        let landing = flights.get(&key).cloned();
        async move { landing.ok_or(Refusal::Unavailable)?.await.map_err(|_| Refusal::Unavailable)? }
    }

    pub fn is_under_way(&self, key: &K) -> bool {
        self.0.borrow().contains_key(key)
    }

    /// Waits until no work is under way for this key.
    pub async fn landed(&self, key: K) {
        let landing = self.0.borrow().get(&key).cloned();
        if let Some(landing) = landing {
            let _either_way = landing.await;
        }
    }
}
