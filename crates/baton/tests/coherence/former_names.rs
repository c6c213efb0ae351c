//! A moving directory's old name may be confirmed only to a call in which it was still true.

use std::{fs, io::ErrorKind, thread, time::Duration};

use crate::{
    common::{
        Cluster,
        jam::{Listing, stuck_in},
    },
    names::directory,
};

/// It keeps each lookup waiting for its shard while the rename gets under way.
const ROUND_TRIP: Duration = Duration::from_millis(40);

/// Each round starts its lookups later, so that some span each step of the rename.
#[test]
fn a_rename_that_is_bound_to_fail_does_not_bring_a_removed_directory_back() {
    let cluster = Cluster::up();
    let rounds = Vec::from_iter((0..6).map(|round| directory(&cluster, round)));
    for [here, there] in &rounds {
        // Beside a name that has changed, others get no lifetime, whose recall would bar walks.
        ["draft", "take"].iter().for_each(|it| fs::create_dir(there.join(it)).unwrap());
        assert!(here.join("draft").exists());
        fs::rename(there.join("draft"), there.join("shot")).unwrap();
    }
    cluster.dev("delay", &[&format!("--round-trip-ms={}", ROUND_TRIP.as_millis())]);
    for (round, [here, there]) in (0..).zip(&rounds) {
        let (from, to) = (here.join("shot"), here.join("take"));
        let target = Listing::of(&to);
        let loser = stuck_in("rename", || fs::rename(from, to));
        fs::remove_dir(there.join("shot")).unwrap();
        let look_after = |pause| {
            let removed = here.join("shot");
            thread::spawn(move || {
                thread::sleep(pause);
                fs::symlink_metadata(removed).map(drop).map_err(|it| it.kind())
            })
        };
        let lookers =
            Vec::from_iter((0..4).map(|it| look_after(ROUND_TRIP / 4 * (2 * round + it))));
        thread::sleep(ROUND_TRIP);
        drop(target);
        let found = Vec::from_iter(lookers.into_iter().map(|it| it.join().unwrap()));
        assert_eq!(loser.join().unwrap().unwrap_err().kind(), ErrorKind::NotFound);
        assert_eq!(found, [Err(ErrorKind::NotFound); 4], "in round {round}");
    }
}
