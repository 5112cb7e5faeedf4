//! What the books will show. Each projection makes the real bookings and rolls them back, so it cannot differ from them.

use cowbridge_office::{PendingClose, PendingSales, PendingSession};
use cowbridge_protocol::{ChargerId, DriverId};

use crate::accounting::sales::Session;
use crate::{MemberStatement, Positions, Prices, Result, Sales, Statements, Treasury};

#[derive(Clone, Copy)]
pub struct Projections<'a> {
    treasury: &'a Treasury,
}

impl<'a> Projections<'a> {
    pub fn new(treasury: &'a Treasury) -> Self {
        Self { treasury }
    }

    fn run_and_roll_back<T>(self, run: impl FnOnce() -> Result<T>) -> Result<T> {
        self.treasury.begin_transaction()?;
        let result = run();
        self.treasury.end_transaction(false).and(result)
    }

    /// Skips what the index already has.
    fn book_pending_sales(self, sales: &[(ChargerId, PendingSales)], time: i64) -> Result<()> {
        let (tariffs, mut sessions, mut late_closes) =
            (Prices::new(self.treasury).load_tariffs()?, Vec::new(), Vec::new());
        let find_booked =
            |key| self.treasury.find_row::<Session>("SELECT * FROM sessions WHERE charger = ? AND sequence = ?", key);
        for &(charger, ref sales) in sales {
            for &PendingSession {
                sequence, driver, start_time, paid_wh, returned_wh, duration_minutes, terms, ..
            } in &sales.sessions
            {
                if find_booked((charger, sequence))?.is_none() {
                    crate::SaleTermIndex::new(self.treasury).store_terms(charger, sequence, &terms)?;
                    let tariff = tariffs.find_session_id(start_time, time);
                    sessions.push(Session {
                        charger,
                        sequence,
                        driver,
                        start_time,
                        paid_wh,
                        tariff,
                        returned_wh,
                        duration_minutes,
                    });
                }
            }
            for &PendingClose { payment_sequence, returned_wh, duration_minutes, .. } in &sales.closes {
                let booked = find_booked((charger, payment_sequence))?.filter(|session| session.returned_wh.is_none());
                let (returned_wh, duration_minutes) = (Some(returned_wh), Some(duration_minutes));
                late_closes.extend(booked.map(|session| Session { returned_wh, duration_minutes, ..session }));
            }
        }
        if sessions.is_empty() && late_closes.is_empty() {
            Ok(())
        } else {
            Sales::new(self.treasury).book_sales(&sessions, &late_closes, time)?;
            crate::Payouts::new(self.treasury).accrue_payouts(time)?;
            Positions::new(self.treasury).update_positions(time)
        }
    }

    /// Returns the member's statement of all periods as it will be once the `sales` of each of their drivers are final.
    pub fn project_statement(
        self,
        member: &str,
        sales: &[Vec<(ChargerId, PendingSales)>],
        time: i64,
    ) -> Result<MemberStatement> {
        self.run_and_roll_back(|| {
            sales.iter().try_for_each(|sales| self.book_pending_sales(sales, time))?;
            Statements::new(self.treasury).build_statement(member, None)
        })
    }

    /// Returns what would be refunded if the driver's account were closed now, once `sales` are final.
    pub fn project_refund_minor(self, driver: DriverId, sales: &[(ChargerId, PendingSales)], time: i64) -> Result<i64> {
        self.run_and_roll_back(|| {
            self.book_pending_sales(sales, time)?;
            self.treasury.execute("UPDATE balances SET is_closed = 1 WHERE driver = ?", [driver])?;
            Ok(crate::Reversals::new(self.treasury, time).refund_account(&format!("#{driver}"), false)?.amount_minor)
        })
    }
}
