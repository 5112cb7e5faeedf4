//! Console accounts.

use anyhow::ensure;
use cowbridge_office_service::staff::{
    AddStaff, ChangePassword, LogIn, PASSWORD_LENGTHS, PasswordHash, ResetPassword, SetRole,
};
use cowbridge_treasury::{Role, StaffAccount};
use maud::{Markup, html};

use super::{Operation, Outcome};
use crate::forms::{Input, render_select};
use crate::login::require_current_password;
use crate::view::View;
use crate::widgets::render_facts;

const ROLE_OPTIONS: [(&str, &str); 3] = [
    ("viewer", "Viewer: sees everything, changes nothing"),
    ("desk", "Desk: members, phones and incoming payments"),
    ("treasurer", "Treasurer: everything"),
];

fn render_password_inputs(view: &View) -> Markup {
    let hint = format!("At least {} characters.", PASSWORD_LENGTHS.start());
    html! {
        (Input::new(view, "password", "New password").with_type("password").with_hint(&hint))
        (Input::new(view, "repetition", "The same again").with_type("password"))
    }
}

fn hash_new_password(view: &View) -> anyhow::Result<PasswordHash> {
    let [password, repetition] =
        ["password", "repetition"].map(|name| view.fields.find_raw_text(name).unwrap_or_default());
    ensure!(password == repetition, "the two new passwords differ");
    PasswordHash::new(password)
}

fn create_outcome(account: &StaffAccount) -> Outcome {
    Outcome::new(
        "/staff",
        render_facts! {
            "Login" => account.login,
            "Name" => account.name,
            "Role" => account.role.map_or("disabled", Role::get_name),
        },
    )
}

pub const ADD_STAFF: Operation = Operation {
    path: "/staff/add",
    parent_path: "/staff",
    title: "Add an account",
    role: Role::Treasurer,
    has_preview: false,
    render_form: |view| {
        Ok(html! {
            (Input::new(view, "login", "Login")) (Input::new(view, "name", "Name"))
            (render_select(view, "role", "Role", ROLE_OPTIONS)) (render_password_inputs(view))
        })
    },
    run: |view| {
        let (login, name, role) =
            (view.fields.require_text("login")?, view.fields.require_text("name")?, view.fields.parse_value("role")?);
        Ok(create_outcome(&view.submit(AddStaff { login, name, role, password_hash: hash_new_password(view)? })?))
    },
};

pub const SET_ROLE: Operation = Operation {
    path: "/staff/role",
    parent_path: "/staff",
    title: "Change the role",
    role: Role::Treasurer,
    has_preview: false,
    render_form: |view| {
        let options = ROLE_OPTIONS.into_iter().chain([("", "Disabled: cannot log in")]);
        Ok(html! { (Input::new(view, "login", "Login")) (render_select(view, "role", "Role", options)) })
    },
    run: |view| {
        Ok(create_outcome(&view.submit(SetRole {
            login: view.fields.require_text("login")?,
            role: view.fields.parse_optional("role")?,
        })?))
    },
};

pub const RESET_PASSWORD: Operation = Operation {
    path: "/staff/reset-password",
    parent_path: "/staff",
    title: "Reset the password",
    role: Role::Treasurer,
    has_preview: false,
    render_form: |view| Ok(html! { (Input::new(view, "login", "Login")) (render_password_inputs(view)) }),
    run: |view| {
        Ok(create_outcome(&view.submit(ResetPassword {
            login: view.fields.require_text("login")?,
            password_hash: hash_new_password(view)?,
        })?))
    },
};

pub const CHANGE_PASSWORD: Operation = Operation {
    path: "/staff/change-password",
    parent_path: "/staff",
    title: "Change my password",
    role: Role::Viewer,
    has_preview: false,
    render_form: |view| {
        Ok(html! {
            (Input::new(view, "current_password", "Current password").with_type("password"))
            (render_password_inputs(view))
            p { "This logs you out on all devices." }
        })
    },
    run: |view| {
        let password = view.fields.find_raw_text("current_password").unwrap_or_default().into();
        require_current_password(&view.console, LogIn { login: view.account.login.clone(), password })?;
        Ok(create_outcome(&view.submit(ChangePassword { password_hash: hash_new_password(view)? })?))
    },
};
