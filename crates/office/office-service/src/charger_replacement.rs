//! Replacing a dead charger by a new identity at the same site.

use anyhow::ensure;
use cowbridge_office::{AllowanceIssuer, ChargerLifecycle, KeyIssues, LogStarter};
use cowbridge_protocol::{ChargerId, Directory};
use cowbridge_runtime::installation::InstallationRequest;
use cowbridge_treasury::Retirements;
use serde::{Deserialize, Serialize};

use crate::charger_keys::{IssuedCharger, KeyIssuer, check_name};
use crate::{Command, Context, RetirementCause, RetirementNotice};

/// What a preview says if [`ChargerReplacement::is_awaiting_acceptance`] is set.
pub const ACCEPTANCE_NOTICE: &str = "The validators must first accept the successor's index, which takes a few days. Until \
                                     then this only reserves the index, and has to be repeated.";

/// Schedules the retirement of `charger` unless it is scheduled or stopped already, and issues a successor to the
/// machine of `request`. The successor gets the site's host at once, and the drivers' credit with the retirement. It
/// can be repeated with the same request.
#[derive(Deserialize, Serialize)]
pub struct ReplaceCharger {
    pub charger: String,
    /// By default the old name with the next free number.
    pub successor: Option<String>,
    pub request: InstallationRequest,
    pub grace_days: u32,
    /// See [`EnrollCharger::is_only_office`](crate::charger_keys::EnrollCharger::is_only_office).
    pub is_only_office: bool,
}

#[derive(Debug, Deserialize, Serialize)]
pub struct ChargerReplacement {
    pub successor: String,
    /// `None` if the old charger is retired or convicted already.
    pub retirement_time: Option<i64>,
    /// Only if this call has scheduled the retirement.
    pub notice: Option<RetirementNotice>,
    /// Only in a dry run: the command would change nothing but to reserve an index, and has to be repeated.
    pub is_awaiting_acceptance: bool,
    /// The cap that this call signs for the successor.
    pub allowance_cap_wh: Option<u32>,
    /// `None` in a dry run.
    pub issued: Option<IssuedCharger>,
}

impl Command for ReplaceCharger {
    type Output = ChargerReplacement;
    const SUPPORTS_DRY_RUN: bool = true;

    fn run(self, context: &mut Context) -> anyhow::Result<ChargerReplacement> {
        let (charger, time) = (context.books.get_charger(&self.charger)?, context.time);
        let directory = context.books.office.get_node().get_replica().get_directory();
        let site = directory.get_charger(charger).cloned().expect("`get_charger` has found it");
        let earlier_successor = directory.list_successors(charger).next();
        let name = self.choose_name(context, charger, earlier_successor)?;
        let issuer = KeyIssuer::new(context, &self.request)?;
        issuer.require_unused_request(earlier_successor)?;
        let is_awaiting_acceptance = earlier_successor.is_none() && issuer.is_awaiting_acceptance(self.is_only_office);

        let books = &mut *context.books;
        let (is_active, scheduled_time) =
            (books.office.get_node().is_active(charger), books.find_retirement_time(charger)?);
        let notice = (is_active && scheduled_time.is_none())
            .then(|| books.schedule_retirement(&self.charger, RetirementCause::Destroyed, self.grace_days, time))
            .transpose()?;
        let retirement_time = notice.as_ref().map(|notice| notice.due_time).or(scheduled_time).filter(|_| is_active);
        Retirements::new(&books.treasury).copy_site(&self.charger, &name)?;
        // A lost record may have revoked the allowance.
        let terms = match books.may_lack_records()? {
            true => None,
            false => AllowanceIssuer::new(&mut books.office).find_inherited_terms(charger, earlier_successor)?,
        };
        let mut replacement = ChargerReplacement {
            successor: name.clone(),
            retirement_time,
            notice,
            is_awaiting_acceptance,
            allowance_cap_wh: terms.map(|terms| terms.cap_wh),
            issued: None,
        };
        // The successor's first plan must not rely on `charger`.
        context.books.load_retirements()?;
        if context.is_dry_run {
            if earlier_successor.is_none() && !is_awaiting_acceptance {
                LogStarter::new(&mut context.books.office).require_available_validators(&site.valley)?;
            }
            return Ok(replacement);
        }
        let successor = match earlier_successor {
            Some(successor) => successor,
            None => {
                let mut issuer = KeyIssuer::new(context, &self.request)?;
                let successor = issuer.enroll_charger(
                    name,
                    site.valley,
                    site.position,
                    site.daily_sessions,
                    self.is_only_office,
                )?;
                ChargerLifecycle::new(&mut context.books.office)
                    .sign_succession(charger, successor, time)
                    .map(|()| successor)?
            }
        };
        replacement.issued = Some(KeyIssuer::new(context, &self.request)?.answer_request(successor, false)?);
        if let Some(terms) = terms {
            let caps_wh = [(successor, terms.cap_wh)].into();
            AllowanceIssuer::new(&mut context.books.office).sign_allowances(&caps_wh, terms.driver_limit_wh, time)?;
        }
        context.books.refresh_chargers(context.time)?;
        Ok(replacement)
    }
}

impl ReplaceCharger {
    /// Fails if `earlier_successor` is not from an earlier run of this same command.
    fn choose_name(
        &self,
        context: &Context,
        charger: ChargerId,
        earlier_successor: Option<ChargerId>,
    ) -> anyhow::Result<String> {
        let office = &context.books.office;
        let directory = office.get_node().get_replica().get_directory();
        if let Some(successor) = earlier_successor {
            let name = directory.format_charger(successor);
            let is_repeated = KeyIssues::new(office).find_installed_charger(&self.request.get_key())?
                == Some(successor)
                || KeyIssues::new(office).require_unissued_key(successor).is_ok();
            ensure!(
                is_repeated && self.successor.as_ref().is_none_or(|requested_name| *requested_name == name),
                "charger {:?} has already been replaced by {name:?}; if that machine is lost too, replace {name:?}",
                self.charger
            );
            return Ok(name);
        }
        let name = self.successor.clone().unwrap_or_else(|| choose_default_name(directory, charger));
        ensure!(directory.find_charger(&name).is_none(), "a charger named {name:?} is already enrolled");
        check_name("name", &name).map(|()| name)
    }
}

/// Numbers the machines of a site: `mill`, `mill-2`, `mill-3`.
fn choose_default_name(directory: &Directory, charger: ChargerId) -> String {
    let predecessors = directory.list_replaced_chargers().filter_map(|predecessor| {
        Some((directory.list_successors(predecessor).position(|successor| successor == charger)?, predecessor))
    });
    let site_name = directory.format_charger(predecessors.max().map_or(charger, |(_, first)| first));
    let mut names = (2..).map(|number| format!("{site_name}-{number}"));
    names.find(|name| directory.find_charger(name).is_none()).expect("the roster is finite")
}
