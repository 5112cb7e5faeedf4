//! The queries behind the console's pages.

use cowbridge_treasury::banking::{BankAccounts, BankTransactionRow, PaymentInstructions};
use cowbridge_treasury::{
    Backlog, ChargerDetails, ChargerIndex, ChargerRow, Currency, HostStatement, HostStatements, Journal, LagDay,
    MemberRow, MemberStatement, NetworkReports, OpenItems, Organization, Overviews, Paged, PaymentMatch, Payments,
    PeriodRow, Prices, SearchPattern, Searcher, SessionKey, SessionRow, Standing, StatementSummary, Statements, Status,
    TariffRow, Treasury, TreasuryError, count_page_rows,
};
use serde::{Deserialize, Serialize};

use crate::Query;

/// Implements [`Query`] by an expression over the request and the treasury.
macro_rules! implement_query {
    ($name:ident -> $output:ty, |$request:pat_param, $treasury:ident $(, $time:ident)?| $body:expr) => {
        impl Query for $name {
            type Output = $output;

            fn run(self, $treasury: &Treasury, _time: i64) -> anyhow::Result<$output> {
                let $request = self;
                $(let $time = _time;)?
                Ok($body)
            }
        }
    };
}

#[derive(Deserialize, Serialize)]
pub struct GetOfficeState;

/// What every page shows.
#[derive(Deserialize, Serialize)]
pub struct OfficeState {
    pub status: Status,
    pub currency: Option<Currency>,
    pub organization: Organization,
    /// Newest first. The first is open.
    pub periods: Vec<PeriodRow>,
}

implement_query!(GetOfficeState -> OfficeState, |_, treasury| OfficeState {
    status: NetworkReports::new(treasury).get_status()?,
    currency: Prices::new(treasury).find_currency()?,
    organization: HostStatements::new(treasury).get_organization()?,
    periods: Overviews::new(treasury).list_periods()?,
});

#[derive(Deserialize, Serialize)]
pub struct GetBacklog;

implement_query!(GetBacklog -> Backlog, |_, treasury, time| Overviews::new(treasury).get_backlog(time)?);

#[derive(Deserialize, Serialize)]
pub struct SearchMembers {
    pub text: String,
    pub page_index: u32,
}

implement_query!(SearchMembers -> Paged<MemberRow>, |request, treasury| {
    Searcher::new(treasury).search_members(&request.text, request.page_index)?
});

/// Returns bank transactions, and payments from other sources.
#[derive(Deserialize, Serialize)]
pub struct SearchPayments {
    pub text: String,
    pub page_index: u32,
}

implement_query!(SearchPayments -> (Paged<BankTransactionRow>, Vec<PaymentMatch>), |request, treasury| {
    (Searcher::new(treasury).search_transactions(&request.text, request.page_index)?, Searcher::new(treasury).search_payments(&request.text)?)
});

#[derive(Deserialize, Serialize)]
pub struct GetPaymentInstructions {
    pub member: String,
}

implement_query!(GetPaymentInstructions -> PaymentInstructions, |request, treasury| {
    BankAccounts::new(treasury).get_payment_instructions(&Payments::new(treasury).get_member_id(&request.member)?)?
});

#[derive(Deserialize, Serialize)]
pub struct ListOpenItems {
    pub member: String,
}

implement_query!(ListOpenItems -> OpenItems, |request, treasury| Overviews::new(treasury).list_open_items(&request.member)?);

/// Returns a session whose payment is final.
#[derive(Deserialize, Serialize)]
pub struct FindSession(pub SessionKey);

implement_query!(FindSession -> Option<SessionRow>, |Self(key), treasury| {
    Statements::new(treasury).find_session(&key.resolve_name(treasury)?.charger, key.sequence)?
});

#[derive(Deserialize, Serialize)]
pub struct ListTariffs;

implement_query!(ListTariffs -> Vec<TariffRow>, |_, treasury, time| Prices::new(treasury).list_tariffs(time)?);

#[derive(Deserialize, Serialize)]
pub struct ListChargers;

implement_query!(ListChargers -> Vec<ChargerRow>, |_, treasury| NetworkReports::new(treasury).list_chargers()?);

