//! The treasurer's steps after a restore.

use anyhow::{Context, bail, ensure};
use cowbridge_office_service::bank::PlanTransfers;
use cowbridge_office_service::reports::{GetCurrency, GetMember, ListUnmatchedGrants};
use cowbridge_office_service::restore::{
    ConfirmDecisions, ConfirmPayouts, ConfirmRestoreDate, GetRestoreStatus, ListHeldPayments, MatchGrant,
    MatchSuggestedGrants, RecordLostTransfer, ReleaseAllPayments, ReleasePayments, Resume,
};
use cowbridge_protocol::RecordNumber;
use cowbridge_treasury::banking::AccountHolder;
use cowbridge_treasury::{BulkDecision, DecisionKind, HeldPayment, Role};
use maud::{Markup, html};

use super::{Operation, Outcome};
use crate::format::{format_date, format_kwh, format_sentence};
use crate::forms::{Input, render_checkbox, render_hidden_input, render_select};
use crate::view::View;
use crate::widgets::render_facts;

pub const CONFIRM_RESTORE_DATE: Operation = Operation {
    path: "/books/restore-date",
    parent_path: "/books",
    title: "Correct the restore date",
    role: Role::Treasurer,
    has_preview: true,
    render_form: |view| {
        let input = Input::new(view, "date", "Last day on which the lost office worked").with_type("date");
        let input = input.with_default(view.query(GetRestoreStatus)?.restore_date);
        Ok(html! { (input.with_hint("Payments that the bank has booked after it do not wait.")) })
    },
    run: |view| {
        let previous_count = view.query(GetRestoreStatus)?.held_payment_count;
        let status = view.submit(ConfirmRestoreDate { date: view.fields.parse_value("date")? })?;
        let facts = render_facts! {
            "Restore date" => status.restore_date.unwrap_or_default(),
            "Payments that wait before" => previous_count,
            "Payments that wait afterwards" => status.held_payment_count,
        };
        Ok(Outcome::new("/books", facts))
    },
};

pub const CONFIRM_DECISIONS: Operation = Operation {
    path: "/books/confirm-decisions",
    parent_path: "/books",
    title: "Confirm the repeated decisions",
    role: Role::Treasurer,
    has_preview: true,
    render_form: |view| {
        let status = view.query(GetRestoreStatus)?;
        Ok(html! {
            p {
                "Tick each kind that you have entered again since " (status.backup_date.as_deref().unwrap_or("the founding"))
                ", or of which there was none. A phone whose block is lost can pay until you block it again."
            }
            @for kind in status.unconfirmed_decisions { (render_checkbox(view, kind.get_name(), kind.get_description())) }
        })
    },
    run: |view| {
        let kinds =
            Vec::from_iter(DecisionKind::ALL.iter().copied().filter(|kind| view.fields.is_checked(kind.get_name())));
        ensure!(!kinds.is_empty(), "tick at least one kind");
        let unconfirmed = view.submit(ConfirmDecisions { kinds: kinds.clone() })?;
        let render_kinds = |kinds: &[DecisionKind]| {
            html! { @for kind in kinds { div { (kind.get_description()) } } @if kinds.is_empty() { "Nothing" } }
        };
        let facts =
            render_facts! { "Entered again" => render_kinds(&kinds), "Still to enter" => render_kinds(&unconfirmed) };
        Ok(Outcome::new("/books", facts))
    },
};

pub const RESUME: Operation = Operation {
    path: "/books/resume",
    parent_path: "/books",
    title: "Finish the restore",
    role: Role::Treasurer,
    has_preview: true,
    render_form: |view| {
        Ok(html! {
            p { "First import all bank files since the backup again, book the lost transfers, and let phones bring the lost records back." }
            (render_checkbox(
                view,
                "writes_off_unmatched",
                "Book credit that still has no payment at the cooperative's cost",
            ))
        })
    },
    run: |view| {
        let unmatched_minor = view.query(ListUnmatchedGrants)?.iter().filter_map(|grant| grant.unmatched_minor).sum();
        let resumption =
            view.submit(Resume { writes_off_unmatched: view.fields.is_checked("writes_off_unmatched") })?;
        let facts = render_facts! {
            "Restore date" => resumption.restore_date.unwrap_or_default(),
            "Credit without a payment" => view.format_money(unmatched_minor),
            "Payments that wait until you release them" => resumption.held_payment_count,
        };
        Ok(Outcome::new("/books", facts))
    },
};

