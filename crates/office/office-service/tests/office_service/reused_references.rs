//! Bank files whose references or balances coincide.

use cowbridge_bank::{CsvMapping, format_creditor_reference};
use cowbridge_office_service::bank::{ImportBankFile, SaveBankMapping};
use cowbridge_office_service::reports::ListUnmatchedGrants;
use cowbridge_office_service::restore::MatchGrant;
use cowbridge_protocol::ChargerId;
use cowbridge_treasury::Account::{Bank, PrepaidCredit, UncollectedCredit};

use crate::cooperative::{Cooperative, build_file};
use crate::lost_decisions::{collect_by_phone, finish_restore};

/// Both members have a phone.
pub fn create_cooperative() -> Cooperative {
    let mut cooperative = Cooperative::new(2);
    let mapping = CsvMapping {
        date_column: "date".into(),
        amount_column: "amount".into(),
        id_column: Some("id".into()),
        text_column: Some("text".into()),
        ..CsvMapping::default()
    };
    cooperative.call(SaveBankMapping { name: "local".into(), mapping });
    (0..2).for_each(|member| _ = cooperative.try_collect(member, ChargerId(0)).unwrap());
    cooperative
}

/// Each row is a day of December 2026, an ID, an amount, the paying member and a balance.
pub fn import_rows(cooperative: &Cooperative, rows: &[(u32, &str, i32, usize, &str)]) {
    let format_row = |(day, id, amount, member, balance): &(u32, &str, i32, usize, &str)| {
        let reference = format_creditor_reference(&format!("M{member}"));
        format!("2026-12-{day:02};{id};{amount};{reference} for {amount};{balance}\n")
    };
    let text = format!("date;id;amount;text;balance\n{}", String::from_iter(rows.iter().map(format_row)));
    cooperative.call(ImportBankFile { file: build_file(&text), mapping: None });
}

#[test]
fn overlapping_file_that_ends_at_an_earlier_opening_balance_is_not_consecutive() {
    for id in ["B", "RENUMBERED"] {
        let mut cooperative = create_cooperative();
        import_rows(&cooperative, &[(2, "B", 4, 0, "14")]);
        import_rows(&cooperative, &[(1, "A", 8, 1, "10"), (2, id, 4, 0, "14"), (3, "C", -4, 9, "10")]);
        assert_eq!(collect_by_phone(&mut cooperative, 0).amount_wh, 10_000, "id={id}");
        if id == "B" {
            assert_eq!(cooperative.get_balances_minor([UncollectedCredit, PrepaidCredit]), [-800, -400]);
        }
    }
}

#[test]
fn payments_with_one_reference_are_each_credited_once_if_a_restore_swaps_their_order() {
    for (other_member, is_imported_first) in [(0, true), (0, false), (1, true), (1, false)] {
        let (mut cooperative, rows) = (create_cooperative(), [(1, "1", 8, 0, ""), (1, "1", 4, other_member, "")]);
        let import_swapped = |cooperative: &Cooperative| rows.rchunks(1).for_each(|row| import_rows(cooperative, row));
        cooperative.back_up_office();
        import_rows(&cooperative, &rows[..1]);
        assert_eq!(collect_by_phone(&mut cooperative, 0).amount_wh, 20_000);
        cooperative.spread_updates();
        cooperative.restore_office("office", &["backup"]);
        is_imported_first.then(|| import_swapped(&cooperative));
        (0..2).for_each(|_| _ = cooperative.spread_updates());
        import_swapped(&cooperative);
        for grant in cooperative.call(ListUnmatchedGrants) {
            cooperative.call(MatchGrant {
                record: grant.record,
                reference: "2026-12-01/C/1#2".into(),
                repaid_minor: None,
            });
        }
        finish_restore(&cooperative);
        let case = format!("other_member={other_member}, is_imported_first={is_imported_first}");
        let amounts_wh = [other_member; 2].map(|member| collect_by_phone(&mut cooperative, member).amount_wh);
        assert_eq!(amounts_wh, [10_000, 0], "{case}");
        assert_eq!(
            cooperative.get_balances_minor([Bank, UncollectedCredit, PrepaidCredit]),
            [1_200, 0, -1_200],
            "{case}"
        );
    }
}
