//! Decisions about single payments.

use anyhow::bail;
use cowbridge_office_service::bank::GetBankTransaction;
use cowbridge_office_service::bank_decisions::{
    AssignTransaction, DismissTransaction, LinkDebit, ReturnTransaction, UndoDecision,
};
use cowbridge_office_service::lookup::SearchMembers;
use cowbridge_office_service::money::{ChargeBack, RefundPayment, VoidPayment};
use cowbridge_office_service::reports::GetMember;
use cowbridge_treasury::banking::{BankTransactionRow, TransactionState};
use cowbridge_treasury::{Role, localize_date};
use maud::{Markup, html};

use super::members::render_member;
use super::{Operation, Outcome};
use crate::format::{format_code, format_date, format_kwh};
use crate::forms::{Input, render_checkbox, render_hidden_input, render_select};
use crate::view::View;
use crate::widgets::{Severity, format_member_url, render_badge, render_facts, render_member_link};

const MAX_SUGGESTION_COUNT: usize = 5;

pub(super) fn render_transaction(view: &View, transaction: &BankTransactionRow) -> Markup {
    render_facts! {
        "Transaction" => transaction.id,
        "Amount" => view.format_money(transaction.amount_minor),
        "Booked on" => format_date(localize_date(transaction.booking_time)),
        "Payer" => transaction.name,
        "Payer's account" => format_code(&transaction.iban),
        "Reference" => format_code(&transaction.reference),
        "Message" => transaction.text,
        "Note" => transaction.note.as_deref().unwrap_or_default(),
    }
}

fn get_transaction(view: &View) -> anyhow::Result<BankTransactionRow> {
    view.query(GetBankTransaction { id: view.fields.require_text("id")? })
}

pub(super) fn render_transaction_form(view: &View, inputs: Markup) -> anyhow::Result<Markup> {
    Ok(html! { (render_transaction(view, &get_transaction(view)?)) (render_hidden_input(view, "id")?) (inputs) })
}

pub const ASSIGN_TRANSACTION: Operation = Operation {
    path: "/payments/assign",
    parent_path: "/payments",
    title: "Assign to a member",
    role: Role::Desk,
    has_preview: true,
    render_form: render_assignment_form,
    run: |view| {
        let (id, member) = (view.fields.require_text("id")?, view.fields.require_text("member")?);
        let previous = get_transaction(view)?;
        let previous_owner = previous.member_id.filter(|_| previous.state == TransactionState::Credited);
        let previous_owner = previous_owner.map(|member| view.query(GetMember { member })).transpose()?;
        let transaction =
            view.submit(AssignTransaction { id, member, remembers_payer: view.fields.is_checked("remembers_payer") })?;
        let effect = match transaction.state {
            TransactionState::Chargeback => {
                "The member's payment of this amount is cancelled. If its credit has been issued, the member owes \
                 the amount."
            }
            _ => {
                "The member gets credit for this amount, less what it repays of a reversed payment. Credit that has been \
                 issued cannot be taken back."
            }
        };
        Ok(Outcome::new(
            "/payments",
            html! {
                (render_member(view)?) (render_transaction(view, &transaction))
                @if let Some(owner) = previous_owner {
                    p.alert {
                        "This takes the payment away from "
                        (render_member_link(&owner.format_key(), owner.name.as_deref())) ", to whom it was credited."
                    }
                }
                p { (effect) }
                @if view.fields.is_checked("remembers_payer") { p { "Later payments from this account go to this member too." } }
            },
        ))
    },
};

fn render_assignment_form(view: &View) -> anyhow::Result<Markup> {
    let BankTransactionRow { id, name, iban, member_id, state, .. } = get_transaction(view)?;
    let namesakes =
        if name.is_empty() { Vec::new() } else { view.query(SearchMembers { text: name, page_index: 0 })?.rows };
    let inputs = html! {
        @if !namesakes.is_empty() {
            .actions {
                span.note { "Members with the payer's name:" }
                @for member in namesakes.iter().take(MAX_SUGGESTION_COUNT) {
                    @let key = member.format_key();
                    @let label = format!("{} ({key})", member.name.as_deref().unwrap_or_default());
                    (ASSIGN_TRANSACTION.render_labelled_button(view, &label, &[("id", &id), ("member", &key)]))
                }
            }
        }
        (Input::new(view, "member", "Member ID")
            .with_default(member_id.filter(|_| state == TransactionState::Unmatched)))
        @if !iban.is_empty() {
            (render_checkbox(view, "remembers_payer", "Match later payments from this account to this member"))
        }
    };
    render_transaction_form(view, inputs)
}