#[derive(Deserialize, Serialize)]
pub struct GetCharger {
    pub name: String,
}

implement_query!(GetCharger -> ChargerDetails, |Self { name }, treasury| {
    let name = ChargerIndex::new(treasury).find_charger(&name)?.map_or(name, |(_, name)| name);
    let row = NetworkReports::new(treasury).list_chargers()?.into_iter().find(|row| row.name == name);
    Overviews::new(treasury).describe_charger(row.ok_or(TreasuryError::UnknownCharger(name))?)?
});

/// Returns the convicted and retired chargers.
#[derive(Deserialize, Serialize)]
pub struct ListStoppedChargers;

implement_query!(ListStoppedChargers -> Vec<ChargerDetails>, |_, treasury| {
    let rows = NetworkReports::new(treasury).list_chargers()?.into_iter().filter(|row| row.standing != Standing::Good);
    rows.map(|row| Overviews::new(treasury).describe_charger(row)).collect::<Result<_, _>>()?
});

#[derive(Deserialize, Serialize)]
pub struct ListLags {
    pub day_count: u32,
}

implement_query!(ListLags -> Vec<LagDay>, |request, treasury| NetworkReports::new(treasury).list_lags(request.day_count)?);

/// Returns a period's journal as CSV.
#[derive(Deserialize, Serialize)]
pub struct GetJournal {
    pub period: u32,
}

implement_query!(GetJournal -> String, |request, treasury| {
    let mut csv = Vec::new();
    Journal::new(treasury).export_journal(Some(request.period), &mut csv)?;
    String::from_utf8(csv)?
});

/// Returns all statements of a closed period.
#[derive(Deserialize, Serialize)]
pub struct ListStatements {
    pub period: u32,
}

implement_query!(ListStatements -> Vec<StatementSummary>, |request, treasury| {
    HostStatements::new(treasury).list_statements(request.period, |_| true, usize::MAX)?
});

/// Returns the statements of a closed period whose name, member or number matches `text`.
#[derive(Deserialize, Serialize)]
pub struct SearchStatements {
    pub period: u32,
    pub text: String,
    /// Each of these must be equal, if it is given.
    pub number: Option<u64>,
    pub member: Option<String>,
    pub page_index: u32,
}

implement_query!(SearchStatements -> Paged<StatementSummary>, |request, treasury| {
    let pattern = SearchPattern::new(&request.text);
    let is_match = |StatementSummary { number, member, name, .. }: &StatementSummary| {
        request.number.is_none_or(|expected| expected == *number)
            && (request.member.is_none() || request.member == *member)
            && pattern.matches(&format!("{number} {} {}", member.as_deref().unwrap_or_default(), name.as_deref().unwrap_or_default()))
    };
    let is_unique = request.number.is_some() || request.member.is_some();
    let max_count = if is_unique { 1 } else { count_page_rows(request.page_index) };
    Paged::select(HostStatements::new(treasury).list_statements(request.period, is_match, max_count)?, request.page_index)
});

/// Returns the statement of each summary that [`ListStatements`] has returned.
#[derive(Deserialize, Serialize)]
pub struct BuildStatements {
    pub period: u32,
    pub summaries: Vec<StatementSummary>,
}

#[derive(Deserialize, Serialize)]
#[serde(untagged)]
pub enum IssuedStatement {
    Member(Box<MemberStatement>),
    Host(Box<HostStatement>),
}

impl IssuedStatement {
    pub(crate) fn build(treasury: &Treasury, period: u32, summary: &StatementSummary) -> anyhow::Result<Self> {
        Ok(match &summary.member {
            Some(member) => Self::Member(Statements::new(treasury).build_statement(member, Some(period))?.into()),
            None => Self::Host(HostStatements::new(treasury).build_host_statement(summary.number)?.into()),
        })
    }
}

implement_query!(BuildStatements -> Vec<IssuedStatement>, |Self { period, summaries }, treasury| {
    summaries.iter().map(|summary| IssuedStatement::build(treasury, period, summary)).collect::<Result<_, _>>()?
});
