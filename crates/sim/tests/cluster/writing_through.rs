//! Each write is saved before it returns while another mount has the file open for writing.

use baton_wire::NodeId;

use crate::script::*;

/// The second workstation.
const B: NodeId = NodeId(A.0 + 1);
const RECORDS: u64 = 20;

/// The writer begins while the other is paused, writes some records, and dies. Gives how many of those were saved.
async fn saved_after(stage: &Stage, meanwhile: impl AsyncFnOnce()) -> usize {
    let file = stage.quiet_file("log", big(0)).await;
    stage.a.open(file, true).await.unwrap();
    stage.world.pause(A);
    let handle = stage.b.open(file, true).await.unwrap();
    for offset in 0..4 {
        stage.b.write(file, handle, offset, text("x")).await.unwrap();
    }
    meanwhile().await;
    for offset in 0..RECORDS {
        stage.b.write(file, handle, 100 + offset, text("r")).await.unwrap();
    }
    stage.world.power_cut(B);
    stage.c.get(file).await.unwrap().iter().filter(|byte| **byte == b'r').count()
}

#[test]
fn buffering_that_began_during_the_others_pause_ends_with_it() {
    play(async |stage| {
        let resume = async || {
            stage.world.resume(A);
            stage.world.sleep(SECOND).await;
        };
        assert_eq!(saved_after(stage, resume).await, RECORDS as usize);
    });
}

#[test]
fn nothing_is_buffered_during_the_others_pause() {
    play(async |stage| assert_eq!(saved_after(stage, async || ()).await, RECORDS as usize));
}
