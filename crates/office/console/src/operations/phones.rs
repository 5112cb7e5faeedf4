//! A member's further phones.

use cowbridge_office::PhoneTerms;
use cowbridge_office_service::phones::{
    ChangePhone, FindSharedAccount, InvitePhone, MonthlyLimit, RemovePhone, RevokePhoneInvitation,
};
use cowbridge_office_service::reports::{GetCurrency, GetMember};
use cowbridge_treasury::{DEFAULT_WAITING_DAYS, Role, format_decimal};
use maud::{Markup, html};

use super::Operation;
use super::accounts::render_revocation;
use super::invitations::render_invitation;
use super::members::{create_member_outcome, render_member_form};
use crate::forms::{Input, render_hidden_input};
use crate::view::View;
use crate::widgets::render_facts;

const LIMIT_FIELD: &str = "monthly_limit";

fn render_terms_form(view: &View, terms: Option<PhoneTerms>) -> anyhow::Result<Markup> {
    let (currency, (name, limit_minor)) =
        (view.query(GetCurrency)?, terms.map(|it| (it.name, it.monthly_limit_minor)).unzip());
    let label = format!("Monthly limit in {}", currency.code);
    let limit = Input::new(view, LIMIT_FIELD, &label).with_decimal_keyboard().make_optional();
    let limit = limit.with_default(limit_minor.flatten().map(|minor| format_decimal(minor, currency.decimal_places)));
    let hint = "The most credit that this phone gets from the member's payments in a calendar month. 0 gives it none.";
    render_member_form(
        view,
        html! { (Input::new(view, "name", "Name of the phone").with_default(name)) (limit.with_hint(hint)) },
    )
}

fn parse_terms(view: &View) -> anyhow::Result<PhoneTerms> {
    let decimal_places = view.query(GetCurrency)?.decimal_places;
    let limit_minor =
        view.fields.find_text(LIMIT_FIELD).map(|_| view.fields.parse_fixed_point(LIMIT_FIELD, decimal_places));
    Ok(PhoneTerms { name: view.fields.require_text("name")?, monthly_limit_minor: limit_minor.transpose()? })
}

pub const INVITE_PHONE: Operation = Operation {
    path: "/phones/invite",
    parent_path: "/members",
    title: "Invite a further phone",
    role: Role::Desk,
    has_preview: false,
    render_form: |view| render_terms_form(view, None),
    run: |view| {
        let invitation =
            view.submit(InvitePhone { member: view.fields.require_text("member")?, terms: parse_terms(view)? })?;
        create_member_outcome(view, render_invitation(&invitation, "a share of the member's payments")?)
    },
};

pub const REVOKE_PHONE_INVITATION: Operation = Operation {
    path: "/phones/revoke-invitation",
    parent_path: "/members",
    title: "Revoke the phone's invitation",
    role: Role::Desk,
    has_preview: false,
    render_form: |view| {
        let facts = render_facts! { "Phone" => view.fields.require_text("name")? };
        render_member_form(view, html! { (facts) (render_hidden_input(view, "name")?) })
    },
    run: |view| {
        view.submit(RevokePhoneInvitation {
            member: view.fields.require_text("member")?,
            name: view.fields.require_text("name")?,
        })?;
        create_member_outcome(view, html! { p { "The code no longer works." } })
    },
};

pub const CHANGE_PHONE: Operation = Operation {
    path: "/phones/change",
    parent_path: "/members",
    title: "Change the phone's name or limit",
    role: Role::Desk,
    has_preview: false,
    render_form: |view| {
        let member = view.fields.require_text("member")?;
        let driver = view.query(GetMember { member: member.clone() })?.driver;
        let phones = view.query(FindSharedAccount { member })?.into_iter().flat_map(|account| account.phones);
        let phone = phones.filter(|phone| Some(phone.driver) == driver);
        render_terms_form(
            view,
            phone.map(|it| PhoneTerms { name: it.name, monthly_limit_minor: it.monthly_limit_minor }).next(),
        )
    },
    run: |view| {
        let (phone, PhoneTerms { name, monthly_limit_minor }) =
            (view.fields.require_text("member")?, parse_terms(view)?);
        view.submit(ChangePhone {
            phone,
            name: Some(name),
            limit: Some(MonthlyLimit { amount_minor: monthly_limit_minor }),
        })?;
        create_member_outcome(view, html! { p { "The phone keeps the credit that it has." } })
    },
};

pub const REMOVE_PHONE: Operation = Operation {
    path: "/phones/remove",
    parent_path: "/members",
    title: "Remove the phone",
    role: Role::Desk,
    has_preview: true,
    render_form: |view| render_member_form(view, html! { p { "The member's other phones go on working." } }),
    run: |view| {
        let change = view.submit(RemovePhone { phone: view.fields.require_text("member")? })?;
        let body = html! {
            (render_revocation(view, &change))
            p {
                "Its credit returns to the member's shared balance after " (DEFAULT_WAITING_DAYS) " days, once the chargers "
                "have confirmed that it is unspent. Until then, replacing the phone gives the credit to a new one."
            }
        };
        create_member_outcome(view, body)
    },
};
