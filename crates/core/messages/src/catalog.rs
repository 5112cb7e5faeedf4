//! The built-in languages, and those of a directory.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{ErrorKind, Read};
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, ensure};
use fluent_bundle::FluentResource;
use unic_langid::LanguageIdentifier;
use unicode_normalization::UnicodeNormalization;

use crate::{Translator, check_messages};

/// Ten times the size of a complete translation.
const MAX_FILE_BYTES: u64 = 500_000;

/// By language tag, the text of a Fluent file.
pub type MessageFiles = BTreeMap<String, String>;

macro_rules! include_messages {
    ($tag:literal: $($part:literal),*) => {
        ($tag, concat!($(include_str!(concat!("../../../../locales/", $part, "/", $tag, ".ftl")), "\n"),*))
    };
}

const BUILT_IN_FILES: [(&str, &str); 7] = [
    include_messages!("de": "print", "app"),
    include_messages!("de-CH": "print"),
    include_messages!("en": "print", "app"),
    include_messages!("fr": "print", "app"),
    include_messages!("fr-CH": "print"),
    include_messages!("it": "print", "app"),
    include_messages!("it-CH": "print"),
];

/// Returns the built-in messages of exactly `tag`.
pub fn get_template(tag: &str) -> Option<&'static str> {
    BUILT_IN_FILES.iter().find(|file| file.0 == tag).map(|file| file.1)
}

fn read_message_file(path: &Path) -> anyhow::Result<(String, String)> {
    let stem = path.file_stem().unwrap_or_default().to_string_lossy();
    let tag = stem.parse::<LanguageIdentifier>().ok().filter(|tag| (2..=3).contains(&tag.language.as_str().len()));
    let tag = tag.context("the file's name must be a language tag, such as rm.ftl or de-CH.ftl")?;
    let mut bytes = Vec::new();
    File::open(path)?.take(MAX_FILE_BYTES + 1).read_to_end(&mut bytes)?;
    ensure!(bytes.len() as u64 <= MAX_FILE_BYTES, "the file exceeds {MAX_FILE_BYTES} bytes");
    let text = str::from_utf8(&bytes).map_err(|error| {
        let line_number = bytes[..error.valid_up_to()].split(|&byte| byte == b'\n').count();
        anyhow::anyhow!("line {line_number} is not UTF-8; save the file with that encoding")
    })?;
    Ok((tag.to_string(), text.trim_start_matches('\u{feff}').replace("\r\n", "\n")))
}

/// Reads the `.ftl` files of `directory`, which may be missing. [`Catalog::new`] checks their messages.
pub fn read_message_files(directory: &Path) -> anyhow::Result<MessageFiles> {
    let mut files = MessageFiles::new();
    let entries = match fs::read_dir(directory) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(files),
        result => result.with_context(|| format!("cannot read {}", directory.display()))?,
    };
    for entry in entries {
        let entry = entry?;
        let (path, is_hidden) = (entry.path(), entry.file_name().as_encoded_bytes().starts_with(b"."));
        if !is_hidden && path.extension().is_some_and(|extension| extension.eq_ignore_ascii_case("ftl")) {
            let (tag, text) = read_message_file(&path).with_context(|| path.display().to_string())?;
            ensure!(!files.contains_key(&tag), "{}: language={tag} has two files", path.display());
            files.insert(tag, text);
        }
    }
    Ok(files)
}

pub struct Catalog {
    /// The built-in files come first, so that a cooperative's file overrides that of the same tag.
    resources: Vec<(String, Arc<FluentResource>)>,
}

impl Catalog {
    /// `directory` labels errors.
    pub fn new(directory: &Path, files: &MessageFiles) -> anyhow::Result<Self> {
        for (tag, text) in files {
            check_messages(text).with_context(|| directory.join(format!("{tag}.ftl")).display().to_string())?;
        }
        let files = BUILT_IN_FILES.into_iter().chain(files.iter().map(|(tag, text)| (tag.as_str(), text.as_str())));
        let parse_text = |text: &str| FluentResource::try_new(text.into()).expect("the messages have been checked");
        Ok(Self { resources: files.map(|(tag, text)| (tag.into(), parse_text(text).into())).collect() })
    }

    pub fn read(directory: &Path) -> anyhow::Result<Self> {
        Self::new(directory, &read_message_files(directory)?)
    }

    pub fn list_languages(&self) -> BTreeSet<&str> {
        self.resources.iter().map(|(tag, _)| tag.as_str()).collect()
    }

    /// Returns the canonical tag. `text` is a tag, with any region, or a language's `language-name`.
    pub fn parse_language(&self, text: &str) -> anyhow::Result<String> {
        let (languages, text) = (self.list_languages(), text.trim());
        let is_known = |tag: &LanguageIdentifier| {
            languages.contains(tag.language.as_str()) || languages.contains(tag.to_string().as_str())
        };
        let has_name = |tag: &&str| {
            let name = self.build_translator(tag).format_message("language-name", &[]);
            name.to_lowercase().nfc().eq(text.to_lowercase().nfc())
        };
        let tag = text.parse().ok().filter(is_known).map(|tag| tag.to_string());
        // English precedes the files that fall back to its name.
        tag.or_else(|| self.resources.iter().map(|file| file.0.as_str()).find(has_name).map(String::from)).with_context(
            || format!("is not one of the languages {}", Vec::from_iter(languages.iter().copied()).join(", ")),
        )
    }

    /// A message that `tag` lacks is taken from its language without the region, and then from English.
    pub fn build_translator(&self, tag: &str) -> Translator {
        let locale: LanguageIdentifier = tag.parse().unwrap_or_default();
        let language = locale.language;
        let fallbacks = ["en", language.as_str(), tag];
        let resources = fallbacks.iter().flat_map(|tag| self.resources.iter().filter(move |file| file.0 == *tag));
        Translator::new(locale, resources.map(|file| file.1.clone()))
    }

    /// Fails for a language that the catalogue lacks.
    pub fn build_translators(&self, languages: &[String]) -> anyhow::Result<Vec<Translator>> {
        let mut tags = Vec::new();
        for text in languages {
            let tag = self.parse_language(text).map_err(|error| anyhow::anyhow!("language={text:?} {error}"))?;
            if !tags.contains(&tag) {
                tags.push(tag);
            }
        }
        Ok(tags.iter().map(|tag| self.build_translator(tag)).collect())
    }
}
