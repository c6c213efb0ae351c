//! The recipes of docs/runbook.md, as they are written.

/// Each block of commands between this heading and the next, with these values in place of its first line.
pub fn recipes(heading: &str, values: &str) -> Vec<String> {
    let runbook = include_str!("../../../../docs/runbook.md");
    let (_, section) = runbook.split_once(&format!("# {heading}\n")).expect(heading);
    let blocks = section.split("\n\n").take_while(|block| !block.starts_with('#'));
    let steps = blocks.filter_map(|block| block.strip_prefix("    ")?.split_once('\n'));
    steps.map(|(_, steps)| format!("{values}\n{steps}")).collect()
}

pub fn recipe(heading: &str, values: &str) -> String {
    recipes(heading, values).remove(0)
}
