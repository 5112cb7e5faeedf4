//! Random payments, chargebacks and moves after the last backup, which the treasurer repeats after a restore.

use std::collections::HashMap;

use cowbridge_office_service::bank_decisions::{AssignTransaction, UndoDecision};
use cowbridge_office_service::money::ChargeBack;
use cowbridge_office_service::reports::{GetStatement, ListUnmatchedGrants};
use cowbridge_office_service::restore::{MatchGrant, MatchSuggestedGrants, Resume};
use cowbridge_protocol::RecordNumber;
use cowbridge_treasury::Account::*;
use cowbridge_treasury::Grant;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

use crate::cooperative::Cooperative;
use crate::lost_decisions::{collect_by_phone, release_all_payments};
use crate::reused_references::{create_cooperative, import_rows};

#[derive(Clone, Copy, Debug)]
enum Decision {
    Import { day: u32, amount: i32, member: usize },
    ChargeBack { day: u32 },
    Move { day: u32, member: usize },
}

fn apply_decision(cooperative: &Cooperative, decision: Decision) {
    let format_id = |day| format!("2026-12-{day:02}/C/{day}");
    match decision {
        Decision::Import { day, amount, member } => {
            import_rows(cooperative, &[(day, &day.to_string(), amount, member, "")])
        }
        Decision::ChargeBack { day } => _ = cooperative.call(ChargeBack { reference: format_id(day) }),
        Decision::Move { day, member } => {
            cooperative.call(UndoDecision { id: format_id(day) });
            cooperative.call(AssignTransaction {
                id: format_id(day),
                member: format!("M{member}"),
                remembers_payer: false,
            });
        }
    }
}

/// Returns each member's granted energy after a last collection, and what the cooperative owes all members.
fn sum_positions(cooperative: &mut Cooperative) -> ([i64; 2], [i64; 5]) {
    let granted_wh = [0, 1].map(|member| {
        collect_by_phone(cooperative, member);
        cooperative.get_statement(member, None).balance.granted_wh
    });
    let [bank, debt, credit, refunds, uncollected, losses, gifts] = cooperative.get_balances_minor([
        Bank,
        Chargebacks,
        PrepaidCredit,
        RefundsOwed,
        UncollectedCredit,
        Losses,
        MakeGoods,
    ]);
    assert_eq!(credit, -(granted_wh[0] + granted_wh[1]) / 25, "each kWh is worth 0.40");
    (granted_wh, [bank, debt + credit + refunds, uncollected, losses, gifts])
}

/// Returns the member and the bank transaction of each grant.
fn list_transactions_by_record(cooperative: &Cooperative) -> HashMap<RecordNumber, (String, String)> {
    let database = rusqlite::Connection::open(cooperative.get_directory().get_database_path()).unwrap();
    let mut statement = database.prepare("SELECT record, member_id, reference FROM payments WHERE record > 0").unwrap();
    let rows = statement.query_map([], |row| <(i64, String, String)>::try_from(row)).unwrap().map(Result::unwrap);
    rows.map(|(record, member, reference)| (record as RecordNumber, (member, strip_number(&reference).into())))
        .collect()
}

/// A transaction that is assigned again after its collection has the references `ID~2`, `ID~3` and so on. The restored
/// office may know of fewer such collections than the lost one, so the treasurer matches their grants.
fn strip_number(reference: &str) -> &str {
    reference.split_once('~').map_or(reference, |(id, _)| id)
}

fn run_history(seed: u64) {
    let (mut cooperative, mut random) = (create_cooperative(), ChaCha8Rng::seed_from_u64(seed));
    let (mut decisions, mut credited_days, backup_step) = (Vec::new(), Vec::new(), random.random_range(0..4));
    let mut moved_days = Vec::new();
    for step in 0..10 {
        if step == backup_step {
            cooperative.back_up_office();
            decisions.clear();
        }
        let (member, index) = (random.random_range(0..2), random.random_range(0..credited_days.len().max(1)));
        let decision = match random.random_range(0..4) {
            0 if !credited_days.is_empty() => Decision::ChargeBack { day: credited_days.swap_remove(index) },
            1 if !credited_days.is_empty() => {
                Decision::Move { day: *moved_days.push_mut(credited_days[index]), member }
            }
            _ => {
                credited_days.push(step + 1);
                Decision::Import { day: step + 1, amount: 4 * random.random_range(1..5), member }
            }
        };
        apply_decision(&cooperative, decision);
        decisions.push(decision);
        (0..2).filter(|_| random.random_bool(0.6)).for_each(|member| _ = collect_by_phone(&mut cooperative, member));
    }
    let expected = sum_positions(&mut cooperative);
    let transactions = list_transactions_by_record(&cooperative);
    cooperative.spread_updates();
    cooperative.restore_office("office", &["backup"]);
    let return_index = random.random_range(0..=decisions.len());
    for (index, &decision) in decisions.iter().enumerate() {
        (index == return_index).then(|| cooperative.spread_updates());
        apply_decision(&cooperative, decision);
    }
    cooperative.spread_updates();
    let case = format!("seed={seed}, return_index={return_index}, decisions={decisions:?}");
    let is_moved = |id: &str| moved_days.iter().any(|day| id.ends_with(&format!("/C/{day}")));
    for Grant { record, .. } in cooperative.call(ListUnmatchedGrants) {
        assert!(is_moved(&transactions[&record].1), "record={record} has no exact match: {case}");
    }
    cooperative.call(MatchSuggestedGrants);
    for Grant { record, .. } in cooperative.call(ListUnmatchedGrants) {
        let (member, id) = &transactions[&record];
        let payments = cooperative.call(GetStatement { member: member.clone(), period: None }).payments;
        let reference = payments.into_iter().map(|row| row.reference).rfind(|reference| strip_number(reference) == id);
        cooperative
            .try_call(MatchGrant { record, reference: reference.expect(&case), repaid_minor: None })
            .expect(&case);
    }
    cooperative.try_call(Resume::default()).expect(&case);
    release_all_payments(&cooperative);
    assert_eq!(sum_positions(&mut cooperative), expected, "{case}");
}

#[test]
fn repeated_decisions_give_each_member_the_same_credit() {
    (0..24).into_par_iter().for_each(run_history);
}
