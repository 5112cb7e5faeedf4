//! A real phone against a tampered charger.

use std::collections::BTreeMap;

use arbitrary::{Result, Unstructured};
use cowbridge_ledger::Citations;
use cowbridge_phone::{Phone, PlugIn};
use cowbridge_protocol::{ChannelLink, ChargerId, DriverId, Rate, RateId, Receipt, ReceiptTerms, count_steps};
use cowbridge_storage::MemoryDisk;
use cowbridge_sync::{
    ChannelOffer, ContactError, DEFAULT_WINDOW_BYTES, Message, Offer, OrderResult, Quote, ReceiptStatus, Refusal,
    Summary,
};

use super::adversary::{Adversary, HONEST_CHARGERS};
use super::checkpoint_values::{generate_decision_proof, generate_followed_valleys, generate_snapshot_requests};
use super::digest_values::{generate_group_digests, generate_summary_scope};
use super::sale_values::{generate_meter_values, generate_voucher_results};
use super::values::{generate_list, generate_number};
use crate::{Founding, ScriptedCharger, derive_key};

const MAX_CONTACT_COUNT: usize = 8;
const DRIVER: DriverId = DriverId(0);

/// Runs contacts and restarts. No payment may authorize more than its driver asked for, and no honest charger may be
/// shunned.
pub fn fuzz_phone_contact(bytes: &[u8]) {
    let (founding, disk, mut input) = (Founding::get_default(), MemoryDisk::new(), Unstructured::new(bytes));
    let phone = founding.create_phone(DRIVER, &disk);
    let mut run = Run {
        phone,
        disk,
        adversary: Adversary::new(),
        time: 3_600,
        links: BTreeMap::new(),
        authorized_positions: BTreeMap::new(),
    };
    for _ in 0..MAX_CONTACT_COUNT {
        if input.is_empty() || run.run_step(&mut input).is_err() {
            break;
        }
        assert!(HONEST_CHARGERS.iter().all(|&charger| run.phone.is_usable(charger)));
        // These read every estimate that the charger has influenced.
        run.phone.find_nearest_credit(ChargerId(0), run.time);
        run.phone.request_top_up(100_000, run.time);
        run.phone.plan_stop(ChargerId(1), 70_000, None, run.time).unwrap();
    }
}

struct Run {
    phone: Phone,
    disk: MemoryDisk,
    adversary: Adversary,
    time: i64,
    /// Per (charger, channel number), the furthest position that the wallet has revealed, with its link.
    links: BTreeMap<(ChargerId, u32), (u32, ChannelLink)>,
    /// Per (charger, channel number), the furthest position that the driver has authorized. It includes payments that
    /// may not have fit into the window, because the wallet counts those as revealed.
    authorized_positions: BTreeMap<(ChargerId, u32), u32>,
}

impl Run {
    fn run_step(&mut self, input: &mut Unstructured) -> Result<()> {
        let founding = Founding::get_default();
        self.time += input.choose(&[60, 3_600, 1_000_000, -100_000])?;
        if input.int_in_range(0..=3)? == 3 {
            self.phone.save_relay(self.time).unwrap();
            self.phone = Phone::open(founding.region.clone(), Box::new(self.disk.clone())).unwrap();
        }
        let window_bytes =
            if input.int_in_range(0..=7)? == 7 { input.int_in_range(0..=9_000)? } else { DEFAULT_WINDOW_BYTES };
        let (id, requested_wh) = (ChargerId(input.int_in_range(2..=3)?), *input.choose(&[0, 1, 7_000, 400_000])?);
        let plug_in = PlugIn { time: self.time, requested_wh, connector: 0, window_bytes };
        let Ok((mut charger, answers)) = ScriptedCharger::connect(founding, id, &mut self.phone, plug_in) else {
            return Ok(());
        };
        if matches!(answers.last(), Some(Message::Customer(_))) {
            self.run_sale(&mut charger, (id, requested_wh), input)?;
        }
        self.run_gossip(&mut charger, input)
    }

