//! A queue for each key, and taking from them in turn.

use std::collections::VecDeque;

pub struct Turns<K, Q>(VecDeque<(K, Q)>);

impl<K, Q> Default for Turns<K, Q> {
    fn default() -> Self {
        Self(VecDeque::new())
    }
}

pub trait Queue: Default {
    fn is_empty(&self) -> bool;
}

impl<T> Queue for VecDeque<T> {
    fn is_empty(&self) -> bool {
        self.is_empty()
    }
}

impl<K, Q> Queue for Turns<K, Q> {
    fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

impl<K: PartialEq, Q: Queue> Turns<K, Q> {
    /// The caller must put something in. A key that had nothing goes last.
    pub fn queue_of(&mut self, key: K) -> &mut Q {
        // Whoever has just had a turn is the likeliest to come back.
        let place = self.0.iter().rposition(|(known, _)| *known == key).unwrap_or_else(|| {
            self.0.push_back((key, Q::default()));
            self.0.len() - 1
        });
        &mut self.0[place].1
    }

    /// Gives the turn to the first queue from which `take` gets something.
    pub fn take<T>(&mut self, mut take: impl FnMut(&K, &mut Q) -> Option<T>) -> Option<T> {
        let mut queues = self.0.iter_mut().enumerate();
        let (place, taken) = queues.find_map(|(at, (key, queue))| Some((at, take(key, queue)?)))?;
        let served = self.0.remove(place).filter(|(_, queue)| !queue.is_empty());
        self.0.extend(served);
        Some(taken)
    }
}
