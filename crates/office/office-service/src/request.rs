//! The requests that the office answers.

use cowbridge_protocol::PublicKey;
use cowbridge_treasury::Treasury;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::{Context, Invocation, ServiceError};

/// A request that needs the office itself. It runs alone, in one treasury transaction that an error rolls back.
///
/// A signature cannot be rolled back, so a command validates everything before it signs.
pub trait Command: Serialize {
    type Output: DeserializeOwned + Serialize;
    /// Set this only if `run` signs nothing and writes no file when [`Context::is_dry_run`] is set. The service rolls
    /// the transaction back.
    const SUPPORTS_DRY_RUN: bool = false;
    /// Only a command that signs nothing may run without the mirror.
    const NEEDS_MIRROR: bool = true;

    /// Returns the reference of the cash payment that `run` records. The service commits it before the signature, so that
    /// a grant which outlasts a failure gets its payment.
    fn find_cash_reference(&self) -> Option<&str> {
        None
    }

    fn run(self, context: &mut Context) -> anyhow::Result<Self::Output>;
}

/// A request that runs as a series of short transactions, so that apps and phones are served in between. It has no dry
/// run. An error leaves the earlier steps done, so a repetition must do only the rest.
pub trait Procedure: Serialize {
    type Output: DeserializeOwned + Serialize;

    fn run(self, invocation: &Invocation) -> anyhow::Result<Self::Output>;
}

/// A request that reads one snapshot of the treasury. It waits for no command, and needs no server.
pub trait Query {
    type Output: DeserializeOwned + Serialize;

    fn run(self, treasury: &Treasury, time: i64) -> anyhow::Result<Self::Output>;
}

#[derive(Clone, Debug, Deserialize, Eq, PartialEq, Serialize)]
pub enum Actor {
    /// The owner of the office's directory.
    Shell,
    /// The daemon, running its duties.
    Daemon,
    /// A console account, by its login.
    Staff(String),
    /// A wallet that has proven that it holds this key.
    Wallet(PublicKey),
}

#[derive(Deserialize, Serialize)]
pub struct Request {
    pub actor: Actor,
    /// Returns what the action would return, and changes nothing.
    pub is_dry_run: bool,
    pub action: Action,
}

pub type Response = Result<Reply, ServiceError>;

/// Pairs a [`Command`], [`Procedure`] or [`Query`] with its variant of [`Reply`].
pub trait Call: Into<Action> {
    type Output;

    fn extract_output(reply: Reply) -> Self::Output;
}

/// The service, or a connection to it.
pub trait Execute {
    fn execute(&self, request: Request) -> Response;

    fn call<C: Call>(&self, actor: Actor, call: C) -> Result<C::Output, ServiceError> {
        self.execute(Request { actor, is_dry_run: false, action: call.into() }).map(C::extract_output)
    }

    /// Like [`Self::call`], as a dry run.
    fn preview<C: Call>(&self, actor: Actor, call: C) -> Result<C::Output, ServiceError> {
        self.execute(Request { actor, is_dry_run: true, action: call.into() }).map(C::extract_output)
    }
}

/// Provides what each kind of request runs against.
pub(crate) trait Dispatcher {
    fn run_command<C: Command>(&self, command: C) -> anyhow::Result<C::Output>;

    fn run_procedure<P: Procedure>(&self, procedure: P) -> anyhow::Result<P::Output>;

    fn run_query<Q: Query>(&self, query: Q) -> anyhow::Result<Q::Output>;
}

