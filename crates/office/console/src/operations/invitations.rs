//! Codes with which a member joins, or moves to a new phone, in the app.

use cowbridge_office_service::accounts::Block;
use cowbridge_office_service::invitations::{CreateInvitation, Invitation, InviteNewMembers, RevokeInvitation};
use cowbridge_tables::TableWriter;
use cowbridge_treasury::Role;
use maud::{Markup, PreEscaped, html};
use qrcode::QrCode;
use qrcode::render::svg;

use super::accounts::render_largest_loss;
use super::members::{create_member_outcome, render_member_form};
use super::{Operation, Outcome};
use crate::format::format_date;
use crate::view::View;
use crate::widgets::render_facts;

/// `access` is what the holder of the code gets.
pub(super) fn render_invitation(invitation: &Invitation, access: &str) -> anyhow::Result<Markup> {
    Ok(html! {
        .qr-code role="img" aria-label="QR code of the link" {
            (PreEscaped(QrCode::new(&invitation.url)?.render::<svg::Color>().build()))
        }
        (render_facts! {
            "Code" => html! { b #code { (invitation.code) } },
            "Link" => invitation.url,
            "Valid until" => format_date(invitation.expiry_time),
        })
        p {
            "Let the member scan it, or print this page. Whoever has the code gets " (access) ". It works once, and \
             is not stored."
        }
    })
}

fn create_invitation(view: &View, replaces_phone: bool) -> anyhow::Result<Outcome> {
    let invitation = view.submit(CreateInvitation { member: view.fields.require_text("member")?, replaces_phone })?;
    create_member_outcome(view, render_invitation(&invitation, "the account")?)
}

pub const INVITE: Operation = Operation {
    path: "/invitations/create",
    parent_path: "/invitations",
    title: "Invite to the app",
    role: Role::Desk,
    has_preview: false,
    render_form: |view| render_member_form(view, html! { p { "An earlier invitation of this member stops working." } }),
    run: |view| create_invitation(view, false),
};

pub const REPLACE_LOST_PHONE: Operation = Operation {
    path: "/invitations/replace-phone",
    parent_path: "/invitations",
    title: "Replace a lost phone",
    role: Role::Desk,
    has_preview: true,
    render_form: |view| {
        let text = "This makes an invitation for the new phone. The old one works until it is used, so block the \
            account first if the phone was stolen.";
        render_member_form(view, html! { p { (text) } })
    },
    run: |view| match view.is_preview {
        true => {
            let change = view.query(Block { member: view.fields.require_text("member")? })?;
            let text = "This only makes an invitation. The old phone can spend the member's credit until the new phone \
                has used it. To stop that now, block the account first: a later block cancels the invitation.";
            create_member_outcome(view, html! { (render_largest_loss(view, &change)) p { (text) } })
        }
        false => create_invitation(view, true),
    },
};

pub const INVITE_NEW_MEMBERS: Operation = Operation {
    path: "/invitations/create-all",
    parent_path: "/invitations",
    title: "Invite all new members",
    role: Role::Desk,
    has_preview: false,
    render_form: |_| {
        Ok(html! {
            p {
                "This invites every member who has neither a phone nor an invitation, and makes a CSV file for a \
                 mail merge."
            }
        })
    },
    run: |view| {
        let invitations = view.submit(InviteNewMembers)?;
        let mut writer = TableWriter::new(Vec::new(), &["member_id", "name", "code", "url", "expiry_date"])?;
        for Invitation { member_id, name, code, url, expiry_time } in &invitations {
            writer.write_row(&[member_id, name, code, url, &format_date(*expiry_time)])?;
        }
        let body = html! {
            (render_facts! { "Invitations" => invitations.len() }) p {
                "The codes are not stored, so download the file now."
            }
        };
        Ok(Outcome::new("/invitations", body).with_download("invitations.csv".into(), writer.finish()?))
    },
};

pub const REVOKE_INVITATION: Operation = Operation {
    path: "/invitations/revoke",
    parent_path: "/invitations",
    title: "Revoke the invitation",
    role: Role::Desk,
    has_preview: false,
    render_form: |view| render_member_form(view, Markup::default()),
    run: |view| {
        view.submit(RevokeInvitation { member: view.fields.require_text("member")? })?;
        create_member_outcome(view, html! { p { "The code no longer works." } })
    },
};
