//! Names in reports.

/// A name or path as text that takes one line, sends a terminal no command, and stands for no other:
/// lists of paths are fed to `rm`.
pub fn printable(name: &[u8]) -> String {
    let escaped = |bytes: &[u8]| String::from_iter(bytes.iter().map(|it| format!(r"\x{it:02x}")));
    let mut text = String::new();
    for piece in name.utf8_chunks() {
        for letter in piece.valid().chars() {
            match letter {
                '\\' => text += r"\\",
                _ if letter.is_control() => text += &escaped(letter.to_string().as_bytes()),
                _ => text.push(letter),
            }
        }
        text += &escaped(piece.invalid());
    }
    text
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_printable_name_has_only_what_is_no_text_escaped() {
        let plain = "director's \"cut\" e\u{301} 映画.exr";
        assert_eq!(printable(plain.as_bytes()), plain);
        assert_eq!(printable(b"a\n\x1b[8m\xc2\x9b\xff\\x0a"), r"a\x0a\x1b[8m\xc2\x9b\xff\\x0a");
    }
}
