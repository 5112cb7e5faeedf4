//! The fuzz targets of this crate on seeded random input.

use cowbridge_harness::fuzzing::run_on_random_bytes;

#[test]
fn audit_remarks_on_every_wrong_signed_share() {
    run_on_random_bytes(|bytes| _ = cowbridge_fuzz::fuzz_audit_file(bytes), 2_000, 100);
}

#[test]
fn edited_bank_file_is_read_reproducibly() {
    run_on_random_bytes(|bytes| _ = cowbridge_fuzz::fuzz_bank_file(bytes), 2_000, 60);
}

#[test]
fn accepted_message_file_can_be_formatted() {
    run_on_random_bytes(|bytes| _ = cowbridge_fuzz::fuzz_message_file(bytes), 500, 60);
}

#[test]
fn accepted_road_has_a_valid_season() {
    run_on_random_bytes(|bytes| _ = cowbridge_fuzz::fuzz_road_file(bytes), 2_000, 40);
}

#[test]
fn odd_station_messages_bill_no_more_than_the_payment() {
    run_on_random_bytes(|bytes| _ = cowbridge_fuzz::fuzz_station_messages(bytes), 300, 400);
}

#[test]
fn charger_sells_after_an_edited_certified_snapshot() {
    run_on_random_bytes(|bytes| _ = cowbridge_fuzz::fuzz_valley_snapshot(bytes), 300, 20);
}

#[test]
fn only_the_issued_voucher_code_gives_credit() {
    run_on_random_bytes(|bytes| _ = cowbridge_fuzz::fuzz_voucher_text(bytes), 500, 40);
}

#[test]
fn refused_wallet_backup_keeps_the_key() {
    run_on_random_bytes(|bytes| _ = cowbridge_fuzz::fuzz_wallet_backup(bytes), 500, 40);
}

#[test]
fn websocket_messages_do_not_depend_on_the_reads() {
    run_on_random_bytes(|bytes| _ = cowbridge_fuzz::fuzz_websocket_frames(bytes), 5_000, 60);
}
