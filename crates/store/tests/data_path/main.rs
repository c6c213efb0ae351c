//! Real stores and real mounts' data paths on simulated machines, under a scripted council.

mod caches;
mod farm;
mod hand_over;
mod integrity;
mod prefetch;
mod reads;
mod rebuild;
mod rebuild_cost;
mod space;
mod streams;
mod writes;
