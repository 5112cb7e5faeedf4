//! Collects the text of one OCPP-J message in bounded memory.
//!
//! A stop may repeat every sample of its transaction. The register is cumulative, so the middle of such an array adds
//! nothing to the bill, and is dropped while it arrives.

/// Further bytes are dropped. The text is then invalid JSON, which gets a CALLERROR.
const MAX_TEXT_BYTES: usize = 512 << 10;
/// A longer array in the payload is reduced to its ends.
const MAX_ARRAY_BYTES: usize = 256 << 10;
/// The minimum length of each end.
const RETAINED_BYTES: usize = 64 << 10;
/// The frame, its payload, and a field of that.
const FIELD_DEPTH: usize = 3;

#[derive(Default)]
pub(crate) struct MessageBuffer {
    text: Vec<u8>,
    depth: usize,
    token: Token,
    /// The index of the `[` of the field that is being received, if that is an array.
    array_index: Option<usize>,
    /// The indexes of the commas between its elements, except in its first [`RETAINED_BYTES`].
    comma_indexes: Vec<usize>,
}

#[derive(Clone, Copy, Default)]
enum Token {
    #[default]
    Other,
    String,
    Escape,
}

impl MessageBuffer {
    pub fn push_byte(&mut self, byte: u8) {
        let index = self.text.len();
        if index == MAX_TEXT_BYTES {
            return;
        }
        self.text.push(byte);
        match (self.token, byte) {
            (Token::String, b'\\') => self.token = Token::Escape,
            (Token::String, b'"') => self.token = Token::Other,
            (Token::Escape, _) | (Token::Other, b'"') => self.token = Token::String,
            (Token::Other, b'[' | b'{') => {
                self.depth += 1;
                if self.depth == FIELD_DEPTH {
                    (self.array_index, self.comma_indexes) = ((byte == b'[').then_some(index), Vec::new());
                }
            }
            (Token::Other, b']' | b'}') => self.depth = self.depth.saturating_sub(1),
            (Token::Other, b',') if self.depth == FIELD_DEPTH => self.trim_array(index),
            _ => {}
        }
    }

    /// Invalid UTF-8 in one field must not lose the others.
    pub fn into_text(self) -> String {
        String::from_utf8_lossy(&self.text).into_owned()
    }

    fn trim_array(&mut self, comma_index: usize) {
        let Some(array_index) = self.array_index.filter(|index| comma_index - index >= RETAINED_BYTES) else { return };
        self.comma_indexes.push(comma_index);
        if comma_index - array_index > MAX_ARRAY_BYTES {
            let dropped_count = self.comma_indexes[1..].partition_point(|index| comma_index - index >= RETAINED_BYTES);
            let dropped_bytes = self.text.drain(self.comma_indexes[0]..self.comma_indexes[dropped_count]).len();
            self.comma_indexes.drain(..dropped_count);
            self.comma_indexes.iter_mut().for_each(|index| *index -= dropped_bytes);
        }
    }
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;

    fn collect_text(text: &str) -> String {
        let mut buffer = MessageBuffer::default();
        text.bytes().for_each(|byte| buffer.push_byte(byte));
        buffer.into_text()
    }

    #[test]
    fn long_array_keeps_its_ends_and_the_other_fields() {
        for (element_count, padding_count) in [(0, 0), (3_000, 1), (20_000, 1), (300, 1_000)] {
            let padding = r#"],"é\{"#.repeat(padding_count);
            let elements = Vec::from_iter((0..element_count).map(|index| json!({"i": index, "s": [padding, "\\"]})));
            let frame = json!([2, "[", "Stop", {"a": {"b": 1, "c": 2}, "data": elements, "z": [1, 2]}]);
            let is_short = frame.to_string().len() <= MAX_ARRAY_BYTES;
            for text in [frame.to_string(), format!("{frame:#}")] {
                let mut parsed: Value = serde_json::from_str(&collect_text(&text)).unwrap();
                let retained = std::mem::replace(&mut parsed[3]["data"], json!(elements));
                let retained = retained.as_array().unwrap();
                assert_eq!(parsed, frame);
                assert!(!is_short || text.len() > MAX_ARRAY_BYTES || *retained == elements);
                let head_count = retained.iter().zip(&elements).take_while(|(left, right)| left == right).count();
                assert!(elements.ends_with(&retained[head_count..]) && retained.last() == elements.last());
                assert!(head_count >= element_count.min(7), "element_count={element_count}, head_count={head_count}");
            }
        }
    }

    #[test]
    fn other_long_text_is_truncated() {
        for filler in ["x", "[", "]", "\""] {
            let text = format!(r#"[2,"id","DataTransfer",{{"data":{}"#, filler.repeat(2 * MAX_TEXT_BYTES));
            assert_eq!(collect_text(&text), text[..MAX_TEXT_BYTES]);
        }
    }
}
