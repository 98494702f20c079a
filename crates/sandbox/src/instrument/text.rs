//! A minimal lexer for the LLVM IR that clang prints.

/// Splits at `separator` wherever it is outside brackets and quotes, and trims the pieces.
pub fn split(text: &str, separator: u8) -> Vec<&str> {
    let (mut pieces, mut start, mut depth, mut quoted) = (Vec::new(), 0, 0, false);
    for (index, byte) in text.bytes().enumerate() {
        match byte {
            b'"' => quoted = !quoted,
            _ if quoted => {}
            b'(' | b'[' | b'{' | b'<' => depth += 1,
            b')' | b']' | b'}' | b'>' => depth -= 1,
            _ if byte == separator && depth == 0 => {
                pieces.push(text[start..index].trim());
                start = index + 1;
            }
            _ => {}
        }
    }
    pieces.push(text[start..].trim());
    pieces.retain(|piece| !piece.is_empty());
    pieces
}

/// Splits `text` into words, and drops the attributes. Attributes let the optimizer make
/// assumptions that do not hold in a program with a bug.
pub fn words(text: &str) -> Vec<&str> {
    const ATTRIBUTES: &str = "noundef nonnull noalias nocapture readonly readnone writeonly \
        signext zeroext returned immarg writable dead_on_unwind allocptr allocalign nofree inreg \
        sret byval dereferenceable dereferenceable_or_null range nofpclass";
    let mut after_align = false;
    let mut words = split(text, b' ');
    words.retain(|word| {
        let head = word.split('(').next().unwrap_or(word);
        let skip = std::mem::replace(&mut after_align, head == "align");
        !(skip || after_align || ATTRIBUTES.split_whitespace().any(|known| known == head))
    });
    words
}

/// Returns every `@global` and `%local` name that is outside quotes, with its offset.
pub fn names(text: &str) -> impl Iterator<Item = (usize, &str)> {
    let bytes = text.as_bytes();
    let closing = move |from: usize| text[from..].find('"').map_or(text.len(), |at| from + at + 1);
    let mut next = 0;
    std::iter::from_fn(move || {
        loop {
            let start = next;
            next += 1;
            match bytes.get(start)? {
                b'"' => next = closing(next),
                b'@' | b'%' => {
                    let plain = |byte: &&u8| byte.is_ascii_alphanumeric() || b"_.$-".contains(byte);
                    next = match bytes.get(next) {
                        Some(b'"') => closing(next + 1),
                        _ => next + bytes[next..].iter().take_while(plain).count(),
                    };
                    return Some((start, &text[start..next]));
                }
                _ => {}
            }
        }
    })
}

/// Replaces each name for which `replacement` returns a new one.
pub fn rename(text: &str, mut replacement: impl FnMut(&str) -> Option<String>) -> String {
    let (mut renamed, mut copied) = (String::with_capacity(text.len()), 0);
    for (start, name) in names(text) {
        if let Some(new) = replacement(name) {
            renamed += &text[copied..start];
            renamed += &new;
            copied = start + name.len();
        }
    }
    renamed + &text[copied..]
}

/// Returns a name without its sigil or quotes.
pub fn bare(name: &str) -> &str {
    name[1..].trim_matches('"').trim_start_matches("\\01")
}

/// Returns `NAME:suffix`, which cannot clash with any name in the C source.
pub fn derived(name: &str, suffix: &str) -> String {
    format!("{}\"{}:{suffix}\"", &name[..1], bare(name))
}

/// Returns the value of `key` in a metadata node such as `!DILocation(line: 3, scope: !6)`.
pub fn field<'a>(node: &'a str, key: &str) -> Option<&'a str> {
    let fields = node.split_once('(')?.1.strip_suffix(')')?;
    let value = |field: &'a str| field.strip_prefix(key)?.strip_prefix(": ");
    split(fields, b',').into_iter().find_map(value).map(|value| value.trim_matches('"'))
}

/// Returns a constant expression for the size of a type, which leaves LLVM to work out its layout.
pub fn size_of(ty: &str) -> String {
    format!("ptrtoint (ptr getelementptr ({ty}, ptr null, i32 1) to i64)")
}

/// Returns the number of bytes that a load or a store of a type touches. For an integer such as the
/// `i24` that holds some bit-fields, that is less than its size, which includes padding.
pub fn stored_size_of(ty: &str) -> String {
    match ty.strip_prefix('i').and_then(|bits| bits.parse::<u64>().ok()) {
        Some(bits) => bits.div_ceil(8).to_string(),
        None => size_of(ty),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn strings_and_brackets_hide_what_is_in_them() {
        let text = r#"{ ptr @a, [4 x i8] c"@b,(" }, ptr noundef align 4 %"c d""#;
        assert_eq!(names(text).map(|(_, name)| name).collect::<Vec<_>>(), ["@a", "%\"c d\""]);
        assert_eq!(words(split(text, b',')[1]), ["ptr", "%\"c d\""]);
    }
}
