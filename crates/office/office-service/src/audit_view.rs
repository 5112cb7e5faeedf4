//! The audit log as people read it. Its filter matches the same text that is shown.

use std::collections::HashMap;

use cowbridge_treasury::{
    AuditLog, AuditRecord, Currency, Disputes, Members, Paged, Payments, Prices, SearchPattern, StaffAccounts,
    Treasury, format_decimal,
};
use heck::ToTitleCase;
use itertools::Itertools;
use jiff::Timestamp;
use jiff::tz::TimeZone;
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::Query;

#[derive(Debug, Deserialize, Serialize)]
pub struct AuditEntry {
    #[serde(flatten)]
    pub record: AuditRecord,
    pub local_time: String,
    /// The actor's login and name.
    pub actor_text: String,
    pub title: String,
    pub parameters_text: String,
    pub result_text: String,
}

fn format_local_time(time: i64) -> String {
    Timestamp::from_second(time).unwrap_or_default().to_zoned(TimeZone::system()).strftime("%F %R").to_string()
}

/// These fields of an imported file only tell a repeated import from a new one.
const HIDDEN_FIELDS: [&str; 2] = ["canonical_path", "modification_time"];

/// Turns the name of a request into words. Any other text is only capitalized.
pub(crate) fn format_action(action: &str) -> String {
    let action = match action {
        "Block" => "BlockAccount",
        "Collect" => "IssueCreditForPayments",
        "ImportChargers" => "ImportHosts",
        "MakeGood" => "GiveCredit",
        "MakeGoodAll" => "ReturnAllCreditInDoubt",
        "ReceiveRecords" => "GetRecordsBackFromAPhone",
        "Resume" => "FinishRestore",
        "RotateKey" => "ChangeWalletKey",
        action => action,
    };
    let mut title = action.to_title_case();
    title.get_mut(1..).into_iter().for_each(str::make_ascii_lowercase);
    title
}

fn format_title(action: &str, parameters: &Value) -> String {
    format_action(match action {
        "SetRole" if parameters["role"].is_null() => "DisableStaffAccount",
        "RefundAccount" if parameters["is_forfeited"] == true => "ForfeitCredit",
        "ReleasePayout" if parameters["is_forfeited"] == true => "ForfeitPayout",
        "DecideLateSales" if parameters["is_accepted"] == true => "AcceptLateSales",
        "DecideLateSales" => "RejectLateSales",
        action => action,
    })
}

/// Returns the field name for a result that is a bare number.
fn get_result_name(action: &str) -> &'static str {
    match action {
        "MakeGood" | "ResolveDispute" => "cost_minor",
        "MarkPaid" | "ReleasePayout" => "amount_minor",
        "EnrollDriver" | "RotateKey" => "driver",
        _ => "",
    }
}

struct RecordFormatter<'a> {
    treasury: &'a Treasury,
    currency: Option<Currency>,
    staff_names: HashMap<String, String>,
    /// Caches the text for each member key.
    members: HashMap<String, String>,
}

