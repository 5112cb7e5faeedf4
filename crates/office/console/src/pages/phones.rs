//! The phones of a member with a shared balance.

use cowbridge_treasury::{PhoneRow, PhoneState, SharedAccount};
use maud::{Markup, html};

use crate::format::format_date;
use crate::operations::accounts::{BLOCK, REFUND_ACCOUNT, REPLACE_PHONE};
use crate::operations::invitations::REPLACE_LOST_PHONE;
use crate::operations::members::MAKE_GOOD;
use crate::operations::phones::{CHANGE_PHONE, REMOVE_PHONE, REVOKE_PHONE_INVITATION};
use crate::view::View;
use crate::widgets::{Severity, render_badge, render_cells, render_table};

fn render_phone_actions(view: &View, phone: &PhoneRow) -> Markup {
    let is_open = phone.state != PhoneState::Closed;
    let operations = [
        (CHANGE_PHONE, "Change", is_open),
        (BLOCK, "Block", phone.state == PhoneState::Active),
        (REPLACE_LOST_PHONE, "Replace", is_open),
        (REPLACE_PHONE, "Replace by file", is_open),
        (REMOVE_PHONE, "Remove", is_open && phone.state != PhoneState::Removed),
        (MAKE_GOOD, "Give credit", phone.state == PhoneState::Active),
        (REFUND_ACCOUNT, "Return the credit now", !is_open && phone.credit_minor > 0),
    ];
    html! {
        .actions {
            @for (operation, label, applies) in operations {
                @if applies { (operation.render_labelled_button(view, label, &[("member", &phone.format_key())])) }
            }
        }
    }
}

pub fn render_phones(view: &View, account: &SharedAccount) -> Markup {
    let format_limit = |limit_minor: Option<i64>| limit_minor.map_or("none".into(), |minor| view.format_money(minor));
    let phones = account.phones.iter().map(|phone| {
        let severity = match phone.state {
            PhoneState::Active => Severity::Success,
            PhoneState::Blocked => Severity::Error,
            PhoneState::Removed | PhoneState::Closed => Severity::Neutral,
        };
        render_cells![
            html! { (phone.name) small { (phone.format_key()) } },
            render_badge(severity, phone.state.into()),
            view.format_money(phone.credit_minor),
            view.format_money(phone.drawn_minor),
            format_limit(phone.monthly_limit_minor),
            render_phone_actions(view, phone)
        ]
    });
    let invitations = account.invitations.iter().map(|row| {
        render_cells![
            row.name,
            html! { (render_badge(Severity::Warning, "invited")) small { "until " (format_date(row.expiry_time)) } },
            "",
            "",
            format_limit(row.monthly_limit_minor),
            REVOKE_PHONE_INVITATION.render_labelled_button(
                view,
                "Revoke",
                &[("member", &row.member_id), ("name", &row.name)]
            )
        ]
    });
    html! {
        (render_table(["Phone", "State", ">Credit", ">Given this month", ">Monthly limit", ">"], phones.chain(invitations), ""))
        p {
            "Shared balance: " (view.format_money(account.balance_minor)) ". It goes to the phones with the least credit, "
            "as far as their limits allow."
        }
    }
}
