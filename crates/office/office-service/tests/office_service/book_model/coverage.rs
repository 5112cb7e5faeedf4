//! Every request of the office is generated, or excluded with a reason. A new one does not compile until it is listed.

use cowbridge_office_service::Action;

macro_rules! classify_actions {
    (generated: $($generated:ident)*; $($reason:literal: $($excluded:ident)*;)*) => {
        /// The default seeds must run each of these.
        pub const GENERATED_ACTIONS: &[&str] = &[$(stringify!($generated)),*];

        /// Returns why no history has `action`, or `None` if one may.
        pub fn find_exclusion(action: &Action) -> Option<&'static str> {
            match action {
                $(Action::$generated(_))|* => None,
                $($(Action::$excluded(_))|* => Some($reason),)*
            }
        }
    };
}

classify_actions! {
    generated:
        ImportPayments Collect DeliverPayments TopUp MakeGood MakeGoodAll VoidPayment ChargeBack RefundPayment
        IssueVouchers PrintVouchers DecideVouchers SettleVouchers OpenDispute ResolveDispute
        ReplacePhone RotateKey Block CloseAccount RefundAccount AddPhone ChangePhone RemovePhone
        SignAllowances RevokeAllowances SetPrice SetHostRate ImportHostRates ImportChargers CorrectPayout
        ClosePeriod MarkPaid RunDuties DeclareOutage BackUp SetMirror
        AbandonLogs ScheduleRetirement AcceptAuthorizedSales DecideLateSales;

    "it changes nothing":
        ListAllowances ListAuditRecords CheckBankBalance FindBankAccount GetBankTransaction GetPaymentFile ListBankImports
        ListBankMappings ListPaymentFiles ListPaymentInstructions ListTransfers ListUnmatchedTransactions PlanTransfers
        SuggestBankMapping FindDispute ListDisputes ListFleet GetHealth ListServiceItems ListHostRates InspectMember
        ListMemberCredit ListPendingSessions ListInvitations GetPassphrase ListLanguages BuildStatements FindSession
        GetBacklog GetCharger GetJournal GetOfficeState GetPaymentInstructions ListChargers ListLags ListOpenItems
        ListStatements ListStoppedChargers ListTariffs SearchMembers SearchPayments SearchStatements GetMemberAccount
        ListOutages ExportHostFile GetHostFile FindSharedAccount GetPublication ExportCdrs ExportJournal ExportStatements
        GetCurrency GetMember GetPayer GetStatement GetStatus ListMakeGoods ListPayables ListPayouts ListStrandedCredit
        ListUnmatchedGrants Reconcile SummarizeBooks GetPayoutHold GetRestoreStatus ListHeldPayments ListOwedGrants
        ListLateSales ListRoads ListStaff LogIn ResolveCredential ListNamedTariffs GetValidatorPolicy ListValidators
        ListVoucherBatches ListVoucherSellers ListVouchers;

    "it changes no amount that a member or a host is due":
        SetOrganization SetLanguage SetBankAccount ImportBankAccounts SaveBankMapping AddStaff ChangePassword
        ResetPassword SetRole ActivateFormat PublishRelease WithdrawRelease ImportRoads RemoveRoad CancelOutage
        CancelRetirement ForceStart ClosePlans PublishPlan SetAutomaticPlans CreateInvitation InviteNewMembers
        RevokeInvitation InvitePhone InviteOwnPhone RevokePhoneInvitation;

    "only the fixture calls it, before the first step":
        ImportMembers EnrollCharger;

    "it signs the same records as Collect, ReplacePhone, AddPhone or SignAllowances":
        EnrollDriver RedeemInvitation PlanAllowances;

    "it needs a bank's own view of the payments, which `bank_histories` has":
        ImportBankFile CreatePaymentFile AcceptDifference AssignTransaction ConfirmOrder DismissTransaction LinkDebit
        MergeTransactions RejectOrder ReturnTransaction SeparateTransactions SplitTransaction UndoDecision;

    "it needs a restore without a mirror, whose books `lost_histories` and `clerk_histories` check":
        ConfirmDecisions ConfirmPayouts ConfirmRestoreDate MatchGrant MatchSuggestedGrants RecordLostTransfer
        ReleaseAllPayments ReleasePayments Resume ReceiveRecords;

    "it needs a convicted charger, which `random_histories` has":
        ReleasePayout;

    "the model has no time windows and no scheduled prices; `tariffs` and `prices` check their amounts":
        SetTariff AssignTariff ImportTariffs WithdrawTariff WithdrawPrice;

    "the generator has no online wallet and no seventh charger; `reserves` and `new_logs` check their amounts":
        GrantReserve ReplaceCharger;
}
