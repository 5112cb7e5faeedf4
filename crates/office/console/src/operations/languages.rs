//! The languages of statements.

use cowbridge_office_service::languages::{ListLanguages, SetLanguage};
use cowbridge_treasury::Role;
use maud::{Markup, html};

use super::members::{create_member_outcome, render_member_form};
use super::{Operation, Outcome};
use crate::forms::render_select;
use crate::view::View;
use crate::widgets::render_facts;

/// `first_option` is a value and its label.
pub(super) fn render_language_select(
    view: &View,
    name: &str,
    label: &str,
    first_option: (&str, &str),
) -> anyhow::Result<Markup> {
    let catalog = view.console.service.get_directory().read_catalog()?;
    let describe_language = |tag| (tag, format!("{} ({tag})", catalog.build_translator(tag).get_text("language-name")));
    let options = Vec::from_iter(catalog.list_languages().into_iter().map(describe_language));
    let options = options.iter().map(|(tag, name)| (*tag, name.as_str()));
    Ok(render_select(view, name, label, [first_option].into_iter().chain(options)))
}

fn render_language_form(view: &View, member: Option<String>, default_label: &str) -> anyhow::Result<Markup> {
    let current = view.query(ListLanguages(vec![member]))?.remove(0);
    Ok(html! {
        (render_facts! { "Current language" => current })
        (render_language_select(view, "language", "New language", ("default", default_label))?)
    })
}

fn save_language(view: &View, member: Option<String>) -> anyhow::Result<Markup> {
    Ok(
        render_facts! { "Language" => view.submit(SetLanguage { member, language: view.fields.require_text("language")? })? },
    )
}

pub const SET_MEMBER_LANGUAGE: Operation = Operation {
    path: "/member/language",
    parent_path: "/members",
    title: "Change the language",
    role: Role::Desk,
    has_preview: false,
    render_form: |view| {
        render_member_form(
            view,
            render_language_form(view, view.fields.find_text("member"), "The cooperative's default")?,
        )
    },
    run: |view| create_member_outcome(view, save_language(view, Some(view.fields.require_text("member")?))?),
};

pub const SET_DEFAULT_LANGUAGE: Operation = Operation {
    path: "/members/language",
    parent_path: "/members",
    title: "Set the default language",
    role: Role::Treasurer,
    has_preview: false,
    render_form: |view| render_language_form(view, None, "None, which means English"),
    run: |view| Ok(Outcome::new("/members", save_language(view, None)?)),
};