    fn sign_receipt(id: ChargerId, paid_wh: u32, input: &mut Unstructured) -> Result<Receipt> {
        let terms = ReceiptTerms {
            advanced_wh: generate_number(input)?,
            charger: id,
            sequence: generate_number(input)?,
            entry_hash: [0; 32],
            driver: DRIVER,
            paid_wh,
        };
        Ok(Receipt::sign(Founding::get_default().get_network(), &derive_key("charger", id.0), terms))
    }

    fn run_sale(
        &mut self,
        charger: &mut ScriptedCharger,
        (id, requested_wh): (ChargerId, u32),
        input: &mut Unstructured,
    ) -> Result<()> {
        let number = generate_number(input)?;
        let revealed = self.links.get(&(id, number)).copied();
        let position = revealed.map_or(0, |(position, _)| position).wrapping_add(generate_number(input)?);
        let link = revealed.filter(|_| input.arbitrary().unwrap_or(false)).map(|(_, link)| link);
        let last_receipt = Some((Self::sign_receipt(id, 100, input)?, input.arbitrary()?));
        let offer = Offer {
            escrow_wh: generate_number(input)?.saturating_mul(1_000),
            incoming_wh: generate_number(input)?,
            advance_limit_wh: generate_number(input)?,
            withheld_wh: generate_number(input)?,
            order_nonce: generate_number(input)?,
            payment_end: generate_number(input)?,
            channel: (!input.arbitrary::<bool>()?).then_some(ChannelOffer { number, position, link }),
            last_receipt: last_receipt.filter(|_| input.arbitrary().unwrap_or(false)),
        };
        let (offered_channel, step_count) = (offer.channel, count_steps(requested_wh));
        let quote = if input.ratio(1, 4)? { Some(Self::generate_quote(input)?) } else { None };
        // In a flight of their own: after an error, the phone would take the offer from its buffer during the gossip.
        if input.ratio(1, 8)? {
            _ = charger.exchange(&mut self.phone, &[generate_voucher_results(input)?]);
        }
        let messages = Vec::from_iter(quote.into_iter().chain([Message::Offer(offer)]));
        let result = charger.exchange(&mut self.phone, &messages);
        if matches!(result, Err(ContactError::WindowExhausted(_))) {
            self.record_undelivered_payment(id, offered_channel, step_count);
        }
        let answers = result.unwrap_or_default();
        let Some(Message::Payment(payment)) = answers.last() else { return Ok(()) };
        let revealed = self.links.entry((id, payment.channel_number)).or_default();
        assert!(payment.amount_wh <= requested_wh, "{payment:?}");
        let authorized = self.authorized_positions.entry((id, payment.channel_number)).or_default();
        assert!(payment.position <= *authorized + step_count, "{payment:?} after authorized_position={authorized}");
        *authorized = payment.position.max(*authorized);
        *revealed = (payment.position, payment.link).max(*revealed);
        let reply = match input.arbitrary()? {
            false => Message::Receipt(Self::sign_receipt(id, payment.amount_wh, input)?),
            true => Message::Refusal(Refusal::NoEscrow),
        };
        _ = charger.exchange(&mut self.phone, &[reply]);
        Ok(())
    }

    /// The office has signed no tariff, so every rate in the quote is invented.
    fn generate_quote(input: &mut Unstructured) -> Result<Message> {
        let id = RateId { record: generate_number(input)?.into(), index: generate_number(input)? };
        let receipt_rates = generate_list(input, 3, |input| {
            let rate =
                Rate { price_minor_per_kwh: generate_number(input)?, base_minor_per_kwh: generate_number(input)? };
            Ok((generate_number(input)?, rate))
        })?;
        Ok(Message::Quote(Quote { rate: input.arbitrary::<bool>()?.then_some(id), records: Vec::new(), receipt_rates }))
    }

