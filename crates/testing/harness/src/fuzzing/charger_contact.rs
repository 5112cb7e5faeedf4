//! A real charger against a hostile phone that carries the adversary's updates.

use std::collections::BTreeSet;

use arbitrary::{Result, Unstructured};
use cowbridge_fba::QuorumSet;
use cowbridge_ledger::Citations;
use cowbridge_node::Unavailable;
use cowbridge_protocol::{
    ChannelId, ChannelOpening, ChargerId, Claim, DriverId, PricedPayment, RateId, SalePricing, count_steps,
};
use cowbridge_storage::MemoryDisk;
use cowbridge_sync::{DEFAULT_WINDOW_BYTES, Message, Payment, Summary};

use super::adversary::{Adversary, HISTORY, HONEST_CHARGERS, generate_record_runs};
use super::values::{generate_list, generate_number, generate_order};
use crate::{Founding, Machine, ScriptedPhone, derive_key};

const MAX_CONTACT_COUNT: usize = 12;

/// Runs contacts, restarts and disk rollbacks. No honest charger may be convicted or halt, and no finality be reversed.
pub fn fuzz_charger_contact(bytes: &[u8]) {
    let [data, secure] = HISTORY.disks.each_ref().map(MemoryDisk::copy_contents);
    let machine =
        Machine::open(&Founding::get_default().network, QuorumSet::new_flat(3, ChargerId::range(0..4)), data, secure)
            .unwrap();
    let mut run = Run {
        final_claims: machine.list_final_claims(),
        machine,
        adversary: Adversary::new(),
        excluded_chargers: BTreeSet::new(),
        time: 3_600,
    };
    let mut input = Unstructured::new(bytes);
    for _ in 0..MAX_CONTACT_COUNT {
        if input.is_empty() || run.run_step(&mut input).is_err() {
            break;
        }
        run.check_promises();
    }
    run.machine.restart(0);
    run.check_promises();
}

struct Run {
    machine: Machine,
    adversary: Adversary,
    time: i64,
    /// The longest prefix of each log that has ever been final.
    final_claims: Vec<Claim>,
    /// Those that the charger's write key has ever excluded.
    excluded_chargers: BTreeSet<ChargerId>,
}

impl Run {
    fn run_step(&mut self, input: &mut Unstructured) -> Result<()> {
        self.time += input.choose(&[60, 3_600, 1_000_000, -100_000])?;
        match input.int_in_range(0..=15)? {
            12 => self.machine.restart(0),
            13 => self.machine.replace_data_disk(MemoryDisk::new()),
            14 => self.machine.replace_data_disk(HISTORY.disks[0].copy_contents()),
            15 => self.machine.close_sessions(self.time),
            _ => {}
        }
        let window_bytes =
            if input.int_in_range(0..=7)? == 7 { input.int_in_range(0..=9_000)? } else { DEFAULT_WINDOW_BYTES };
        let founding = Founding::get_default();
        let Ok(mut phone) = ScriptedPhone::connect(founding, &mut self.machine.charger, window_bytes, self.time) else {
            return Ok(());
        };
        let result = self.run_sale(&mut phone, input).and_then(|()| self.run_gossip(&mut phone, input));
        phone.disconnect(&mut self.machine.charger);
        result
    }

    fn run_sale(&mut self, phone: &mut ScriptedPhone, input: &mut Unstructured) -> Result<()> {
        if !input.arbitrary::<bool>()? {
            return Ok(());
        }
        let (founding, charger, driver) =
            (Founding::get_default(), &mut self.machine.charger, DriverId(generate_number(input)?));
        let generate_orders =
            |input: &mut Unstructured| generate_list(input, 3, |input| Ok(founding.sign_order(generate_order(input)?)));
        let mut messages =
            vec![Message::Records(generate_record_runs(input)?), phone.build_customer(driver, input.arbitrary()?)];
        if input.ratio(1, 4)? {
            let numbers = generate_list(input, 4, |input| Ok(generate_number(input)?.into()))?;
            messages.insert(1, Message::KnownTariffs(numbers));
        }
        if input.ratio(1, 8)? {
            _ = phone.exchange(charger, &[super::sale_values::generate_voucher_requests(input)?]);
        }
        let Some(Message::Offer(offer)) = phone.exchange(charger, &messages).unwrap_or_default().pop() else {
            return Ok(());
        };
        let amount_wh = generate_number(input)?.wrapping_add(*input.choose(&[0, offer.escrow_wh])?);
        let key = derive_key("driver", driver.0);
        let (mut number, mut position) = offer.channel.map_or((0, 0), |channel| (channel.number, channel.position));
        let is_opening = input.arbitrary()?;
        if is_opening {
            (number, position) = (generate_number(input)?, 0);
        }
        let channel = ChannelId { driver, charger: ChargerId(0), number };
        let sign_opening =
            || key.sign(founding.get_network(), ChannelOpening { channel, root: channel.compute_link(&key, 0) });
        let position = position + if input.arbitrary()? { input.int_in_range(0..=2)? } else { count_steps(amount_wh) };
        let (opening, link) = (is_opening.then(sign_opening), channel.compute_link(&key, position));
        let payment = if input.ratio(1, 4)? {
            let rate = input.ratio(1, 4)?.then_some(RateId { record: number.into(), index: position });
            let pricing = SalePricing { rate, minute: generate_number(input)? };
            let channel = ChannelId { number: number.wrapping_add(1), ..channel };
            Message::PricedPayment(key.sign(founding.get_network(), PricedPayment { channel, amount_wh, pricing }))
        } else {
            Message::Payment(Payment { amount_wh, opening, channel_number: number, position, link })
        };
        let query = Message::AccountQuery(super::account_values::generate_query(input)?.into());
        let (orders, meter_query) =
            (Message::Orders(generate_orders(input)?), Message::MeterValueQuery(input.arbitrary()?));
        _ = phone.exchange(charger, &[payment, orders, meter_query, query]);
        Ok(())
    }