impl RecordFormatter<'_> {
    fn format_member(&mut self, key: String) -> anyhow::Result<String> {
        if let Some(text) = self.members.get(&key) {
            return Ok(text.clone());
        }
        let member = Members::new(self.treasury).find_member(&key)?;
        let text =
            member.and_then(|member| Some(format!("{} ({})", member.name?, member.member_id?))).unwrap_or(key.clone());
        self.members.insert(key, text.clone());
        Ok(text)
    }

    /// Returns the key of the member who has the payment or the bank transaction `reference` now.
    fn find_payer(&self, reference: &str) -> anyhow::Result<Option<String>> {
        Ok(Payments::new(self.treasury).list_payments(reference)?.pop().map(|payment| payment.format_owner()))
    }

    /// Returns the label and the text of a number. The unit in the field's `name` selects the format.
    fn format_number(&self, name: &str, number: i64) -> (String, String) {
        if let Some(currency) = self.currency.as_ref().filter(|_| name.contains("_minor")) {
            (name.replace("_minor", ""), currency.format_amount(number))
        } else if let Some(label) = name.strip_suffix("_wh") {
            (label.into(), format_decimal(number, 3) + " kWh")
        } else if let Some(label) = name.strip_suffix("_basis_points") {
            (label.into(), format!("{}%", number as f64 / 100.0))
        } else if name.ends_with("time") {
            (name.into(), format_local_time(number))
        } else {
            (name.into(), number.to_string())
        }
    }

    /// Appends one `name: value` per leaf of `value`.
    fn describe_value(&mut self, name: &str, value: &Value, descriptions: &mut Vec<String>) -> anyhow::Result<()> {
        let (label, text) = match (name, value, value.as_i64()) {
            _ if value.is_null() || HIDDEN_FIELDS.contains(&name) => return Ok(()),
            ("session", Value::Object(_), _) => {
                let key = serde_json::from_value(value.clone())?;
                let member = Disputes::new(self.treasury).find_dispute(&key)?.map(|dispute| dispute.member);
                self.describe_value("member", &member.into(), descriptions)?;
                (name.into(), key.to_string())
            }
            (_, Value::Object(fields), _) => {
                return fields.iter().try_for_each(|(field, value)| self.describe_value(field, value, descriptions));
            }
            (_, Value::Array(items), _) => {
                return items.iter().try_for_each(|item| self.describe_value(name, item, descriptions));
            }
            ("member" | "member_id", Value::String(key), _) => ("member".into(), self.format_member(key.clone())?),
            ("reference" | "references" | "id" | "ids", Value::String(reference), _) => {
                self.describe_value("member", &self.find_payer(reference)?.into(), descriptions)?;
                (name.trim_end_matches('s').into(), reference.clone())
            }
            ("driver", _, Some(driver)) => ("member".into(), self.format_member(format!("#{driver}"))?),
            (_, Value::String(text), _) => (name.into(), text.clone()),
            (_, &Value::Bool(is_set), _) => {
                (name.trim_start_matches("is_").into(), if is_set { "yes" } else { "no" }.into())
            }
            (.., Some(number)) => self.format_number(name, number),
            _ => (name.into(), value.to_string()),
        };
        if !text.is_empty() {
            descriptions.push(if label.is_empty() { text } else { format!("{}: {text}", label.replace('_', " ")) });
        }
        Ok(())
    }

    fn format_value(&mut self, name: &str, value: &Value) -> anyhow::Result<String> {
        let mut descriptions = Vec::new();
        self.describe_value(name, value, &mut descriptions)?;
        Ok(descriptions.into_iter().unique().join(" · "))
    }

    fn format_record(&mut self, record: AuditRecord) -> anyhow::Result<AuditEntry> {
        let (parameters, result) = (serde_json::from_str(&record.parameters)?, serde_json::from_str(&record.result)?);
        let name = self
            .staff_names
            .get(&record.actor)
            .filter(|name| !name.is_empty() && !name.eq_ignore_ascii_case(&record.actor));
        Ok(AuditEntry {
            local_time: format_local_time(record.time),
            actor_text: name.map_or(record.actor.clone(), |name| format!("{name} ({})", record.actor)),
            title: format_title(&record.action, &parameters),
            parameters_text: self.format_value("", &parameters)?,
            result_text: self.format_value(get_result_name(&record.action), &result)?,
            record,
        })
    }
}

/// Returns the entries that have all words of `text`, newest first.
#[derive(Deserialize, Serialize)]
pub struct ListAuditRecords {
    pub text: String,
    pub page_index: u32,
}

impl Query for ListAuditRecords {
    type Output = Paged<AuditEntry>;

    fn run(self, treasury: &Treasury, _: i64) -> anyhow::Result<Self::Output> {
        let staff_names = StaffAccounts::new(treasury)
            .list_staff()?
            .into_iter()
            .map(|account| (account.login, account.name))
            .collect();
        let mut formatter = RecordFormatter {
            treasury,
            currency: Prices::new(treasury).find_currency()?,
            staff_names,
            members: HashMap::new(),
        };
        let pattern = SearchPattern::new(&self.text);
        let is_match =
            |AuditEntry { record, local_time, actor_text, title, parameters_text, result_text }: &AuditEntry| {
                pattern.matches(&format!(
                    "{local_time} {actor_text} {title} {} {parameters_text} {result_text}",
                    record.action
                ))
            };
        let entries = AuditLog::new(treasury).iterate_audit_records().map(|record| formatter.format_record(record?));
        itertools::process_results(entries, |entries| Paged::select(entries.filter(is_match), self.page_index))
    }
}
