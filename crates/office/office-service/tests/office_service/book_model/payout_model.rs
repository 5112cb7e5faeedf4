//! What each payee is due for sales with two dates, by the rules of `docs/reference/hosts.md` and `prices.md`. It uses no
//! code of the project, and computes every amount from the present facts.

use std::collections::BTreeMap;

/// Rates in minor units per kWh, each with its start time, in ascending order.
pub type Schedule = Vec<(i64, Option<i64>)>;

fn find_rate(schedule: &Schedule, time: i64) -> Option<i64> {
    schedule.iter().rfind(|rate| rate.0 <= time)?.1
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Verdict {
    Charger,
    Driver,
    /// An amount that names neither clock. It has an index into [`PayoutModel::amounts_minor`], and the sale's excess then.
    Amount(usize, i64),
}

#[derive(Clone, Debug, Default)]
pub struct Sale {
    pub charger: usize,
    pub sequence: u32,
    pub payee: String,
    /// The charger's and the driver's.
    pub times: [i64; 2],
    /// Earlier dates are impossible, because the log has a later grant or sale.
    pub min_time: i64,
    /// The payment less what the closes at the office have returned.
    pub billed_kwh: i64,
    /// At both `times`. `None` until the office has booked the sale.
    pub base_rates: Option<[i64; 2]>,
    /// The rate at the charger's date, once a close has fixed it.
    pub closed_rate: Option<i64>,
    pub verdict: Option<Verdict>,
}

#[derive(Default)]
pub struct PayoutModel {
    pub base_rates: Schedule,
    pub own_rates: BTreeMap<String, Schedule>,
    pub sales: Vec<Sale>,
    pub amounts_minor: Vec<i64>,
}

impl PayoutModel {
    /// `grant_time` is that of the newest grant that the log has cited before the sale.
    pub fn book_sale(&mut self, index: usize, grant_time: i64) {
        let charger = self.sales[index].charger;
        let earlier_sales = self.sales[..index].iter().filter(|sale| sale.charger == charger);
        let bound_time = earlier_sales.map(|sale| sale.times[0].min(sale.times[1])).fold(grant_time, i64::max);
        let sale = &mut self.sales[index];
        sale.min_time = bound_time - 86_400;
        if sale.times[0] < sale.min_time {
            sale.times[0] = sale.times[1];
        }
        sale.base_rates.get_or_insert(sale.times.map(|time| find_rate(&self.base_rates, time).unwrap()));
    }

    /// Returns the rates at the charger's and at the driver's date.
    fn find_rates(&self, sale: &Sale) -> Option<[i64; 2]> {
        let (schedule, base_rates) = (self.own_rates.get(&sale.payee), sale.base_rates?);
        let [charger_rate, driver_rate] =
            [0, 1].map(|side| schedule.and_then(|it| find_rate(it, sale.times[side])).unwrap_or(base_rates[side]));
        let charger_rate = sale.closed_rate.unwrap_or(charger_rate);
        Some(match sale.times[1] {
            time if time == sale.times[0] => [charger_rate; 2],
            time if time < sale.min_time => [charger_rate, driver_rate.min(charger_rate)],
            _ => [charger_rate, driver_rate],
        })
    }

    /// Returns what the sale earns more at the charger's date.
    fn compute_excess_minor(&self, sale: &Sale) -> i64 {
        self.find_rates(sale).map_or(0, |rates| sale.billed_kwh * (rates[0] - rates[1]))
    }

    pub fn close_period(&mut self) {
        for index in 0..self.sales.len() {
            self.sales[index].closed_rate = self.find_rates(&self.sales[index]).map(|rates| rates[0]);
        }
    }

    /// An amount lapses if the excess of one of its sales changes, or if they no longer have one payee.
    pub fn remove_lapsed_amounts(&mut self) {
        for index in 0..self.amounts_minor.len() {
            let is_covered = |sale: &Sale| matches!(sale.verdict, Some(Verdict::Amount(other, _)) if other == index);
            let sales = Vec::from_iter(self.sales.iter().filter(|sale| is_covered(sale)));
            let is_unchanged = |sale: &&Sale| {
                sale.payee == sales[0].payee
                    && sale.verdict == Some(Verdict::Amount(index, self.compute_excess_minor(sale)))
            };
            if !sales.iter().all(is_unchanged) {
                self.sales.iter_mut().filter(|sale| is_covered(sale)).for_each(|sale| sale.verdict = None);
            }
        }
    }

    /// Returns the indexes of the sales that wait for the treasurer, by charger and payee.
    pub fn list_questions(&self) -> BTreeMap<(usize, String), Vec<usize>> {
        let mut questions = BTreeMap::<_, Vec<_>>::new();
        for (index, sale) in self.sales.iter().enumerate() {
            if sale.verdict.is_none() && self.compute_excess_minor(sale) != 0 {
                questions.entry((sale.charger, sale.payee.clone())).or_default().push(index);
            }
        }
        questions
    }

    /// Returns what is due if the charger's clock was right, and if the drivers' were.
    pub fn sum_due_minor(&self, indexes: &[usize]) -> [i64; 2] {
        [1, -1].map(|sign| indexes.iter().map(|&it| (sign * self.compute_excess_minor(&self.sales[it])).max(0)).sum())
    }

    pub fn decide_sales(&mut self, indexes: &[usize], amount_minor: i64) {
        let is_match = self.sum_due_minor(indexes).map(|due_minor| due_minor == amount_minor);
        for &index in indexes {
            self.sales[index].verdict = Some(match is_match {
                [true, false] => Verdict::Charger,
                [false, true] => Verdict::Driver,
                _ => Verdict::Amount(self.amounts_minor.len(), self.compute_excess_minor(&self.sales[index])),
            });
        }
        self.amounts_minor.push(amount_minor);
    }

    /// Omits the payees whose earnings are 0.
    pub fn compute_earnings_minor(&self) -> BTreeMap<String, i64> {
        let (mut earnings_minor, mut amounts_minor) = (BTreeMap::new(), self.amounts_minor.clone());
        for sale in &self.sales {
            let [charger_minor, driver_minor] =
                self.find_rates(sale).unwrap_or_default().map(|it| it * sale.billed_kwh);
            *earnings_minor.entry(sale.payee.clone()).or_default() += match sale.verdict {
                None => charger_minor.min(driver_minor),
                Some(Verdict::Charger) => charger_minor,
                Some(Verdict::Driver) => driver_minor,
                Some(Verdict::Amount(index, _)) => {
                    charger_minor.min(driver_minor) + std::mem::take(&mut amounts_minor[index])
                }
            };
        }
        earnings_minor.retain(|_, amount_minor| *amount_minor != 0);
        earnings_minor
    }
}