    fn run_gossip(&mut self, phone: &mut ScriptedPhone, input: &mut Unstructured) -> Result<()> {
        let (charger, adversary) = (&mut self.machine.charger, &mut self.adversary);
        let receipts = generate_list(input, 2, |input| adversary.generate_receipt(input))?;
        let accused = generate_list(input, 2, |input| {
            Ok(cowbridge_sync::EvidencePosition {
                accused: ChargerId(generate_number(input)?),
                accusation_fingerprint: input.arbitrary()?,
            })
        })?;
        let begin = Message::Begin { accused, receipts: receipts.clone() };
        let mut messages = match input.ratio(1, 4)? {
            true => vec![Message::DigestRequest, begin, super::digest_values::generate_digest_report(input)?],
            false => vec![begin],
        };
        let proof = super::checkpoint_values::generate_decision_proof(input)?;
        messages.insert(0, Message::DecisionOffer(proof.lengths.clone()));
        let Some(Message::Summary(wire)) = phone.exchange(charger, &messages).unwrap_or_default().pop() else {
            return Ok(());
        };
        let reference = Summary::decode(*wire, None).expect("an honest charger's summary decodes");
        let mut messages = generate_list(input, 10, |input| adversary.generate_updates(input))?.concat();
        messages.push(super::key_values::generate_key_positions(input)?);
        messages.push(adversary.generate_checkpoint_positions(input)?);
        if input.ratio(1, 4)? {
            messages.push(super::checkpoint_values::generate_snapshot_requests(input)?);
        }
        let commitments = Message::ReceiptCommitments(receipts.iter().map(|it| it.get_commitment()).collect());
        messages.extend([
            Message::Receipts(receipts),
            commitments,
            Message::DecisionProof(proof.into()),
            adversary.generate_summary(input, Some(&reference))?,
        ]);
        _ = phone.exchange(charger, &messages);
        Ok(())
    }

    fn check_promises(&mut self) {
        let (node, claims) = (self.machine.get_node(), self.machine.list_final_claims());
        let status = node.get_status();
        assert!(matches!(status.unavailable, None | Some(Unavailable::Recovering)), "{status:?}");
        assert!(status.convicted.iter().all(|charger| !HONEST_CHARGERS.contains(charger)), "{status:?}");
        let changes = node.get_replica().get_directory().get_key_changes();
        let write_key = node.get_replica().get_write_key();
        let members = changes.list_changes().filter(|it| write_key.is_some_and(|id| changes.includes_key(id, it.id)));
        let excluded_chargers = BTreeSet::from_iter(members.flat_map(|change| &change.excluded_chargers).copied());
        assert!(excluded_chargers.is_superset(&self.excluded_chargers), "the write key has regained a reader");
        self.excluded_chargers = excluded_chargers;
        for log in HONEST_CHARGERS {
            let claim = node.get_replica().get_certified_claim(log).filter(|claim| claim.length > 0);
            assert!(claim.is_none_or(|claim| node.get_replica().get_hash(log, claim.length) == Some(claim.hash)));
        }
        self.final_claims.extend(claims.iter().skip(self.final_claims.len()));
        for (log, (known, claim)) in ChargerId::enumerate(self.final_claims.iter_mut().zip(claims)) {
            if claim.length < known.length {
                assert!(node.get_log_status(log).unwrap().is_recovering, "log={log} lost finality");
            } else {
                assert_eq!(node.get_replica().get_hash(log, known.length), Some(known.hash), "log={log} was reversed");
                *known = claim;
            }
        }
    }
}
