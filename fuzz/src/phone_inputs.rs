//! What a driver gives a phone: vouchers and backups.

use arbitrary::{Result, Unstructured};
use cowbridge_harness::{Cooperative, VOUCHER_WH};
use cowbridge_phone::{BackupFile, PortableFile};
use cowbridge_protocol::codec::encode;
use cowbridge_protocol::{ChargerId, DriverId, VoucherCode, VoucherTicket};

use crate::mutation::{invert_bits, splice_bytes, splice_text};

const CHARGER: ChargerId = ChargerId(0);
const DRIVER: DriverId = DriverId(0);

/// A guest gets credit only for the issued code, and the unedited link always gives it.
pub fn fuzz_voucher_text(bytes: &[u8]) -> Result<()> {
    let (mut cooperative, input) = (Cooperative::default(), &mut Unstructured::new(bytes));
    let issued = cooperative.issue_vouchers(CHARGER, 2).remove(0);
    let link = issued.format_link("https://app.example.org");
    let text = match input.int_in_range(0..=2)? {
        0 => splice_text(input, &link)?,
        1 => splice_text(input, &issued.code.to_string())?,
        _ => input.arbitrary()?,
    };
    let Ok(ticket) = text.parse::<VoucherTicket>() else { return Ok(()) };
    let (code, guest) = (ticket.code, cooperative.add_phone());
    assert_eq!(code.to_string().parse::<VoucherCode>(), Ok(code));
    _ = cooperative.phones[guest].add_voucher(ticket);
    let paid_wh = cooperative.buy_energy(guest, CHARGER, 2 * VOUCHER_WH).map_or(0, |receipt| receipt.terms.paid_wh);
    assert!(paid_wh <= if code == issued.code { VOUCHER_WH } else { 0 }, "text={text:?}, paid_wh={paid_wh}");
    assert!(text != link || paid_wh == VOUCHER_WH, "paid_wh={paid_wh}");
    Ok(())
}

/// Edits the payload behind the checksum. A backup that is refused leaves the key of the phone unchanged.
pub fn fuzz_wallet_backup(bytes: &[u8]) -> Result<()> {
    let (mut cooperative, input) = (Cooperative::default(), &mut Unstructured::new(bytes));
    _ = BackupFile::decode_file(bytes);
    cooperative.buy_energy(DRIVER, CHARGER, 1_000).unwrap();
    let ticket = cooperative.issue_vouchers(CHARGER, 1).remove(0);
    cooperative.phones[DRIVER].add_voucher(ticket).unwrap();
    let mut payload = encode(&BackupFile::new(&cooperative.phones[DRIVER]));
    match input.arbitrary()? {
        true => payload = splice_bytes(input, &payload)?,
        false => invert_bits(input, &mut payload)?,
    }
    let target = cooperative.add_phone();
    let phone = &mut cooperative.phones[target];
    let own_key = phone.get_public_key();
    for backup in (1..=BackupFile::VERSION).filter_map(|version| BackupFile::decode_payload(version, &payload).ok()) {
        if phone.restore_wallet(&backup.wallet).is_err() {
            assert_eq!(phone.get_public_key(), own_key);
            break;
        }
        _ = (phone.restore_backup(&backup), phone.list_receipts(), phone.get_balance(0).get_total_wh());
    }
    Ok(())
}
