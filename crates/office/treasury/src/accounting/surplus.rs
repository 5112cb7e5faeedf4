//! Credit that a member has got twice. A signed grant stays spendable, so they owe its value, as after a chargeback.
//!
//! Its price is that of its cause, and so does not depend on when the office learns of it.

use std::collections::BTreeMap;

use cowbridge_balance::{Lot, Lots};
use cowbridge_protocol::{ChargerId, DriverId};

use crate::accounting::inflows::Inflows;
use crate::accounting::money::scale_rounded;
use crate::{DisputedForgiveness, ForgivenDebts, Positions, Prices, Result, Treasury};

#[derive(Clone, Copy)]
pub struct SurplusCredit<'a> {
    treasury: &'a Treasury,
}

impl<'a> SurplusCredit<'a> {
    pub fn new(treasury: &'a Treasury) -> Self {
        Self { treasury }
    }

    /// Returns the tariff of the driver's last session at `charger`.
    fn find_last_tariff(self, driver: DriverId, charger: ChargerId) -> Result<Option<u32>> {
        let sql = "SELECT tariff FROM sessions INDEXED BY sessions_by_driver
                   WHERE period IN (SELECT period FROM all_periods) AND driver = ? AND charger = ? ORDER BY sequence DESC LIMIT 1";
        self.treasury.find_row(sql, (driver, charger))
    }

    /// Returns the price of the driver's last purchase before their first grant of `kind` that is for `charger` or for
    /// none.
    fn find_purchase_price(self, driver: DriverId, kind: &str, charger: Option<ChargerId>) -> Result<Option<u32>> {
        let sql = "SELECT min(record) FROM grants WHERE driver = ? AND (kind = ? OR stranded_at = ?)";
        let (first_record,): (Option<i64>,) = self.treasury.query_row(sql, (driver, kind, charger))?;
        let inflows = Inflows::new(self.treasury).list_inflows(driver)?;
        let purchase =
            inflows.iter().rfind(|it| !it.is_make_good && it.energy_wh > 0 && Some(it.record) < first_record);
        Ok(purchase.map(|it| scale_rounded(it.value_minor, 1_000, it.energy_wh) as u32))
    }

    /// Returns the price of the driver's first make-good for credit in doubt at `charger`.
    fn find_compensation_price(self, driver: DriverId, charger: ChargerId) -> Result<Option<u32>> {
        let sql = "SELECT (1000 * value_minor + amount_wh / 2) / amount_wh FROM doubt_make_goods CROSS JOIN payments ON id = payment
                   WHERE doubt_make_goods.driver = ? AND charger = ? AND void_kind IS NULL ORDER BY id LIMIT 1";
        self.treasury.find_row(sql, (driver, charger))
    }

    /// Replaces each driver's surplus credit. It has three causes:
    ///
    /// - `replaced_wh`: outflows, replacements, settlements and compensations have taken more than there was at a charger.
    /// - `excess_grants_wh`: closes have returned, or vouchers have repaid, what a grant has forgiven.
    /// - `disputed`: disputes have returned what is forgiven.
    ///
    /// The energy of the last two no longer counts as forgiven.
    pub fn store_surplus_credit(
        self,
        replaced_wh: BTreeMap<(DriverId, ChargerId), i64>,
        mut excess_grants_wh: BTreeMap<DriverId, i64>,
        disputed: Vec<DisputedForgiveness>,
    ) -> Result<()> {
        let tariffs = Prices::new(self.treasury).load_tariffs()?;
        let get_price = |tariff| tariffs.get_by_id(tariff).price_minor_per_kwh;
        let mut surpluses = BTreeMap::<DriverId, Lots>::new();
        let mut add_surplus = |driver, energy_wh, price: Option<u32>| {
            surpluses.entry(driver).or_default().append([Lot::from_price(energy_wh, price.unwrap_or(get_price(1)))]);
        };
        for ((driver, charger), energy_wh) in replaced_wh {
            let price = match self.find_last_tariff(driver, charger)? {
                Some(tariff) => Some(get_price(tariff)),
                None => (self.find_purchase_price(driver, "settlement", Some(charger))?)
                    .or(self.find_compensation_price(driver, charger)?),
            };
            add_surplus(driver, energy_wh, price);
        }
        for (&driver, &energy_wh) in &excess_grants_wh {
            add_surplus(driver, energy_wh, self.find_purchase_price(driver, "forgiveness", None)?);
        }
        for DisputedForgiveness { driver, energy_wh, forgiven_wh, tariff } in disputed {
            let excess_wh = excess_grants_wh.entry(driver).or_default();
            let energy_wh = energy_wh.min(forgiven_wh - *excess_wh).max(0);
            *excess_wh += energy_wh;
            add_surplus(driver, energy_wh, Some(get_price(tariff)));
        }
        ForgivenDebts::new(self.treasury).store_excess_forgiveness(&excess_grants_wh)?;
        self.store_lots(surpluses)
    }

    fn store_lots(self, mut surpluses: BTreeMap<DriverId, Lots>) -> Result<()> {
        let mut stored = BTreeMap::new();
        for (driver, json, upgraded_json) in
            self.treasury.query_rows::<(DriverId, String, String)>("SELECT * FROM surplus_credit", [])?
        {
            let lots = surpluses.entry(driver).or_default();
            let upgraded = serde_json::from_str::<Lots>(&upgraded_json)?.take_oldest(lots.sum_energy_wh());
            lots.take_oldest(upgraded.sum_energy_wh());
            lots.prepend(upgraded);
            stored.insert(driver, json);
        }
        for (driver, lots) in surpluses {
            let json = serde_json::to_string(&lots)?;
            if stored.get(&driver) != Some(&json) {
                let sql =
                    "INSERT INTO surplus_credit (driver, lots) VALUES (?1, ?2) ON CONFLICT DO UPDATE SET lots = ?2";
                self.treasury.execute(sql, (driver, json))?;
                Positions::new(self.treasury).mark_driver(driver)?;
            }
        }
        Ok(())
    }
}
