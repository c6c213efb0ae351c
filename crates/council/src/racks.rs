//! Which labels name the same rack.

use unicode_normalization::UnicodeNormalization;

/// One spelling for all the ways in which a label may be typed or pasted. To take two racks for one
/// only narrows the choice of places, but to take one for two can put every copy in it.
pub fn tidy_rack(label: &str) -> String {
    let is_gap = |it: char| it.is_whitespace() || matches!(it, '-' | '_' | '‐'..='―' | '−');
    let is_quote = |it: char| matches!(it, '"' | '\'' | '`' | '‘'..='‟');
    let shown = label.chars().filter(|it| is_gap(*it) || !is_invisible(*it) && !is_quote(*it));
    let label = shown.nfkc().collect::<String>().to_lowercase();
    let label = label.trim_matches(|it| is_gap(it) || matches!(it, '.' | ',' | ';'));
    label.split(is_gap).filter(|word| !word.is_empty()).collect::<Vec<_>>().join("-")
}

/// Control characters, the soft hyphen, those of no width, and the byte order mark.
pub fn is_invisible(it: char) -> bool {
    it.is_control()
        || matches!(it, '\u{ad}' | '\u{200b}'..='\u{200f}' | '\u{202a}'..='\u{202e}')
        || matches!(it, '\u{2060}'..='\u{2069}' | '\u{feff}')
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_spelling_of_a_rack_label_is_one_rack() {
        let spaced = ["row-a\r", " row-a\t", "\u{feff}row-a", "row-a\u{200b}", "row\u{a0}a"];
        let respelt = ["Row-A", "ROW A", "row_a", "row – a", "“row-a”", "row-a,", "ｒｏｗ-ａ"];
        for label in spaced.into_iter().chain(respelt) {
            assert_eq!(tidy_rack(label), "row-a", "{label:?}");
        }
        assert_eq!(tidy_rack("Alle\u{301}e"), "allée");
        for label in ["1-11", "11-1", "10.0.0.7", "[fd00::7]", "dc1/r2", "机架一", ""] {
            assert_eq!(tidy_rack(label), label);
        }
    }
}