pub const RETURN_TRANSACTION: Operation = Operation {
    path: "/payments/return",
    parent_path: "/payments",
    title: "Send the payment back",
    role: Role::Treasurer,
    has_preview: true,
    render_form: |view| render_transaction_form(view, Markup::default()),
    run: |view| {
        let transaction = view.submit(ReturnTransaction { id: view.fields.require_text("id")? })?;
        let effect = "The next payment file sends the amount to the payer, or a returned transfer to its payee's \
            current account.";
        Ok(Outcome::new("/payments", html! { (render_transaction(view, &transaction)) p { (effect) } }))
    },
};

pub const DISMISS_TRANSACTION: Operation = Operation {
    path: "/payments/dismiss",
    parent_path: "/payments",
    title: "Dismiss the transaction",
    role: Role::Treasurer,
    has_preview: true,
    render_form: |view| {
        render_transaction_form(
            view,
            html! { (Input::new(view, "reason", "Reason").with_hint("For example interest, or a fee.")) },
        )
    },
    run: |view| {
        let transaction = view.submit(DismissTransaction {
            id: view.fields.require_text("id")?,
            reason: view.fields.require_text("reason")?,
        })?;
        let effect = "The amount is no member's money, and leaves these books.";
        Ok(Outcome::new("/payments", html! { (render_transaction(view, &transaction)) p { (effect) } }))
    },
};

pub const LINK_DEBIT: Operation = Operation {
    path: "/payments/link",
    parent_path: "/payments",
    title: "Link the debit",
    role: Role::Treasurer,
    has_preview: true,
    render_form: |view| {
        let hint = "The ID of the transaction that it reverses, or of the payment file or transfer that it executes.";
        let input = Input::new(view, "target", "Belongs to").with_default(Some(get_transaction(view)?.order_id));
        render_transaction_form(view, html! { (input.with_hint(hint)) })
    },
    run: |view| {
        let (id, target_id) = (view.fields.require_text("id")?, view.fields.require_text("target")?);
        let previous = get_transaction(view)?;
        Ok(Outcome::new("/payments", render_change(view, &previous, &view.submit(LinkDebit { id, target_id })?)))
    },
};

pub const UNDO_DECISION: Operation = Operation {
    path: "/payments/undo",
    parent_path: "/transactions",
    title: "Undo the booking",
    role: Role::Treasurer,
    has_preview: true,
    render_form: |view| render_transaction_form(view, Markup::default()),
    run: |view| {
        let previous = get_transaction(view)?;
        Ok(Outcome::new(
            "/payments",
            render_change(view, &previous, &view.submit(UndoDecision { id: previous.id.clone() })?),
        ))
    },
};

fn render_change(view: &View, previous: &BankTransactionRow, current: &BankTransactionRow) -> Markup {
    let states = render_facts! { "Before" => render_state(previous), "Afterwards" => render_state(current) };
    html! { (render_transaction(view, current)) (states) }
}

pub fn render_state(transaction: &BankTransactionRow) -> Markup {
    let is_waiting = matches!(transaction.state, TransactionState::Unmatched | TransactionState::Doubtful);
    html! {
        (render_badge(if is_waiting { Severity::Warning } else { Severity::Neutral }, transaction.state.into()))
        @if let Some(member_id) = transaction.member_id.as_ref().filter(|_| !is_waiting) {
            (render_member_link(member_id, None))
        }
    }
}

const REVERSAL_KINDS: [(&str, &str); 3] = [
    ("refund", "Refund it to the member (only before its credit is issued)"),
    ("void", "Void it as an error (only before its credit is issued)"),
    ("chargeback", "The bank has taken it back"),
];

pub const REVERSE_PAYMENT: Operation = Operation {
    path: "/payments/reverse",
    parent_path: "/payments",
    title: "Reverse a payment",
    role: Role::Treasurer,
    has_preview: true,
    render_form: |view| {
        Ok(html! {
            (Input::new(view, "reference", "Reference")) (render_select(view, "kind", "Action", REVERSAL_KINDS))
        })
    },
    run: reverse_payment,
};

fn reverse_payment(view: &View) -> anyhow::Result<Outcome> {
    let reference = view.fields.require_text("reference")?;
    let reversal = match view.fields.require_text("kind")?.as_str() {
        "refund" => view.submit(RefundPayment { reference })?,
        "void" => view.submit(VoidPayment { reference })?,
        "chargeback" => view.submit(ChargeBack { reference })?,
        kind => bail!("kind={kind:?} is unknown"),
    };
    let facts = render_facts! {
        "Member" => render_member_link(&reversal.member, reversal.name.as_deref()),
        "Amount" => view.format_money(reversal.amount_minor),
        "Credit cancelled" => format_kwh(reversal.amount_wh),
        "The member then owes" => view.format_money(reversal.debt_minor),
    };
    Ok(Outcome::new(format_member_url(&reversal.member), facts))
}