fn render_bulk_decision(view: &View, label: &str, decision: &BulkDecision) -> Markup {
    render_facts! {
        label => decision.payment_count,
        "Their amount" => view.format_money(decision.amount_minor),
        "Payments that go on waiting" => decision.held_payment_count,
    }
}

pub const RELEASE_ALL_PAYMENTS: Operation = Operation {
    path: "/books/release-payments",
    parent_path: "/books",
    title: "Release the held payments",
    role: Role::Treasurer,
    has_preview: true,
    render_form: |view| {
        Ok(html! {
            p {
                "Do this once phones have been to every valley and back. It releases the payments that wait only because \
                 they may be from before the restore. From then on, a payment without a date counts as new."
            }
            (render_checkbox(view, "ignores_missing_records", "Ignore missing records"))
        })
    },
    run: |view| {
        let release = view.submit(ReleaseAllPayments {
            ignores_missing_records: view.fields.is_checked("ignores_missing_records"),
        })?;
        let effect = "If a lost record has already credited a released payment, its member owes that amount.";
        Ok(Outcome::new("/books", html! { (render_bulk_decision(view, "Released payments", &release)) p { (effect) } }))
    },
};

pub const MATCH_SUGGESTED_GRANTS: Operation = Operation {
    path: "/books/match-grants",
    parent_path: "/books",
    title: "Accept the suggested matches",
    role: Role::Treasurer,
    has_preview: true,
    render_form: |_| {
        Ok(html! {
            p {
                "Each of these payments has the member and the amount of credit that has no payment, but another \
                 reference, as after an import in another format."
            }
        })
    },
    run: |view| {
        let matches = view.submit(MatchSuggestedGrants)?;
        let effect = "They pay for credit that their members have received, and buy nothing more.";
        Ok(Outcome::new("/books", html! { (render_bulk_decision(view, "Matched payments", &matches)) p { (effect) } }))
    },
};

fn render_repaid_input(view: &View) -> Markup {
    let hint = "If the amounts differ: the part of the payment that bought no energy. 0 if only the price was another.";
    html! { (Input::new(view, "repaid", "Repaid debt").with_decimal_keyboard().make_optional().with_hint(hint)) }
}

/// Returns the effect in words.
fn match_grant(view: &View, record: RecordNumber, reference: String) -> anyhow::Result<String> {
    let parse_repaid = |_| view.fields.parse_fixed_point("repaid", view.query(GetCurrency)?.decimal_places);
    let repaid_minor = view.fields.find_text("repaid").map(parse_repaid).transpose()?;
    let energy = format_kwh(view.submit(MatchGrant { record, reference, repaid_minor })?.amount_wh);
    let repayment = repaid_minor.map(|minor| format!(", and repays {}", view.format_money(minor)));
    Ok(format!("It pays for {energy} that the member has received{}.", repayment.unwrap_or_default()))
}

pub const MATCH_GRANT: Operation = Operation {
    path: "/books/match-grant",
    parent_path: "/books",
    title: "Name the payment",
    role: Role::Treasurer,
    has_preview: true,
    render_form: |view| {
        Ok(html! {
            (Input::new(view, "reference", "Reference of the payment")) (render_repaid_input(view))
            (render_hidden_input(view, "record")?)
        })
    },
    run: |view| {
        let (record, reference) = (view.fields.parse_value("record")?, view.fields.require_text("reference")?);
        let effect = match_grant(view, record, reference.clone())?;
        let debt = "If that payment has bought other credit or has been reversed, the member owes this credit.";
        Ok(Outcome::new("/books", html! { (render_facts! { "Payment" => reference }) p { (effect) " " (debt) } }))
    },
};

fn get_held_payment(view: &View) -> anyhow::Result<HeldPayment> {
    let reference = view.fields.require_text("reference")?;
    let payment = view.query(ListHeldPayments)?.into_iter().find(|payment| payment.reference == reference);
    payment.with_context(|| format!("no held payment has reference={reference:?}"))
}

fn render_held_payment(view: &View, payment: &HeldPayment) -> Markup {
    render_facts! {
        "Member" => payment.member,
        "Payment" => format!("{}, {}", payment.reference, format_date(payment.time)),
        "Amount" => view.format_money(payment.amount_minor),
        "Credit" => format_kwh(payment.amount_wh),
    }
}

