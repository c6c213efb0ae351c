//! The table, as figures and as text.

use std::fmt;

const PREAMBLE: &str = "\
# What each operation costs in the simulator, on five storage nodes. `scripts/renew-costs` writes this file.
# docs/testing.md explains the columns. A figure with ~ may be off by a twentieth, and the others are exact.";

#[derive(Clone, Copy, PartialEq)]
pub enum Column {
    RoundTrips,
    Requests,
    Messages,
    Bytes,
    Commits,
    Syncs,
    Recalls,
}

impl Column {
    pub const ALL: [Self; 7] = {
        use Column::*;
        [RoundTrips, Requests, Messages, Bytes, Commits, Syncs, Recalls]
    };
    const TITLES: [&str; Self::ALL.len()] =
        ["trips", "requests", "messages", "bytes", "commits", "syncs", "recalls"];
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Figure {
    pub value: u64,
    /// It moves a little by chance, as the length of a random number on the wire does.
    pub is_rough: bool,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Row {
    pub operation: String,
    pub mounts: usize,
    pub figures: [Figure; Column::ALL.len()],
}

#[derive(Debug, PartialEq)]
pub struct Table(pub Vec<Row>);

impl Figure {
    fn parse(word: &str) -> Option<Self> {
        let value = word.trim_start_matches('~').parse().ok()?;
        Some(Self { value, is_rough: word.starts_with('~') })
    }

    fn is_close_to(self, recorded: Self) -> bool {
        self.is_rough
            && recorded.is_rough
            && self.value.abs_diff(recorded.value) <= recorded.value / 20
    }
}

impl Row {
    fn parse(line: &str) -> Option<Self> {
        let words = Vec::from_iter(line.split_whitespace());
        let (words, figures) = words.split_last_chunk::<{ Column::ALL.len() }>()?;
        let (mounts, operation) = words.split_last()?;
        let figures: Vec<_> = figures.iter().map(|it| Figure::parse(it)).collect::<Option<_>>()?;
        let (mounts, figures) = (mounts.parse().ok()?, figures.try_into().ok()?);
        Some(Self { operation: operation.join(" "), mounts, figures })
    }
}

impl Table {
    /// Leaves out what is not a row, such as the marks of a conflict in a merge.
    pub fn parse(text: &str) -> Self {
        Self(text.lines().filter_map(Row::parse).collect())
    }

    /// Of each figure by itself. The tables have the same rows.
    pub fn median(tables: &[Self]) -> Self {
        let median = |row: usize, column: usize| {
            let mut figures = Vec::from_iter(tables.iter().map(|it| it.0[row].figures[column]));
            *figures.select_nth_unstable(tables.len() / 2).1
        };
        let rows = tables[0].0.iter().enumerate().map(|(at, row)| Row {
            figures: std::array::from_fn(|column| median(at, column)),
            ..row.clone()
        });
        Self(rows.collect())
    }

    /// So small steps add up until they show, and renewing the table rewrites only what has changed.
    pub fn keep_close_figures_of(&mut self, recorded: &Self) {
        for row in &mut self.0 {
            let Some(old) = recorded.counterpart(row) else { continue };
            let pairs = row.figures.iter_mut().zip(old.figures);
            pairs.filter(|(new, old)| new.is_close_to(*old)).for_each(|(new, old)| *new = old);
        }
    }

    /// The rows that differ, as `diff` shows them. It is empty if there are none.
    pub fn differences(&self, new: &Self) -> String {
        let mut lines = Vec::new();
        for old in self.0.iter().filter(|old| !new.0.contains(old)) {
            lines.push(format!("- {old}\n"));
            let changed = new.counterpart(old).filter(|row| !self.0.contains(row));
            lines.extend(changed.map(|row| format!("+ {row}\n")));
        }
        let added = new.0.iter().filter(|row| self.counterpart(row).is_none());
        lines.extend(added.map(|row| format!("+ {row}\n")));
        if lines.is_empty() {
            String::new()
        } else {
            format!("  {}\n{}", heading(), lines.concat())
        }
    }

    fn counterpart(&self, row: &Row) -> Option<&Row> {
        self.0.iter().find(|it| (&it.operation, it.mounts) == (&row.operation, row.mounts))
    }
}

fn line(operation: &str, mounts: &str, cells: [impl fmt::Display; Column::ALL.len()]) -> String {
    format!("{operation:<48}{mounts:>6}{}", cells.map(|cell| format!(" {cell:>9}")).concat())
}

fn heading() -> String {
    line("operation", "mounts", Column::TITLES)
}

impl fmt::Display for Figure {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.pad(&format!("{}{}", if self.is_rough { "~" } else { "" }, self.value))
    }
}

impl fmt::Display for Row {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(&line(&self.operation, &self.mounts.to_string(), self.figures))
    }
}

impl fmt::Display for Table {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        writeln!(f, "{PREAMBLE}")?;
        for rows in self.0.chunk_by(|one, next| one.mounts == next.mounts) {
            writeln!(f, "\n{}", heading())?;
            rows.iter().try_for_each(|row| writeln!(f, "{row}"))?;
        }
        Ok(())
    }
}

#[test]
fn a_change_either_way_shows_unless_it_is_a_small_one_of_a_rough_figure() {
    let recorded = Table::parse("make a file 8  2 1 6 ~400 1 3 0\nstat 8  0 0 0 ~0 0 0 0");
    assert_eq!(Table::parse(&recorded.to_string()), recorded);
    let changed_rows = |create: &str| {
        let mut measured = Table::parse(&format!("{create}\nstat 8  0 0 0 ~0 0 0 0"));
        measured.keep_close_figures_of(&recorded);
        recorded.differences(&measured).lines().skip(1).map(|it| &it[..1]).collect::<String>()
    };
    assert_eq!(changed_rows("make a file 8  2 1 6 ~420 1 3 0"), "");
    assert_eq!(changed_rows("make a file 8  2 1 6 ~379 1 3 0"), "-+");
    assert_eq!(changed_rows("make a file 8  2 1 7 ~400 1 3 0"), "-+");
    assert_eq!(changed_rows("make a file 8  2 1 6 ~400 1 2 0"), "-+");
    assert_eq!(changed_rows(""), "-");
}