macro_rules! define_actions {
    (@run Command, $dispatcher:ident, $request:ident) => { $dispatcher.run_command(*$request) };
    (@run Procedure, $dispatcher:ident, $request:ident) => { $dispatcher.run_procedure(*$request) };
    (@run Query, $dispatcher:ident, $request:ident) => { $dispatcher.run_query(*$request) };
    ($($kind:ident $module:ident::$name:ident,)*) => {
        #[derive(Deserialize, Serialize)]
        pub enum Action {
            $($name(Box<crate::$module::$name>),)*
        }

        #[derive(Deserialize, Serialize)]
        pub enum Reply {
            $($name(Box<<crate::$module::$name as $kind>::Output>),)*
        }

        impl Action {
            pub fn get_name(&self) -> &'static str {
                match self {
                    $(Self::$name(_) => stringify!($name),)*
                }
            }

            pub fn is_query(&self) -> bool {
                match self {
                    $(Self::$name(_) => stringify!($kind) == "Query",)*
                }
            }

            pub(crate) fn dispatch(self, dispatcher: &impl Dispatcher) -> anyhow::Result<Reply> {
                Ok(match self {
                    $(Self::$name(request) => Reply::$name(Box::new(define_actions!(@run $kind, dispatcher, request)?)),)*
                })
            }
        }

        $(
            impl From<crate::$module::$name> for Action {
                fn from(request: crate::$module::$name) -> Self {
                    Self::$name(Box::new(request))
                }
            }

            impl Call for crate::$module::$name {
                type Output = <Self as $kind>::Output;

                fn extract_output(reply: Reply) -> <Self as $kind>::Output {
                    match reply {
                        Reply::$name(output) => *output,
                        _ => unreachable!("`dispatch` returns the variant of its action"),
                    }
                }
            }
        )*
    };
}

