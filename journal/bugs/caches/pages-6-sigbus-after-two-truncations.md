# pages-6: `SIGBUS` inside a file that another node has cut and lengthened (open)

**Found by** a tester (a model), on 0.4.0.

**Seen.** One node cut a file to 0, lengthened it a second later, and kept it open. On another node a load at offset 0 raised `SIGBUS`, even through a new mapping. An `fsync` by the writer, or an `fstat` by the reader, prevents it.

**Cause,** by reading. The cut goes out in the background, but the lengthening is settled only at the `close` (`fuse/src/ops/truncation.rs`).

**Fix to try.** Settle a lengthening before it returns, if the file has watchers and this mount has shortened it since its `open`.

**Test,** which is expected to fail: `regrowth::a_load_inside_a_file_that_was_cut_and_lengthened_raises_no_signal`, in the suite `mappings`.
