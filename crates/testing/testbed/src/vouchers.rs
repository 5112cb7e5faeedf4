//! Vouchers in a replay. With [`OfficeCommandKind::SellVouchers`](crate::OfficeCommandKind::SellVouchers), each enrolled
//! driver buys one top-up as a voucher, for the charger that would have got the largest part.

use cowbridge_audit as audit;
use cowbridge_office::{BatchOrder, VoucherIssuer, Vouchers};
use cowbridge_protocol::{RESERVE, TopUpRequest, VoucherTicket};

use crate::clerk::OfficeClerk;

impl OfficeClerk {
    /// Returns `None` if `request` is to be an ordinary top-up.
    pub(crate) fn sell_voucher(
        &mut self,
        driver: u32,
        request: &TopUpRequest,
        time: i64,
    ) -> anyhow::Result<Option<VoucherTicket>> {
        let is_own_voucher = |grant: &audit::Grant| (grant.driver, grant.kind) == (driver, audit::GrantKind::Voucher);
        if self.find_number(driver).is_none()
            || self.treasurer.is_restoring(time)
            || self.grants.iter().any(is_own_voucher)
        {
            return Ok(None);
        }
        let mut issuer = VoucherIssuer::new(&mut self.office);
        let parts_wh = request.parts_wh.iter().filter(|part| part.0 != RESERVE && issuer.check_charger(part.0).is_ok());
        let Some(&(charger, _)) = parts_wh.max_by_key(|part| part.1) else { return Ok(None) };
        let (amount_wh, seller) = (request.parts_wh.iter().map(|part| part.1).sum(), "Village Shop".into());
        issuer.issue_batch(
            &BatchOrder { charger, voucher_count: 1, amount_wh, value_minor: 2_000, seller, commission_minor: 0 },
            time,
        )?;
        self.grants.push(audit::Grant { time, driver, amount_wh: amount_wh.into(), kind: audit::GrantKind::Voucher });
        Ok(Vouchers::new(&self.office).build_ticket(self.office.get_next_record_number() - 1, 1))
    }
}
