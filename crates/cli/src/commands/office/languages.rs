//! `cowbridge office languages`.

use anyhow::Context;
use cowbridge_messages::{Catalog, check_messages, get_template, read_message_files};
use cowbridge_office_service::languages::{ListLanguages, SetLanguage};
use serde_json::json;

use super::Client;
use super::output::{Output, Table};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Check the files in the office's directory `languages`, and list all languages
    List,
    /// Set the language of a member's statements, or the cooperative's default
    Set {
        /// A tag such as de, fr-CH or it. With `default`, a member follows the cooperative again
        language: String,
        /// A member ID. Without it, this sets the default
        #[arg(long)]
        member: Option<String>,
    },
    /// Print the built-in messages, to translate or correct them
    Template {
        #[arg(default_value = "en")]
        language: String,
    },
}

fn list_languages(client: &Client) -> anyhow::Result<Output> {
    let directory = client.office.directory.get_language_directory();
    let files = read_message_files(&directory)?;
    let (catalog, default) = (Catalog::new(&directory, &files)?, client.call(ListLanguages(vec![None]))?.remove(0));
    let (mut rows, mut languages) = (Vec::new(), Vec::new());
    for tag in catalog.list_languages() {
        let name = catalog.build_translator(tag).get_text("language-name");
        let count = check_messages(files.get(tag).map_or("", String::as_str))?.len();
        languages.push(json!({ "language": tag, "name": name, "own_message_count": count }));
        rows.push(vec![tag.into(), name, count.to_string()]);
    }
    let table = Table { columns: &["language", "name", "own_messages"], rows }.format_text();
    Ok(Output::new(&json!({ "default": default, "languages": languages }), format!("{table}\nDefault: {default}")))
}

pub fn run_command(client: &Client, command: Command) -> anyhow::Result<Output> {
    match command {
        Command::List => list_languages(client),
        Command::Set { language, member } => {
            let subject =
                member.as_ref().map_or("The default language".into(), |it| format!("The language of member {it}"));
            let tag = client.call(SetLanguage { member, language })?;
            Ok(Output::new(&json!({ "language": tag }), format!("{subject} is {tag}")))
        }
        Command::Template { language } => {
            let text = get_template(&language).with_context(|| format!("language={language:?} is not built in"))?;
            Ok(Output::new(&json!({ "messages": text }), text.trim_end().to_owned()))
        }
    }
}
