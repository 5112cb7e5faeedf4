//! A member's sessions as far as the office knows them, final or not.

use cowbridge_office_service::inspection::{InspectMember, MemberActivity};
use cowbridge_office_service::reports::GetStatement;
use cowbridge_treasury::{MemberStatement, SessionRow};
use maud::{Markup, html};

use crate::view::View;
use crate::widgets::{Severity, render_badge};

#[derive(Clone, Copy, Eq, PartialEq)]
pub enum SessionState {
    /// The close has not reached the office, so energy and cost are upper bounds.
    Unclosed,
    /// The close has reached the office, and is not final.
    Pending,
    Final,
}

impl SessionState {
    pub fn render_badge(self) -> Markup {
        match self {
            Self::Unclosed => html! { (Self::Pending.render_badge()) small { "delivery not known" } },
            Self::Pending => render_badge(Severity::Warning, "pending"),
            Self::Final => render_badge(Severity::Success, "final"),
        }
    }

    /// Marks the energy or cost of a session in this state if it is only an upper bound.
    pub fn qualify_amount(self, amount: String) -> String {
        if self == Self::Unclosed { format!("at most {amount}") } else { amount }
    }
}

pub struct MemberHistory {
    pub final_statement: MemberStatement,
    /// `None` if the member has no phone, or the office cannot answer now.
    pub activity: Option<MemberActivity>,
}

impl MemberHistory {
    pub fn load(view: &View, member: String) -> anyhow::Result<Self> {
        let final_statement = view.query(GetStatement { member: member.clone(), period: None })?;
        let activity = Some(member).filter(|_| final_statement.member.has_phone()).and_then(|member| {
            view.query(InspectMember { member })
                .inspect_err(|error| tracing::info!(%error, "pending sessions are omitted"))
                .ok()
        });
        Ok(Self { final_statement, activity })
    }

    pub fn lacks_pending_sessions(&self) -> bool {
        self.activity.is_none() && self.final_statement.member.has_phone()
    }

    /// Returns the statement with the pending sessions.
    pub fn get_statement(&self) -> &MemberStatement {
        self.activity.as_ref().map_or(&self.final_statement, |activity| &activity.statement)
    }

    fn find_final_part(&self, session: &SessionRow) -> Option<&SessionRow> {
        self.final_statement
            .sessions
            .iter()
            .rfind(|row| row.sequence == session.sequence && row.charger == session.charger)
    }

    pub fn get_state(&self, session: &SessionRow) -> SessionState {
        match (session.duration_minutes, self.find_final_part(session).and_then(|row| row.duration_minutes)) {
            (None, _) => SessionState::Unclosed,
            (_, None) => SessionState::Pending,
            _ => SessionState::Final,
        }
    }

    /// Returns the energy of `session` that the final ledger has yet to deduct. It is negative for a pending return.
    pub fn compute_unbooked_wh(&self, session: &SessionRow) -> i64 {
        session.spent_wh - self.find_final_part(session).map_or(0, |row| row.spent_wh)
    }

    pub fn list_pending_sessions(&self) -> Vec<&SessionRow> {
        self.get_statement().sessions.iter().filter(|session| self.get_state(session) != SessionState::Final).collect()
    }
}
