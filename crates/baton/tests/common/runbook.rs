//! The recipes of docs/runbook.md, as they are written.

/// Each block of commands between this heading and the next.
pub fn recipes(heading: &str) -> Vec<String> {
    let runbook = include_str!("../../../../docs/runbook.md");
    let (_, section) = runbook.split_once(&format!("# {heading}\n")).expect(heading);
    let blocks = section.split("\n\n").take_while(|block| !block.starts_with('#'));
    blocks.filter(|block| block.starts_with("    ")).map(Into::into).collect()
}

/// The first of those, with these values in place of its first line.
pub fn recipe(heading: &str, values: &str) -> String {
    format!("{values}\n{}", recipes(heading)[0].split_once('\n').unwrap().1)
}
