//! A member's phone and account.

use anyhow::Context;
use cowbridge_office_service::AccountChange;
use cowbridge_office_service::accounts::{AccountClosure, Block, CloseAccount, Collect, ReplacePhone};
use cowbridge_office_service::inspection::InspectMember;
use cowbridge_office_service::money::RefundAccount;
use cowbridge_office_service::phones::FindSharedAccount;
use cowbridge_office_service::reports::{GetMember, GetStatement};
use cowbridge_phone::PortableFile;
use cowbridge_runtime::RequestFile;
use cowbridge_treasury::{DEFAULT_WAITING_DAYS, Role};
use maud::{Markup, html};

use super::members::{create_member_outcome, render_member_form};
use super::{Operation, Outcome, render_file_input};
use crate::format::format_kwh;
use crate::forms::{Input, render_checkbox};
use crate::view::View;
use crate::widgets::render_facts;

const ANSWER_FILE_NAME: &str = "phone.answer";

fn render_request_input(view: &View) -> Markup {
    render_file_input(
        view,
        "Request file",
        "The phone writes it with “top-up request”, and applies the answer that you download.",
    )
}

fn parse_request_file(view: &View) -> anyhow::Result<RequestFile> {
    let file = view.fields.require_file()?;
    RequestFile::decode_file(&file.bytes)
        .with_context(|| format!("{} is not a phone's request file", file.name.display()))
}

pub(super) fn render_largest_loss(view: &View, change: &AccountChange) -> Markup {
    let credit = format!("{}, worth {}", format_kwh(change.credit_wh), view.format_money(change.credit_minor));
    render_facts! { "Largest possible loss" => credit }
}

pub(super) fn render_revocation(view: &View, change: &AccountChange) -> Markup {
    html! {
        (render_largest_loss(view, change))
        p {
            "The old phone is revoked for good. It can still spend the member's credit, and any rescue allowance, at a "
            "charger that has not heard of this yet. That usually takes a day or two. An open invitation of "
            "this member stops working."
        }
    }
}

pub const COLLECT: Operation = Operation {
    path: "/member/collect",
    parent_path: "/members",
    title: "Answer a request file",
    role: Role::Desk,
    has_preview: true,
    render_form: |view| render_member_form(view, render_request_input(view)),
    run: |view| {
        let call = Collect { request: parse_request_file(view)?, member: view.fields.find_text("member") };
        if view.is_preview {
            let text = "A first phone is linked to this member for good. The phone receives all uncollected payments.";
            let statement = view.query(GetStatement { member: view.fields.require_text("member")?, period: None })?;
            let facts =
                render_facts! { "Uncollected payments" => view.format_money(statement.closing.uncollected_minor) };
            return create_member_outcome(view, html! { (facts) p { (text) } });
        }
        let answer = view.submit(call)?;
        let facts = render_facts! {
            "Payments" => answer.summary.payment_count,
            "Credit" => format_kwh(answer.summary.amount_wh as i64),
        };
        Ok(create_member_outcome(view, facts)?.with_download(ANSWER_FILE_NAME.into(), answer.update.encode_file()))
    },
};

pub const REPLACE_PHONE: Operation = Operation {
    path: "/member/replace-phone",
    parent_path: "/members",
    title: "Replace the phone by file",
    role: Role::Desk,
    has_preview: true,
    render_form: |view| render_member_form(view, render_request_input(view)),
    run: |view| {
        let (member, request) = (view.fields.require_text("member")?, parse_request_file(view)?);
        if view.is_preview {
            return create_member_outcome(view, render_revocation(view, &view.query(Block { member })?));
        }
        let answer = view.submit(ReplacePhone { member, request })?;
        Ok(create_member_outcome(view, render_revocation(view, &answer.summary))?
            .with_download(ANSWER_FILE_NAME.into(), answer.update.encode_file()))
    },
};

pub const BLOCK: Operation = Operation {
    path: "/member/block",
    parent_path: "/members",
    title: "Block the account",
    role: Role::Desk,
    has_preview: true,
    render_form: |view| {
        render_member_form(view, html! { p { "The credit is kept. Only a new wallet unblocks the account." } })
    },
    run: |view| {
        create_member_outcome(
            view,
            render_revocation(view, &view.submit(Block { member: view.fields.require_text("member")? })?),
        )
    },
};

pub const CLOSE_ACCOUNT: Operation = Operation {
    path: "/member/close",
    parent_path: "/members",
    title: "Close the account",
    role: Role::Treasurer,
    has_preview: true,
    render_form: |view| {
        let input =
            Input::new(view, "waiting_days", "Days since the block, at least").with_default(Some(DEFAULT_WAITING_DAYS));
        let hint =
            "The member's last sessions need this long to become final. A member without a phone needs no block.";
        render_member_form(view, html! { (input.with_hint(hint)) })
    },
    run: close_account,
};

fn close_account(view: &View) -> anyhow::Result<Outcome> {
    let (member, waiting_days) = (view.fields.require_text("member")?, view.fields.parse_value("waiting_days")?);
    let activity = view.query(InspectMember { member: member.clone() })?;
    let final_wh = view.query(GetStatement { member: member.clone(), period: None })?.closing.credit_wh;
    let pending_wh = final_wh - activity.statement.closing.credit_wh;
    let AccountClosure { change, refund_minor } = view.submit(CloseAccount { member, waiting_days })?;
    let body = html! {
        @if let Some(change) = change {
            (render_facts! { "Credit left" => format_kwh(change.credit_wh), "To be refunded" => view.format_money(refund_minor) })
            @if refund_minor < change.credit_minor {
                p { "Credit worth " (view.format_money(change.credit_minor - refund_minor)) " was a gift or has been compensated, and lapses." }
            }
            @if pending_wh != 0 {
                p.alert {
                    "Pending sessions will change the credit by " (format_kwh(-pending_wh))
                    ". The refund waits until they are final."
                }
            }
            p { "If a session becomes final after the refund, the cooperative loses up to that credit." }
        }
        p { "A closed account cannot be reopened." }
    };
    create_member_outcome(view, body)
}

pub const REFUND_ACCOUNT: Operation = Operation {
    path: "/member/refund",
    parent_path: "/members",
    title: "Refund the credit",
    role: Role::Treasurer,
    has_preview: true,
    render_form: |view| {
        render_member_form(view, render_checkbox(view, "is_forfeited", "The cooperative keeps it instead"))
    },
    run: |view| {
        let (member, is_forfeited) = (view.fields.require_text("member")?, view.fields.is_checked("is_forfeited"));
        let is_phone = view.query(GetMember { member: member.clone() })?.phone_count == 0
            && view.query(FindSharedAccount { member: member.clone() })?.is_some();
        let refund = view.submit(RefundAccount { member, is_forfeited })?;
        let label = match is_forfeited {
            true => "Kept by the cooperative",
            false if is_phone => "Returned to the shared balance",
            false => "Paid with the next payment file",
        };
        create_member_outcome(
            view,
            render_facts! {
                "Credit cancelled" => format_kwh(refund.amount_wh),
                label => view.format_money(refund.amount_minor),
            },
        )
    },
};