pub const DECIDE_HELD_PAYMENT: Operation = Operation {
    path: "/books/held-payment",
    parent_path: "/books",
    title: "Decide a held payment",
    role: Role::Treasurer,
    has_preview: true,
    render_form: |view| {
        let payment = get_held_payment(view)?;
        let grant = view.query(ListUnmatchedGrants)?.into_iter().find(|grant| Some(grant.record) == payment.record);
        let mut options = vec![("release", "It has not been credited")];
        options.extend(payment.record.map(|_| ("match", "The grant without a payment has credited it")));
        Ok(html! {
            (render_held_payment(view, &payment))
            p {
                (format_sentence(&payment.reason.to_string())) "."
                @if let Some(grant) = grant { " The grant without a payment is for " (format_kwh(grant.amount_wh)) "." }
            }
            (render_select(view, "decision", "Before the restore", options))
            @if payment.record.is_some() && !payment.is_suggested {
                (render_repaid_input(view))
            }
            (render_hidden_input(view, "reference")?)
        })
    },
    run: |view| {
        let payment = get_held_payment(view)?;
        let reference = payment.reference.clone();
        let result = match view.fields.require_text("decision")?.as_str() {
            "release" => {
                view.submit(ReleasePayments { references: vec![reference] })?;
                "The member can collect it.".into()
            }
            "match" => {
                let record = payment.record.context("this member has no grant without a payment")?;
                match_grant(view, record, reference)?
            }
            decision => bail!("decision={decision:?} is unknown"),
        };
        Ok(Outcome::new("/books", html! { (render_held_payment(view, &payment)) p { (result) } }))
    },
};

pub const RECORD_LOST_TRANSFER: Operation = Operation {
    path: "/books/lost-transfer",
    parent_path: "/books",
    title: "Book a lost transfer",
    role: Role::Treasurer,
    has_preview: true,
    render_form: |view| {
        Ok(html! {
            p { "Enter each transfer that was ordered between the backup and the restore, as the bank lists it." }
            (Input::new(view, "file", "ID of the payment file"))
            (render_select(view, "kind", "Paid to", [("host", "A host"), ("member", "A member")]))
            (Input::new(view, "holder", "The host's name, or the member's ID"))
            (Input::new(view, "amount", "Amount")
                .with_decimal_keyboard()
                .with_hint("It replaces an amount that you have entered for this file and payee."))
        })
    },
    run: |view| {
        let (file_id, key) = (view.fields.require_text("file")?, view.fields.require_text("holder")?);
        let (name, holder) = match view.fields.require_text("kind")?.as_str() {
            "host" => (key.clone(), AccountHolder::Host(key)),
            "member" => {
                (view.query(GetMember { member: key.clone() })?.name.unwrap_or_default(), AccountHolder::Member(key))
            }
            kind => bail!("kind={kind:?} is unknown"),
        };
        let amount_minor = view.fields.parse_fixed_point("amount", view.query(GetCurrency)?.decimal_places)?;
        view.submit(RecordLostTransfer { file_id: file_id.clone(), holder, amount_minor })?;
        let facts = render_facts! {
            "Payment file" => file_id,
            "Paid to" => name,
            "Deducted from their next transfers" => view.format_money(amount_minor),
        };
        Ok(Outcome::new("/books", facts))
    },
};

pub const CONFIRM_PAYOUTS: Operation = Operation {
    path: "/books/confirm-payouts",
    parent_path: "/books",
    title: "Allow payment files again",
    role: Role::Treasurer,
    has_preview: true,
    render_form: |_| {
        Ok(html! {
            p {
                "Look up the bank's orders since the backup, also those that it has not executed yet. A transfer that \
                 you have not booked as lost is paid a second time. Enter changes of hosts and bank accounts again."
            }
        })
    },
    run: |view| {
        view.submit(ConfirmPayouts)?;
        let transfers = view.query(PlanTransfers)?;
        let owed_minor = transfers.iter().map(|transfer| transfer.amount_minor.max(0)).sum();
        Ok(Outcome::new(
            "/payouts",
            render_facts! { "Owed, and not paid by a lost file" => view.format_money(owed_minor) },
        ))
    },
};