    /// The payment was either for the next channel, or for the offered one from a position that was already authorized.
    fn record_undelivered_payment(&mut self, id: ChargerId, offered_channel: Option<ChannelOffer>, step_count: u32) {
        let next_number = offered_channel.map_or(0, |channel| channel.number).checked_add(1);
        let offered_start = offered_channel.map(|channel| (channel.number, channel.position));
        for (number, position) in next_number.map(|number| (number, 0)).into_iter().chain(offered_start) {
            let authorized = self.authorized_positions.entry((id, number)).or_default();
            if position <= *authorized {
                *authorized = (position + step_count).max(*authorized);
            }
        }
    }

    fn run_gossip(&mut self, charger: &mut ScriptedCharger, input: &mut Unstructured) -> Result<()> {
        let results = generate_list(input, 4, |input| {
            let executed =
                OrderResult::Executed { sequence: generate_number(input)?, amount_wh: generate_number(input)? };
            input.choose(&[executed, OrderResult::Forwarded, OrderResult::Declined]).copied()
        })?;
        let statuses = generate_list(input, 3, |input| {
            input.choose(&[ReceiptStatus::Pending, ReceiptStatus::Final, ReceiptStatus::Disputed]).copied()
        })?;
        let summary = self.adversary.generate_summary(input, None)?;
        let report = super::account_values::generate_report(input)?;
        let meter_values = generate_meter_values(input)?;
        let answer_request = |request: &Message| match request {
            Message::MeterValueQuery(_) => Some(meter_values.clone()),
            Message::Orders(_) => Some(Message::OrderResults(results.clone())),
            Message::AccountQuery(_) => Some(Message::AccountReport(report.clone().into())),
            _ => None,
        };
        let mut messages = Vec::from_iter(charger.last_answers.iter().filter_map(answer_request));
        messages.extend([
            Message::ReceiptStatuses(statuses),
            super::key_values::generate_key_positions(input)?,
            self.adversary.generate_checkpoint_positions(input)?,
        ]);
        if input.ratio(1, 4)? {
            messages.extend([generate_snapshot_requests(input)?, generate_followed_valleys(input)?]);
        }
        if let Message::Summary(wire) = &summary
            && input.ratio(1, 4)?
        {
            let position_count = Summary::decode((**wire).clone(), None).map_or(0, |it| it.logs.len() as u32);
            messages.extend([generate_group_digests(input)?, generate_summary_scope(input, position_count)?]);
        }
        let proof = generate_decision_proof(input)?;
        messages.extend([Message::DecisionRequest(proof.lengths.keys().copied().collect()), summary.clone()]);
        let Ok(mut answers) = charger.exchange(&mut self.phone, &messages) else { return Ok(()) };
        if let (Message::Summary(sent), Some(Message::Summary(answer))) = (summary, answers.pop()) {
            let mut reference = Summary::decode(*sent, None).expect("the phone has decoded it");
            // A charger that has sent a scope keeps its positions indexed by log.
            for message in &messages {
                let Message::SummaryScope(scope) = message else { continue };
                let listed = std::mem::replace(&mut reference.logs, vec![Default::default(); scope.log_count as usize]);
                scope.logs.list_logs().iter().zip(listed).for_each(|(&log, position)| reference.logs[log] = position);
                reference.listing = Some(cowbridge_sync::Listing { logs: scope.logs.clone(), ..Default::default() });
            }
            Summary::decode(*answer, Some(&reference)).expect("an honest phone's summary decodes");
        }
        let mut messages = generate_list(input, 10, |input| self.adversary.generate_updates(input))?.concat();
        let rejection = Message::DecisionRejection(vec![proof.compute_hash()]);
        messages.extend([Message::DecisionProof(proof.into()), rejection, Message::End]);
        _ = charger.exchange(&mut self.phone, &messages);
        Ok(())
    }
}
