//! The list of members, make-goods and disputes.

use anyhow::ensure;
use cowbridge_office_service::disputes::{OpenDispute, ResolveDispute};
use cowbridge_office_service::imports::ImportMembers;
use cowbridge_office_service::money::MakeGood;
use cowbridge_office_service::reports::GetMember;
use cowbridge_treasury::{Role, SessionKey};
use maud::{Markup, html};

use super::{Operation, Outcome, build_single_row_file, parse_correction, render_file_input, render_import_summary};
use crate::format::format_kwh;
use crate::forms::{Input, render_hidden_input};
use crate::pages::receipt::{get_disputing_member, render_known_session};
use crate::view::View;
use crate::widgets::{format_member_url, format_receipt_url, render_facts, render_member_link};

/// Names the member of the field `member`.
pub(super) fn render_member(view: &View) -> anyhow::Result<Markup> {
    let member = view.query(GetMember { member: view.fields.require_text("member")? })?;
    Ok(render_facts! {
        "Member" => render_member_link(&member.format_key(), member.name.as_deref()),
        "Account" => member.format_state(),
    })
}

pub(super) fn render_member_form(view: &View, inputs: Markup) -> anyhow::Result<Markup> {
    Ok(html! { (render_member(view)?) (render_hidden_input(view, "member")?) (inputs) })
}

pub(super) fn create_member_outcome(view: &View, body: Markup) -> anyhow::Result<Outcome> {
    Ok(Outcome::new(format_member_url(&view.fields.require_text("member")?), html! { (render_member(view)?) (body) }))
}

fn save_member(view: &View) -> anyhow::Result<Outcome> {
    let (member_id, name) = (view.fields.require_text("member")?, view.fields.require_text("name")?);
    view.submit(ImportMembers(build_single_row_file([("member_id", &member_id), ("name", &name)])?))?;
    create_member_outcome(view, Markup::default())
}

pub const ADD_MEMBER: Operation = Operation {
    path: "/members/add",
    parent_path: "/members",
    title: "Add a member",
    role: Role::Desk,
    has_preview: false,
    render_form: |view| Ok(html! { (Input::new(view, "member", "Member ID")) (Input::new(view, "name", "Name")) }),
    run: |view| {
        let member = view.fields.require_text("member")?;
        ensure!(view.query(GetMember { member: member.clone() }).is_err(), "the member ID {member} is taken");
        save_member(view)
    },
};

pub const RENAME_MEMBER: Operation = Operation {
    path: "/member/rename",
    parent_path: "/members",
    title: "Change the name",
    role: Role::Desk,
    has_preview: false,
    render_form: |view| render_member_form(view, html! { (Input::new(view, "name", "New name")) }),
    run: save_member,
};

pub const IMPORT_MEMBERS: Operation = Operation {
    path: "/members/import",
    parent_path: "/members",
    title: "Import members",
    role: Role::Desk,
    has_preview: true,
    render_form: |view| {
        Ok(render_file_input(
            view,
            "CSV file",
            "It has the columns member_id and name, and may have language. Members who are not in it stay.",
        ))
    },
    run: |view| {
        Ok(Outcome::new("/members", render_import_summary(&view.submit(ImportMembers(view.fields.require_file()?))?)))
    },
};

pub const MAKE_GOOD: Operation = Operation {
    path: "/member/make-good",
    parent_path: "/members",
    title: "Give credit",
    role: Role::Treasurer,
    has_preview: true,
    render_form: |view| {
        let reason = Input::new(view, "reason", "Reason").with_hint("It appears on the member's statement.");
        let inputs = html! {
            (Input::new(view, "energy", "Energy in kWh").with_decimal_keyboard()) (reason)
            input type="hidden" name="reference" value=[view.fields.find_text("reference")];
        };
        render_member_form(view, inputs)
    },
    run: |view| {
        let (member, amount_wh) = (view.fields.require_text("member")?, view.fields.parse_fixed_point("energy", 3)?);
        let outcome = view.submit(MakeGood { member, amount_wh, correction: parse_correction(view)? })?;
        let body = html! {
            (render_make_good(view, amount_wh, outcome.cost_minor))
            @if outcome.compensated_wh > 0 {
                p { (format_kwh(outcome.compensated_wh)) " of it compensate credit in doubt, which is then neither replaced nor refunded." }
            }
        };
        create_member_outcome(view, body)
    },
};

fn render_make_good(view: &View, amount_wh: u32, cost_minor: i64) -> Markup {
    render_facts! {
        "Credit given" => format_kwh(amount_wh),
        "Cost to the cooperative" => view.format_money(cost_minor),
    }
}

fn parse_session_key(view: &View) -> anyhow::Result<SessionKey> {
    Ok(SessionKey { charger: view.fields.require_text("charger")?, sequence: view.fields.parse_value("sequence")? })
}

fn render_session_form(view: &View, inputs: Markup) -> anyhow::Result<Markup> {
    Ok(html! {
        (render_known_session(view, &parse_session_key(view)?)?)
        (render_hidden_input(view, "charger")?) (render_hidden_input(view, "sequence")?) (inputs)
    })
}

pub const OPEN_DISPUTE: Operation = Operation {
    path: "/disputes/open",
    parent_path: "/disputes",
    title: "Record a dispute",
    role: Role::Desk,
    has_preview: false,
    render_form: |view| {
        let (member, is_holder) = get_disputing_member(view, &parse_session_key(view)?)?;
        anyhow::ensure!(
            is_holder,
            "this charger is convicted, and may have used the number twice; search for the receipt and enter its member"
        );
        let complaint = Input::new(view, "complaint", "The member's complaint");
        render_session_form(view, html! { input type="hidden" name="member" value=(member); (complaint) })
    },
    run: |view| {
        let session = parse_session_key(view)?;
        let next_url = format_receipt_url(&session.charger, session.sequence, &get_disputing_member(view, &session)?.0);
        view.submit(OpenDispute { session, complaint: view.fields.require_text("complaint")? })?;
        Ok(Outcome::new(next_url, html! { p { "The first page lists the dispute until a treasurer decides it." } }))
    },
};

pub const RESOLVE_DISPUTE: Operation = Operation {
    path: "/disputes/resolve",
    parent_path: "/disputes",
    title: "Decide the dispute",
    role: Role::Treasurer,
    has_preview: true,
    render_form: |view| {
        let energy = Input::new(view, "energy", "Credit to give back, in kWh").with_decimal_keyboard();
        let hint = "0 rejects the complaint. To charge the host, also correct the charger's payout.";
        render_session_form(view, html! { (energy.with_hint(hint)) (Input::new(view, "reason", "Reason")) })
    },
    run: |view| {
        let (session, made_good_wh) = (parse_session_key(view)?, view.fields.parse_fixed_point("energy", 3)?);
        let details = render_known_session(view, &session)?;
        let cost_minor =
            view.submit(ResolveDispute { session, made_good_wh, resolution: view.fields.require_text("reason")? })?;
        Ok(Outcome::new("/disputes", html! { (details) (render_make_good(view, made_good_wh, cost_minor)) }))
    },
};
