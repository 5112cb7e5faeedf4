//! The languages of statements and voucher sheets, and the cooperative's own message files.

use std::path::PathBuf;

use anyhow::{Context as _, anyhow};
use cowbridge_messages::Catalog;
use cowbridge_treasury::{Languages, Members, Treasury};
use serde::{Deserialize, Serialize};

use crate::{Command, Context, OfficeDirectory, Query};

const LANGUAGE_DIRECTORY: &str = "languages";

impl OfficeDirectory {
    pub fn get_language_directory(&self) -> PathBuf {
        self.path.join(LANGUAGE_DIRECTORY)
    }

    pub fn read_catalog(&self) -> anyhow::Result<Catalog> {
        Catalog::read(&self.get_language_directory())
    }

    /// Returns the message files with relative paths. One that cannot be read stops no backup.
    pub(crate) fn read_language_files(&self) -> Vec<(PathBuf, Vec<u8>)> {
        let paths =
            std::fs::read_dir(self.get_language_directory()).into_iter().flatten().flatten().map(|it| it.path());
        let read_file = |path: PathBuf| Some((path.strip_prefix(&self.path).ok()?.into(), std::fs::read(&path).ok()?));
        paths
            .filter(|path| path.extension().is_some_and(|it| it.eq_ignore_ascii_case("ftl")))
            .filter_map(read_file)
            .collect()
    }
}

/// Returns `None` for the text `default`.
pub(crate) fn parse_setting(catalog: &Catalog, text: &str) -> anyhow::Result<Option<String>> {
    (!text.trim().eq_ignore_ascii_case("default")).then(|| catalog.parse_language(text)).transpose()
}

/// Without `member`, sets the cooperative's default. Returns the tag that then applies.
#[derive(Deserialize, Serialize)]
pub struct SetLanguage {
    pub member: Option<String>,
    pub language: String,
}

impl Command for SetLanguage {
    type Output = String;
    const SUPPORTS_DRY_RUN: bool = true;

    fn run(self, context: &mut Context) -> anyhow::Result<String> {
        if self.member.is_none() {
            context.require_treasurer("setting the default language")?;
        }
        let tag = parse_setting(&context.directory.read_catalog()?, &self.language)
            .map_err(|error| anyhow!("language={:?} {error}", self.language))?;
        let treasury = &context.books.treasury;
        let get_member_id = |key: String| {
            Members::new(treasury).get_payer(&key)?.member_id.with_context(|| format!("member={key} has no member ID"))
        };
        let member_id = self.member.map(get_member_id).transpose()?;
        Languages::new(treasury).set_language(member_id.as_deref(), tag.as_deref())?;
        Ok(Languages::new(treasury).get_language(member_id.as_deref())?)
    }
}

/// Returns the tag that applies to each member ID. `None` stands for the cooperative.
#[derive(Deserialize, Serialize)]
pub struct ListLanguages(pub Vec<Option<String>>);

impl Query for ListLanguages {
    type Output = Vec<String>;

    fn run(self, treasury: &Treasury, _time: i64) -> anyhow::Result<Vec<String>> {
        self.0.iter().map(|member_id| Ok(Languages::new(treasury).get_language(member_id.as_deref())?)).collect()
    }
}
