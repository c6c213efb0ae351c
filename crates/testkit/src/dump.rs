//! Saves the last requests, recalls and waits of a local cluster's mounts, after a test has failed.

use std::{
    fs::{self, File},
    io::Write,
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
    thread,
    time::{Duration, Instant},
};

const PATIENCE: Duration = Duration::from_secs(5);
const LOOK_EVERY: Duration = Duration::from_millis(10);

/// Writes `log/N.recent.txt` for each node of the cluster in `dir`, and wakes those that are paused to do so.
///
/// It touches no mount, waits only for a bounded time, and neither fails nor panics.
pub fn save_recent_requests(baton: &Path, dir: &Path) {
    let configs = fs::read_dir(dir.join("conf")).into_iter().flatten().flatten();
    let names = configs.filter_map(|it| it.file_name().into_string().ok());
    let nodes = Vec::from_iter(names.filter(|name| name.parse::<u32>().is_ok()));
    let report = |node: &str| dir.join(format!("log/{node}.recent.txt"));
    run_together(nodes.iter().map(|node| {
        let mut resume = Command::new(baton);
        resume.args(["dev", "resume"]).arg(dir).arg(node);
        (resume, PathBuf::from("/dev/null"))
    }));
    run_together(nodes.iter().map(|node| {
        let mut explain = Command::new(baton);
        explain.args(["explain", "--recent", "--cluster"]).arg(dir.join("conf").join(node));
        (explain, report(node))
    }));
}

/// Each command has a file for its output. One that takes too long is killed, and not waited for.
fn run_together(commands: impl Iterator<Item = (Command, PathBuf)>) {
    let start = |(mut command, path): (Command, PathBuf)| {
        let output = File::create(path).ok()?;
        command.stdin(Stdio::null()).stdout(output.try_clone().ok()?);
        Some((command.stderr(output.try_clone().ok()?).spawn().ok()?, output))
    };
    let mut running: Vec<(Child, File)> = commands.filter_map(start).collect();
    let began = Instant::now();
    while !running.is_empty() && began.elapsed() < PATIENCE {
        thread::sleep(LOOK_EVERY);
        running.retain_mut(|(child, _)| matches!(child.try_wait(), Ok(None)));
    }
    for (mut child, mut output) in running {
        let _gone_already = child.kill();
        let _ = writeln!(output, "no answer within {PATIENCE:?}");
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_command_that_hangs_or_cannot_start_holds_up_neither_the_others_nor_the_test() {
        let dir = tempfile::tempdir().unwrap();
        let commands = [["sleep", "1000"], ["/no/such/program", ""], ["echo", "words"]];
        run_together(commands.into_iter().enumerate().map(|(number, [program, argument])| {
            let mut command = Command::new(program);
            command.arg(argument);
            (command, dir.path().join(number.to_string()))
        }));
        let output = |name| fs::read_to_string(dir.path().join(name)).unwrap();
        assert_eq!(["0", "1", "2"].map(output), ["no answer within 5s\n", "", "words\n"]);
    }
}
