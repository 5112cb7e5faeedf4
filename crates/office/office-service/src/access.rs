//! Which console accounts may make which requests.

use cowbridge_treasury::{Role, StaffAccounts, Treasury};

use crate::audit_view::format_action;
use crate::{Action, Actor, Context, ErrorKind, OfficeDirectory, ServiceError};

impl Action {
    /// Returns whether the action changes nothing. Such a command reads the office's memory, and is not audited.
    pub fn is_read_only(&self) -> bool {
        self.is_query()
            || matches!(
                self,
                Self::GetHealth(_)
                    | Self::GetPublication(_)
                    | Self::InspectMember(_)
                    | Self::ListAllowances(_)
                    | Self::GetValidatorPolicy(_)
                    | Self::ListFleet(_)
                    | Self::ListMemberCredit(_)
                    | Self::ListRoads(_)
                    | Self::ListServiceItems(_)
                    | Self::ListOutages(_)
                    | Self::ListHostRates(_)
                    | Self::ListNamedTariffs(_)
                    | Self::ListValidators(_)
                    | Self::ListPendingSessions(_)
            )
    }

    /// Returns whether the action reveals a key or accesses a path of the caller's choice.
    fn needs_shell(&self) -> bool {
        use Action::{BackUp, ExportCdrs, ExportJournal, ExportStatements, GetPassphrase, SetMirror};
        matches!(self, BackUp(_) | GetPassphrase(_) | SetMirror(_))
            || matches!(self, ExportCdrs(_) | ExportJournal(_) | ExportStatements(_) | Self::ExportHostFile(_))
            || matches!(self, Self::PublishPlan(plan) if plan.history.is_some() || plan.slices.is_some())
            || matches!(self, Self::PlanAllowances(request) if request.history.is_some())
    }

    /// Returns `None` for the requests that precede a login. A change that is not listed needs the treasurer. So do
    /// some uses of a listed one: see [`Context::require_treasurer`].
    fn get_required_role(&self) -> Option<Role> {
        Some(match self {
            Self::LogIn(_) | Self::ResolveCredential(_) => return None,
            Self::ChangePassword(_) => Role::Viewer,
            Self::AddPhone(_)
            | Self::AssignTransaction(_)
            | Self::Block(_)
            | Self::ChangePhone(_)
            | Self::Collect(_)
            | Self::CreateInvitation(_)
            | Self::DecideVouchers(_)
            | Self::GrantReserve(_)
            | Self::ImportBankFile(_)
            | Self::ImportMembers(_)
            | Self::InviteNewMembers(_)
            | Self::InvitePhone(_)
            | Self::MergeTransactions(_)
            | Self::OpenDispute(_)
            | Self::RemovePhone(_)
            | Self::ReplacePhone(_)
            | Self::RevokeInvitation(_)
            | Self::RevokePhoneInvitation(_)
            | Self::SeparateTransactions(_)
            | Self::SetLanguage(_) => Role::Desk,
            _ if self.is_read_only() => Role::Viewer,
            _ => Role::Treasurer,
        })
    }
}

fn forbid_request(message: String) -> anyhow::Result<()> {
    Err(ServiceError { kind: ErrorKind::Forbidden, message }.into())
}

fn require_role(treasury: &Treasury, login: &str, required_role: Role, action_name: &str) -> anyhow::Result<()> {
    if StaffAccounts::new(treasury).find_staff_account(login)?.and_then(|account| account.role) < Some(required_role) {
        return forbid_request(format!(
            "{} needs the role {}, which login={login} lacks",
            format_action(action_name),
            required_role.get_name()
        ));
    }
    Ok(())
}

pub(crate) fn authorize_action(directory: &OfficeDirectory, actor: &Actor, action: &Action) -> anyhow::Result<()> {
    let (Actor::Staff(login), Some(required_role)) = (actor, action.get_required_role()) else { return Ok(()) };
    if action.needs_shell() {
        return forbid_request(format!("{} is available only on the command line", action.get_name()));
    }
    require_role(&directory.open_treasury()?, login, required_role, action.get_name())
}

impl Context<'_> {
    /// For a command of the desk that, on the stored state, would have the `effect` of one of the treasurer's.
    pub(crate) fn require_treasurer(&self, effect: &str) -> anyhow::Result<()> {
        let Actor::Staff(login) = self.actor else { return Ok(()) };
        require_role(&self.books.treasury, login, Role::Treasurer, effect)
    }
}
