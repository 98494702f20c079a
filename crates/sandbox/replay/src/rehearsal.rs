//! What a worker's back ends have said while its owner watched, with throwaway secrets. In a replay they say the same again.
//!
//! A live worker remembers answers from earlier clients, so its recording seldom has all those that a fresh one asks for.
//! And those that it has may be secret.

use serde::{Deserialize, Deserializer, Serialize, Serializer};

/// A question is known by this many of its first bytes.
const QUESTION_BYTES_MAX: usize = 48;
/// It must begin with this many of a rehearsed one's, or with all.
const ALIKE_BYTES_MIN: usize = 4;

#[derive(Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Rehearsal {
    pub back_ends: Vec<BackEnd>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BackEnd {
    /// A port, or the last part of a socket's path.
    pub address: String,
    /// The answer to an empty question is a greeting.
    pub answers: Vec<Answer>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Answer {
    pub question: Text,
    pub answer: Text,
}

/// Bytes that are written as the characters of Latin-1, so that an owner can read what every host will.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct Text(pub Vec<u8>);

impl Serialize for Text {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        String::from_iter(self.0.iter().copied().map(char::from)).serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for Text {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let bytes: Result<_, _> =
            String::deserialize(deserializer)?.chars().map(u8::try_from).collect();
        bytes
            .map(Self)
            .map_err(|_| serde::de::Error::custom("each character must be a byte, up to \\u00FF"))
    }
}

impl BackEnd {
    /// Starts the answer to a question, and returns its position unless that question has one.
    pub fn add(&mut self, question: &[u8]) -> Option<usize> {
        let question = Text(question.iter().copied().take(QUESTION_BYTES_MAX).collect());
        let is_new = self.answers.iter().all(|it| it.question != question);
        self.answers.extend(is_new.then(|| Answer { question, answer: Text::default() }));
        is_new.then(|| self.answers.len() - 1)
    }

    /// The answer to the first of the rehearsed questions that begin most like this one.
    pub fn answer(&self, question: &[u8]) -> Option<&[u8]> {
        let alike =
            |it: &Answer| it.question.0.iter().zip(question).take_while(|(a, b)| a == b).count();
        let fits = |it: &&Answer| {
            it.question.0.is_empty() == question.is_empty()
                && alike(it) >= it.question.0.len().min(ALIKE_BYTES_MIN)
        };
        self.answers.iter().rev().filter(fits).max_by_key(|it| alike(it)).map(|it| &it.answer.0[..])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_question_gets_the_answer_of_the_likest_and_a_notice_gets_none() {
        let mut back_end = BackEnd::default();
        for (question, answer) in
            [("", "hello"), ("rewrite ada", "1"), ("resolve ada", "2"), ("resolve bob", "3")]
        {
            let at = back_end.add(question.as_bytes()).unwrap();
            back_end.answers[at].answer.0 = answer.into();
        }
        assert_eq!(back_end.add(b"rewrite ada"), None);
        let answer =
            |it: &str| back_end.answer(it.as_bytes()).map(|it| str::from_utf8(it).unwrap());
        let answers = ["", "rewrite eve", "resolve eve", "resolve bo", "reset"].map(answer);
        assert_eq!(answers, [Some("hello"), Some("1"), Some("2"), Some("3"), None]);
    }
}
