//! Small files that must be whole whenever they are read, and after a power cut.

use std::{
    fs::{self, File},
    io::{self, Write},
    path::Path,
};

pub fn replace_file(path: &Path, bytes: &[u8]) -> io::Result<()> {
    let draft = path.with_extension("new");
    let mut file = File::create(&draft)?;
    file.write_all(bytes)?;
    file.sync_data()?;
    fs::rename(draft, path)?;
    File::open(path.parent().filter(|dir| *dir != "").unwrap_or(Path::new(".")))?.sync_all()
}