// Sorted by module.
define_actions! {
    Command abandonment::AbandonLogs,

    Command accounts::Block,
    Command accounts::CloseAccount,
    Command accounts::Collect,
    Command reserves::GrantReserve,
    Command accounts::EnrollDriver,
    Command accounts::ReplacePhone,
    Command accounts::RotateKey,
    Command accounts::TopUp,

    Command allowance::ListAllowances,
    Command allowance::RevokeAllowances,
    Command allowance::SignAllowances,
    Command allowance_plan::PlanAllowances,

    Query audit_view::ListAuditRecords,

    Command backup::BackUp,
    Command backup::SetMirror,

    Query bank::CheckBankBalance,
    Command bank::CreatePaymentFile,
    Query bank::FindBankAccount,
    Query bank::GetBankTransaction,
    Query bank::GetPaymentFile,
    Command bank::ImportBankAccounts,
    Command bank::ImportBankFile,
    Query bank::ListBankImports,
    Query bank::ListBankMappings,
    Query bank::ListPaymentFiles,
    Query bank::ListPaymentInstructions,
    Query bank::ListTransfers,
    Query bank::ListUnmatchedTransactions,
    Query bank::PlanTransfers,
    Command bank::SaveBankMapping,
    Command bank::SetBankAccount,
    Query bank::SuggestBankMapping,

    Command bank_decisions::AcceptDifference,
    Command bank_decisions::AssignTransaction,
    Command bank_decisions::ConfirmOrder,
    Command bank_decisions::DismissTransaction,
    Command bank_decisions::LinkDebit,
    Command bank_decisions::MergeTransactions,
    Command bank_decisions::RejectOrder,
    Command bank_decisions::ReturnTransaction,
    Command bank_decisions::SeparateTransactions,
    Command bank_decisions::SplitTransaction,
    Command bank_decisions::UndoDecision,

    Command charger_keys::EnrollCharger,
    Command charger_replacement::ReplaceCharger,

    Query disputes::FindDispute,
    Query disputes::ListDisputes,
    Command disputes::OpenDispute,
    Command disputes::ResolveDispute,
    Procedure delivery::DeliverPayments,

    Procedure duties::RunDuties,

    Command fleet::ActivateFormat,
    Command fleet::ListFleet,
    Command health::GetHealth,
    Command service_list::ListServiceItems,

    Command host_rates::ImportHostRates,
    Command host_rates::ListHostRates,
    Command host_rates::SetHostRate,

    Command imports::ImportChargers,
    Command imports::ImportMembers,
    Command imports::ImportPayments,

    Command inspection::InspectMember,
    Command inspection::ListMemberCredit,
    Command inspection::ListPendingSessions,

    Command invitations::CreateInvitation,
    Command invitations::InviteNewMembers,
    Query invitations::ListInvitations,
    Command invitations::RedeemInvitation,
    Command invitations::RevokeInvitation,

    Command key_backup::GetPassphrase,

    Query languages::ListLanguages,
    Command languages::SetLanguage,

    Query lookup::BuildStatements,
    Query lookup::FindSession,
    Query lookup::GetBacklog,
    Query lookup::GetCharger,
    Query lookup::GetJournal,
    Query lookup::GetOfficeState,
    Query lookup::GetPaymentInstructions,
    Query lookup::ListChargers,
    Query lookup::ListLags,
    Query lookup::ListOpenItems,
    Query lookup::ListStatements,
    Query lookup::ListStoppedChargers,
    Query lookup::ListTariffs,
    Query lookup::SearchMembers,
    Query lookup::SearchPayments,
    Query lookup::SearchStatements,

    Query member_account::GetMemberAccount,

    Command money::ChargeBack,
    Command money::ClosePeriod,
    Command money::CorrectPayout,
    Command money::MakeGood,
    Command money::MakeGoodAll,
    Command money::MarkPaid,
    Command money::RefundAccount,
    Command money::RefundPayment,
    Command money::ReleasePayout,
    Command money::SetOrganization,
    Command money::VoidPayment,

    Command outages::CancelOutage,
    Command outages::DeclareOutage,
    Command outages::ListOutages,

    Query payout_audit::ExportHostFile,
    Query payout_audit::GetHostFile,

    Command phones::AddPhone,
    Command phones::ChangePhone,
    Query phones::FindSharedAccount,
    Command phones::InviteOwnPhone,
    Command phones::InvitePhone,
    Command phones::RemovePhone,
    Command phones::RevokePhoneInvitation,

    Command prices::SetPrice,
    Command prices::WithdrawPrice,

    Command releases::GetPublication,
    Command releases::PublishRelease,
    Command releases::WithdrawRelease,

    Query reports::ExportCdrs,
    Query reports::ExportJournal,
    Query reports::ExportStatements,
    Query reports::GetCurrency,
    Query reports::GetMember,
    Query reports::GetPayer,
    Query reports::GetStatement,
    Query reports::GetStatus,
    Query reports::ListMakeGoods,
    Query reports::ListPayables,
    Query reports::ListPayouts,
    Query reports::ListStrandedCredit,
    Query reports::ListUnmatchedGrants,
    Query reports::Reconcile,
    Query reports::SummarizeBooks,

    Command restore::ConfirmDecisions,
    Command restore::ConfirmPayouts,
    Command restore::ConfirmRestoreDate,
    Query restore::GetPayoutHold,
    Query restore::GetRestoreStatus,
    Query restore::ListHeldPayments,
    Query restore::ListOwedGrants,
    Command restore::MatchGrant,
    Command restore::MatchSuggestedGrants,
    Command restore::RecordLostTransfer,
    Command restore::ReleaseAllPayments,
    Command restore::ReleasePayments,
    Command restore::Resume,

    Command retirement::AcceptAuthorizedSales,
    Command retirement::CancelRetirement,
    Command retirement::DecideLateSales,
    Query retirement::ListLateSales,
    Command retirement::ScheduleRetirement,

    Command roads::ImportRoads,
    Command roads::ListRoads,
    Command roads::RemoveRoad,

    Command staff::AddStaff,
    Command staff::ChangePassword,
    Query staff::ListStaff,
    Query staff::LogIn,
    Command staff::ResetPassword,
    Query staff::ResolveCredential,
    Command staff::SetRole,

    Command tariffs::AssignTariff,
    Command tariffs::ImportTariffs,
    Command tariffs::ListNamedTariffs,
    Command tariffs::SetTariff,
    Command tariffs::WithdrawTariff,

    Command validators::ForceStart,
    Command validators::ClosePlans,
    Command validators::GetValidatorPolicy,
    Command validators::ListValidators,
    Command validators::PublishPlan,
    Command validators::SetAutomaticPlans,

    Command vouchers::DecideVouchers,
    Command vouchers::IssueVouchers,
    Query vouchers::ListVoucherBatches,
    Query vouchers::ListVoucherSellers,
    Query vouchers::ListVouchers,
    Command vouchers::PrintVouchers,
    Command vouchers::SettleVouchers,

    Command wallet_updates::ReceiveRecords,
}
