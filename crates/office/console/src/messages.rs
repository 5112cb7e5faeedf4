//! Errors as clerks read them: a sentence with the member's name and the next step. The log keeps the technical text.

use std::sync::LazyLock;

use cowbridge_office::OfficeError;
use cowbridge_office_service::reports::GetMember;
use cowbridge_office_service::{ErrorKind, ServiceError};
use cowbridge_treasury::{DisputeError, TreasuryError};
use regex_lite::{Captures, Regex};

use crate::format::{format_count, format_kwh, format_last_entry, format_message};
use crate::view::View;

/// Matches `name=value` and `name="value"`.
static PARAMETER: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r#"\b([a-z_]+)=(?:"((?:[^"\\]|\\.)*)"|([^\s"]*[^\s",;:]))"#).expect("the pattern is valid")
});

/// Returns the name and the ID of the member with `key`, or `key` itself if there is none.
pub fn format_member(view: &View, key: &str) -> String {
    let member = view.query(GetMember { member: key.into() }).ok();
    let name = member.and_then(|member| Some(format!("{} ({})", member.name.as_ref()?, member.format_key())));
    name.unwrap_or_else(|| format!("member {key}"))
}

/// Logs `error`, and returns it with a message for the screen.
pub fn explain_error(view: &View, error: anyhow::Error) -> ServiceError {
    let explanation = match (error.downcast_ref(), error.downcast_ref()) {
        (Some(TreasuryError::Office(error)), _) | (_, Some(error)) => explain_office_error(view, error),
        (Some(error), _) => explain_treasury_error(view, error),
        _ => None,
    };
    let ServiceError { kind, message } = error.into();
    let default = if kind == ErrorKind::Internal {
        tracing::error!(error = message, path = view.path, "a console request failed");
        "The office could not do this. Its log has the cause, so tell whoever runs its computer.".into()
    } else {
        tracing::info!(error = message, path = view.path, "a console request was refused");
        explain_message(view, &message)
    };
    ServiceError { kind, message: explanation.unwrap_or(default) }
}

/// Rewrites any message of the service: parameters become words, with members' names and in the console's units.
pub fn explain_message(view: &View, message: &str) -> String {
    format_message(&PARAMETER.replace_all(message, |captures: &Captures| {
        let (_, [name, value]) = captures.extract();
        let label = name.replace('_', " ");
        match (name, label.rsplit_once(' '), value.parse::<i64>()) {
            ("member" | "member_id", ..) => format_member(view, value),
            ("driver", ..) => format_member(view, &format!("#{value}")),
            (_, Some((label, "wh")), Ok(amount_wh)) => format!("{label} {}", format_kwh(amount_wh)),
            (_, Some((label, "minor")), Ok(amount_minor)) => format!("{label} {}", view.format_money(amount_minor)),
            (_, Some((noun, "count")), Ok(count)) => format_count(count as usize, noun),
            (.., Ok(number)) => format!("{label} {number}"),
            _ => format!("{label} “{value}”"),
        }
    }))
}

fn explain_office_error(view: &View, error: &OfficeError) -> Option<String> {
    Some(match error {
        OfficeError::NotBlocked(driver) => {
            format!("{} can still charge. Block the account first.", format_member(view, &format!("#{driver}")))
        }
        OfficeError::AccountClosed(driver) => {
            format!("{} has left: the account is closed.", format_member(view, &format!("#{driver}")))
        }
        OfficeError::ValidatorsLost(valley) => format!(
            "The validators of {valley} are lost or retiring, so a new charger's sales would never become final. First \
             retire each lost charger, and choose other validators under Chargers, Validators."
        ),
        OfficeError::KeyIssued(name) => {
            format!("Another machine is already “{name}”. If that one is lost or wiped, choose “Replace the machine”.")
        }
        OfficeError::KeyPossiblyIssued(name) => format!(
            "The office was restored, and cannot tell whether “{name}” has been issued since. Confirm that it has not, \
             or choose “Replace the machine”."
        ),
        OfficeError::KeyReused => {
            "This phone has had an account before. Let the member reset the app, and start again.".into()
        }
        _ => return None,
    })
}

fn explain_treasury_error(view: &View, error: &TreasuryError) -> Option<String> {
    let explain = |member: &str, text: &str| format!("{} {text}", format_member(view, member));
    Some(match *error {
        TreasuryError::StillWaiting { driver, elapsed_days, waiting_days } => {
            let [elapsed, left] =
                [elapsed_days, i64::from(waiting_days) - elapsed_days].map(|days| format_count(days as usize, "day"));
            let text = format!(
                "has been blocked for {elapsed}, so sessions may still arrive. Close the account in {left}. \
                 Only days that the validators' updates confirm count."
            );
            explain(&format!("#{driver}"), &text)
        }
        TreasuryError::UncollectedPayments(ref member) => {
            explain(member, "has payments whose credit is not issued. Reverse them on the member's page first.")
        }
        TreasuryError::NoPhone(ref member) => explain(member, "has no phone yet. Invite the member to the app first."),
        TreasuryError::NoCreditToRefund(ref member) => {
            explain(member, "has never had a phone, and so has no credit. Refund a payment on the member's page.")
        }
        TreasuryError::OtherPhone(ref member) => {
            explain(member, "already has another phone. Replace the phone instead.")
        }
        TreasuryError::NotClosed(ref member) => {
            explain(member, "can still spend the credit. Block and close the account first, on the member's page.")
        }
        TreasuryError::AccountClosed(ref member) => explain(member, "has left: the account is closed."),
        TreasuryError::OtherMember(ref member) => explain(member, "has this phone. Check whose request it is."),
        TreasuryError::UnknownPhone | TreasuryError::UnknownWallet => {
            "This phone has no account, or was replaced or blocked. Invite the member to the app again.".into()
        }
        TreasuryError::UnknownMember(ref key) => {
            format!("No member has the ID “{key}”. Search for the name to find it.")
        }
        TreasuryError::UnknownCharger(ref name) => format!("No charger is named “{name}”. Look it up under Chargers."),
        TreasuryError::NoTariff => "No price is set. Set one under Books, Prices first.".into(),
        TreasuryError::TariffNotScheduled(_) => {
            "This price is no longer scheduled. If it is in force, set a new price instead.".into()
        }
        TreasuryError::NothingToBook => {
            "This books nothing: it has been done already, or its amount is 0. The audit log shows who did what.".into()
        }
        TreasuryError::ReferenceReused(_) => {
            "Credit has already been given for this. To give more, start from the member's page.".into()
        }
        TreasuryError::NotVoidable(ref reference) => format!(
            "No payment “{reference}” is waiting for its credit. Issued credit is refunded only by closing the account."
        ),
        TreasuryError::Held(ref cause) => {
            format!(
                "{}. This has to wait until the treasurer finishes the restore, under Books.",
                explain_message(view, cause)
            )
        }
        TreasuryError::Mirror { .. } => {
            "The office cannot write to its mirror disk. Reconnect it, and try again.".into()
        }
        TreasuryError::Unbalanced(period) => format!("Period {period} does not balance. Books shows the difference."),
        TreasuryError::NotLastEntry { last_sequence, held_length } => format!(
            "Entry {last_sequence} is not the last one: the office already has entry {}. Check the number.",
            format_last_entry(held_length)
        ),
        TreasuryError::Dispute(DisputeError::ExcessiveMakeGood { spent_wh, .. }) => {
            format!(
                "The member is billed {} for this session, less any compensation. Give back at most that.",
                format_kwh(spent_wh)
            )
        }
        TreasuryError::ExcessiveCompensation { uncompensated_wh, .. } => format!(
            "Only {} are in doubt there and not compensated. To give more, start from the member's page.",
            format_kwh(uncompensated_wh)
        ),
        TreasuryError::PendingSessions(ref member) => {
            explain(member, "has pending sessions or undecided late sales, which change the amount. Wait for them.")
        }
        TreasuryError::OrderReused(ref reference) => {
            format!("“{reference}” identifies an earlier payment. Give this one its own reference.")
        }
        _ => return None,
    })
}
