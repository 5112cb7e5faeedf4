//! The plaintext of an entry: which fields each operation has. Every charger receives every bit of it, so each ledger
//! format gives each field a code of its own.
//!
//! Decoding needs the entry's format, and no other state from earlier entries.

mod fields;
mod format_2;
pub(crate) mod format_3;

use self::fields::{Context, ENERGY_UNITS_WH, Energy, FieldReader, FieldWriter, Flag, Kind, Number};
use crate::codec::{encode, require_range};
use crate::voucher::VOUCHER_INDEX_BITS;
use crate::{
    ChargerId, ChargerReport, Claim, DecodeError, DriverId, Entry, Epoch, FaultReport, KeyId, LedgerFormat,
    MAX_AMOUNT_WH, OPENED_ACCOUNT, Operation, PublicKey, RateId, RateSelection, RecordNumber, Redemption, Resources,
    Signature, Signed, SoftwareVersion, TransferOrder,
};

struct EntryWriter<W> {
    fields: W,
    context: Context,
    /// The account that this entry has last named or opened.
    previous_account: Option<u32>,
}

impl<W: FieldWriter> EntryWriter<W> {
    fn encode_entry(entry: &Entry, unknown_index: Option<u8>) -> Vec<u8> {
        let mut writer =
            Self { fields: W::new(entry.elapsed_minutes), context: Context::Start, previous_account: None };
        for operation in &entry.operations {
            writer.write_operation(operation);
            writer.context = Context::from_operation(operation);
        }
        unknown_index.into_iter().for_each(|index| writer.write_kind(Kind::Unknown(index)));
        writer.fields.write_kind(writer.context, None);
        writer.fields.into_bytes()
    }

    fn write_kind(&mut self, kind: Kind) {
        self.fields.write_kind(self.context, Some(kind));
    }

    fn write_bytes(&mut self, bytes: &[u8]) {
        bytes.iter().for_each(|&byte| self.fields.write_bits(byte.into(), u8::BITS));
    }

    fn write_kind_and_account(&mut self, kind: Kind, account: u32) {
        self.write_kind(kind);
        let is_repeated = self.previous_account.replace(account).map(|previous| previous == account);
        if let Some(is_repeated) = is_repeated {
            self.fields.write_flag(Flag::IsRepeatedAccount(self.context, kind), is_repeated);
        }
        if is_repeated != Some(true) {
            self.fields.write_number(Number::Account, account);
        }
    }

    fn write_energy(&mut self, energy: Energy, energy_wh: u32) {
        let index = ENERGY_UNITS_WH.iter().position(|&unit_wh| energy_wh.is_multiple_of(unit_wh));
        let index = index.expect("the last unit is 1 Wh");
        self.fields.write_unit(energy, index);
        self.fields.write_number(Number::UnitCount(index), energy_wh / ENERGY_UNITS_WH[index]);
    }

    fn write_record(&mut self, offset: RecordNumber) {
        self.fields
            .write_number(Number::Record, offset.try_into().expect("abbreviate_records has left only an offset"));
    }

    fn write_epoch(&mut self, epoch: Epoch) {
        let [generation_bits, random_bits] = Epoch::FIELD_BITS;
        self.fields.write_bits(epoch.get_generation(), generation_bits);
        self.fields.write_bits(epoch.get_random(), random_bits);
    }

    /// A citation names its own epoch: a tariff outlives the epoch of the grants that the log cites around it.
    fn write_rate_selection(&mut self, selection: RateSelection) {
        self.write_kind(Kind::SelectRate);
        self.fields.write_flag(Flag::IsCitation, matches!(selection, RateSelection::Cited(_)));
        match selection {
            RateSelection::Base => self.fields.write_number(Number::RateIndex, 0),
            RateSelection::Repeated { citation_index, index } => {
                self.fields.write_number(Number::RateIndex, citation_index + 1);
                self.fields.write_number(Number::RateIndex, index);
            }
            RateSelection::Cited(RateId { record, index }) => {
                let epoch = Epoch::from_record(record);
                self.fields.write_flag(Flag::IsFoundingEpoch, epoch == Epoch::FOUNDING);
                if epoch != Epoch::FOUNDING {
                    self.write_epoch(epoch);
                }
                self.write_record(record - epoch.get_first_number());
                self.fields.write_number(Number::RateIndex, index);
            }
        }
    }

    fn write_report(&mut self, report: &ChargerReport) {
        let is_extended = report.resources != Resources::default();
        self.write_kind(if is_extended { Kind::ExtendedReport } else { Kind::Report });
        let numbers = [report.format.0, report.clock_offset_minutes as u32, report.station_fault_count];
        for number in report.software_version.0.into_iter().chain(numbers) {
            self.fields.write_number(Number::Reported, number);
        }
        if is_extended {
            let Resources { backlog_entry_count, free_disk_mib } = report.resources;
            self.fields.write_number(Number::Reported, backlog_entry_count);
            self.fields.write_flag(Flag::HasFreeDisk, free_disk_mib.is_some());
            free_disk_mib.into_iter().for_each(|free_mib| self.fields.write_number(Number::Reported, free_mib));
        }
    }

    fn write_order(&mut self, kind: Kind, order: &TransferOrder) {
        self.write_kind(kind);
        self.fields.write_number(Number::Driver, order.driver.0);
        self.fields.write_number(Number::Charger, order.source.0);
        self.fields.write_number(Number::Charger, order.destination.0);
        self.write_energy(Energy::Moved, order.limit_wh);
        self.fields.write_number(Number::Nonce, order.nonce);
    }

    fn write_operation(&mut self, operation: &Operation) {
        match *operation {
            Operation::OpenAccount { driver } => {
                self.write_kind(Kind::OpenAccount);
                self.fields.write_number(Number::Driver, driver.0);
                self.previous_account = Some(OPENED_ACCOUNT);
            }
            Operation::BindKey { account, record } => {
                self.write_kind_and_account(Kind::BindKey, account);
                self.write_record(record);
            }
            Operation::Deposit { account, record } => {
                self.write_kind_and_account(Kind::Deposit, account);
                self.write_record(record);
            }
            Operation::RelativeDeposit { account, distance } => {
                self.write_kind_and_account(Kind::RelativeDeposit, account);
                let is_negative = distance < 0;
                self.fields.write_flag(Flag::IsNegativeDistance, is_negative);
                let magnitude = if is_negative { !distance } else { distance };
                self.fields.write_number(Number::RecordDistance { is_negative }, magnitude as u32);
            }
            Operation::OpenChannel { account, number, root } => {
                self.write_kind_and_account(Kind::OpenChannel, account);
                self.fields.write_number(Number::Channel, number);
                self.write_bytes(&root);
            }
            Operation::Payment { account, amount_wh } => {
                self.write_kind_and_account(Kind::Payment, account);
                self.write_energy(Energy::Paid, amount_wh);
            }
            Operation::AdvancedPayment { account, amount_wh, advanced_wh, record } => {
                self.write_kind_and_account(Kind::AdvancedPayment, account);
                self.write_energy(Energy::Paid, amount_wh);
                self.write_energy(Energy::Moved, advanced_wh);
                self.write_record(record);
            }
            Operation::ExtendedPayment { account, amount_wh, advanced_wh, is_signed } => {
                self.write_kind_and_account(Kind::ExtendedPayment, account);
                self.write_energy(Energy::Paid, amount_wh);
                let is_partly_advanced = advanced_wh != amount_wh;
                self.fields.write_flag(Flag::IsPartlyAdvanced, is_partly_advanced);
                if is_partly_advanced {
                    self.write_energy(Energy::Moved, advanced_wh);
                }
                self.fields.write_flag(Flag::IsSigned { is_partly_advanced }, is_signed);
            }
            Operation::CiteAllowance { record } => {
                self.write_kind(Kind::CiteAllowance);
                self.write_record(record);
            }
            Operation::Recall { account, record, amount_wh } => {
                self.write_kind_and_account(Kind::Recall, account);
                self.write_record(record);
                self.write_energy(Energy::Moved, amount_wh);
            }
            Operation::Close { session_index, returned_wh, duration_minutes } => {
                self.write_kind(Kind::Close);
                self.fields.write_number(Number::SessionIndex(self.context), session_index);
                self.fields.write_flag(Flag::HasReturnedWh, returned_wh > 0);
                if returned_wh > 0 {
                    self.fields.write_number(Number::ReturnedWh, returned_wh);
                }
                self.fields.write_number(Number::DurationMinutes, duration_minutes);
            }
            Operation::TransferOut { account, destination, amount_wh, limit_wh, nonce } => {
                self.write_kind_and_account(Kind::TransferOut, account);
                self.fields.write_number(Number::Charger, destination.0);
                self.write_energy(Energy::Moved, amount_wh);
                self.fields.write_flag(Flag::HasOwnLimit, limit_wh != amount_wh);
                if limit_wh != amount_wh {
                    self.write_energy(Energy::Moved, limit_wh);
                }
                self.fields.write_number(Number::Nonce, nonce);
            }
            Operation::TransferIn { account, source, sequence } => {
                self.write_kind_and_account(Kind::TransferIn, account);
                self.fields.write_number(Number::Charger, source.0);
                self.fields.write_number(Number::Sequence, sequence);
            }
            Operation::SelectEpoch(epoch) => {
                self.write_kind(Kind::SelectEpoch);
                self.write_epoch(epoch);
            }
            Operation::SwitchPlan { record } => {
                self.write_kind(Kind::SwitchPlan);
                self.write_record(record);
            }
            Operation::SelectFormat => self.write_kind(Kind::SelectFormat),
            Operation::SelectKey(id) => {
                self.write_kind(Kind::SelectKey);
                self.write_bytes(&id.0);
            }
            Operation::SelectRate(selection) => self.write_rate_selection(selection),
            Operation::SelectSigning { minute_offset } => {
                self.write_kind(Kind::SelectSigning);
                self.fields.write_bits(minute_offset.is_some().into(), 1);
                if let Some(offset) = minute_offset {
                    self.fields.write_number(Number::Reported, ((offset << 1) ^ (offset >> 31)) as u32);
                }
            }
            Operation::EndLog => self.write_kind(Kind::EndLog),
            Operation::ContinueLog(ref head) => {
                self.write_kind(Kind::ContinueLog);
                self.fields.write_number(Number::Sequence, head.length);
                self.write_bytes(&head.hash);
            }
            Operation::FaultReport(ref report) => {
                let bytes = encode(report);
                self.write_kind(Kind::FaultReport);
                self.write_bytes(&[bytes.len().try_into().expect("FaultReport::new bounds the length")]);
                self.write_bytes(&bytes);
            }
            Operation::RedeemVoucher { account, record, ref redemption } => {
                self.write_kind_and_account(Kind::RedeemVoucher, account);
                self.write_record(record);
                self.fields.write_bits(redemption.index.into(), VOUCHER_INDEX_BITS);
                self.write_energy(Energy::Moved, redemption.amount_wh);
                self.fields.write_bits(redemption.guest_key.is_some().into(), 1);
                redemption.guest_key.iter().for_each(|key| self.write_bytes(&key.0));
            }
            Operation::Report(ref report) => self.write_report(report),
            Operation::ExpiringRequest(ref order) => self.write_order(Kind::ExpiringRequest, order),
            Operation::TransferRequest(ref order) => {
                self.write_order(Kind::TransferRequest, &order.value);
                self.write_bytes(order.signature.as_bytes());
            }
        }
    }
}

struct EntryReader<R> {
    fields: R,
    context: Context,
    previous_account: Option<u32>,
}

impl<'a, R: FieldReader<'a>> EntryReader<R> {
    fn decode_entry(entry: &mut Entry, bytes: &'a [u8], unknown_index: Option<u8>) -> Result<(), DecodeError> {
        let mut reader = Self { fields: R::new(bytes)?, context: Context::Start, previous_account: None };
        entry.operations.clear();
        while let Some(kind) = reader.fields.read_kind(reader.context)? {
            if Some(kind) != unknown_index.map(Kind::Unknown) {
                let operation = reader.read_operation(kind)?;
                reader.context = Context::from_operation(&operation);
                entry.operations.push(operation);
            }
        }
        entry.elapsed_minutes = reader.fields.finish()?;
        require_range(!entry.operations.is_empty(), "operation_count", 0)
    }

    fn read_array<const N: usize>(&mut self) -> Result<[u8; N], DecodeError> {
        let mut bytes = [0; N];
        for byte in &mut bytes {
            *byte = self.fields.read_bits(u8::BITS)? as u8;
        }
        Ok(bytes)
    }

    #[inline(always)]
    fn read_account(&mut self, kind: Kind) -> Result<u32, DecodeError> {
        let account = match self.previous_account {
            Some(previous) if self.fields.read_flag(Flag::IsRepeatedAccount(self.context, kind))? => previous,
            _ => self.fields.read_number(Number::Account)?,
        };
        Ok(*self.previous_account.insert(account))
    }

    #[inline(always)]
    fn read_energy(&mut self, energy: Energy) -> Result<u32, DecodeError> {
        let index = self.fields.read_unit(energy)?;
        let unit_count = self.fields.read_number(Number::UnitCount(index))?;
        let energy_wh = u64::from(unit_count) * u64::from(ENERGY_UNITS_WH[index]);
        require_range(energy_wh <= MAX_AMOUNT_WH.into(), "energy_wh", energy_wh).map(|()| energy_wh as u32)
    }

    fn read_distance(&mut self) -> Result<i32, DecodeError> {
        let is_negative = self.fields.read_flag(Flag::IsNegativeDistance)?;
        let magnitude = self.fields.read_number(Number::RecordDistance { is_negative })?;
        require_range(magnitude <= i32::MAX as u32, "record_distance", magnitude)?;
        Ok(if is_negative { !magnitude } else { magnitude } as i32)
    }

    fn read_record(&mut self) -> Result<RecordNumber, DecodeError> {
        self.fields.read_number(Number::Record).map(Into::into)
    }

    fn read_epoch(&mut self) -> Result<Epoch, DecodeError> {
        let [generation_bits, random_bits] = Epoch::FIELD_BITS;
        Ok(Epoch::new(self.fields.read_bits(generation_bits)?, self.fields.read_bits(random_bits)?))
    }

    fn read_rate_selection(&mut self) -> Result<RateSelection, DecodeError> {
        if self.fields.read_flag(Flag::IsCitation)? {
            let epoch =
                if self.fields.read_flag(Flag::IsFoundingEpoch)? { Epoch::FOUNDING } else { self.read_epoch()? };
            let record = epoch.get_first_number() + self.read_record()?;
            require_range(Epoch::from_record(record) == epoch, "tariff_record", record)?;
            return Ok(RateSelection::Cited(RateId { record, index: self.fields.read_number(Number::RateIndex)? }));
        }
        Ok(match self.fields.read_number(Number::RateIndex)?.checked_sub(1) {
            None => RateSelection::Base,
            Some(citation_index) => {
                RateSelection::Repeated { citation_index, index: self.fields.read_number(Number::RateIndex)? }
            }
        })
    }

    fn read_minute_offset(&mut self) -> Result<i32, DecodeError> {
        let zigzag = self.fields.read_number(Number::Reported)?;
        Ok((zigzag >> 1) as i32 ^ -((zigzag & 1) as i32))
    }

    fn read_report(&mut self, is_extended: bool) -> Result<ChargerReport, DecodeError> {
        let mut read_number = || self.fields.read_number(Number::Reported);
        Ok(ChargerReport {
            software_version: SoftwareVersion([read_number()?, read_number()?, read_number()?]),
            format: LedgerFormat(read_number()?),
            clock_offset_minutes: read_number()? as i32,
            station_fault_count: read_number()?,
            resources: if is_extended { self.read_resources()? } else { Resources::default() },
        })
    }

    fn read_resources(&mut self) -> Result<Resources, DecodeError> {
        Ok(Resources {
            backlog_entry_count: self.fields.read_number(Number::Reported)?,
            free_disk_mib: self
                .fields
                .read_flag(Flag::HasFreeDisk)?
                .then(|| self.fields.read_number(Number::Reported))
                .transpose()?,
        })
    }

    #[cold]
    fn read_fault_report(&mut self) -> Result<FaultReport, DecodeError> {
        let [length] = self.read_array()?;
        let bytes: Result<Vec<u8>, _> = (0..length).map(|_| self.read_array().map(|[byte]| byte)).collect();
        FaultReport::decode(&bytes?)
    }

    #[cold]
    fn read_redemption(&mut self) -> Result<Redemption, DecodeError> {
        Ok(Redemption {
            index: self.fields.read_bits(VOUCHER_INDEX_BITS)? as u8,
            amount_wh: self.read_energy(Energy::Moved)?,
            guest_key: (self.fields.read_bits(1)? == 1).then(|| self.read_array().map(PublicKey)).transpose()?,
        })
    }

    fn read_order(&mut self) -> Result<TransferOrder, DecodeError> {
        Ok(TransferOrder {
            driver: DriverId(self.fields.read_number(Number::Driver)?),
            source: ChargerId(self.fields.read_number(Number::Charger)?),
            destination: ChargerId(self.fields.read_number(Number::Charger)?),
            limit_wh: self.read_energy(Energy::Moved)?,
            nonce: self.fields.read_number(Number::Nonce)?,
        })
    }

    #[inline(always)]
    fn read_operation(&mut self, kind: Kind) -> Result<Operation, DecodeError> {
        Ok(match kind {
            Kind::Unknown(index) => return Err(DecodeError::Unsupported { field: "operation", value: index.into() }),
            Kind::SelectFormat => Operation::SelectFormat,
            Kind::SelectKey => Operation::SelectKey(KeyId(self.read_array()?)),
            Kind::EndLog => Operation::EndLog,
            Kind::ContinueLog => Operation::ContinueLog(Box::new(Claim {
                length: self.fields.read_number(Number::Sequence)?,
                hash: self.read_array()?,
            })),
            Kind::RelativeDeposit => {
                Operation::RelativeDeposit { account: self.read_account(kind)?, distance: self.read_distance()? }
            }
            Kind::OpenAccount => {
                self.previous_account = Some(OPENED_ACCOUNT);
                Operation::OpenAccount { driver: DriverId(self.fields.read_number(Number::Driver)?) }
            }
            Kind::BindKey => Operation::BindKey { account: self.read_account(kind)?, record: self.read_record()? },
            Kind::Deposit => Operation::Deposit { account: self.read_account(kind)?, record: self.read_record()? },
            Kind::OpenChannel => Operation::OpenChannel {
                account: self.read_account(kind)?,
                number: self.fields.read_number(Number::Channel)?,
                root: self.read_array()?,
            },
            Kind::Payment => {
                Operation::Payment { account: self.read_account(kind)?, amount_wh: self.read_energy(Energy::Paid)? }
            }
            Kind::AdvancedPayment => Operation::AdvancedPayment {
                account: self.read_account(kind)?,
                amount_wh: self.read_energy(Energy::Paid)?,
                advanced_wh: self.read_energy(Energy::Moved)?,
                record: self.read_record()?,
            },
            Kind::ExtendedPayment => {
                let (account, amount_wh) = (self.read_account(kind)?, self.read_energy(Energy::Paid)?);
                let is_partly_advanced = self.fields.read_flag(Flag::IsPartlyAdvanced)?;
                let advanced_wh = if is_partly_advanced { self.read_energy(Energy::Moved)? } else { amount_wh };
                let is_signed = self.fields.read_flag(Flag::IsSigned { is_partly_advanced })?;
                Operation::ExtendedPayment { account, amount_wh, advanced_wh, is_signed }
            }
            Kind::CiteAllowance => Operation::CiteAllowance { record: self.read_record()? },
            Kind::Recall => Operation::Recall {
                account: self.read_account(kind)?,
                record: self.read_record()?,
                amount_wh: self.read_energy(Energy::Moved)?,
            },
            Kind::Close => Operation::Close {
                session_index: self.fields.read_number(Number::SessionIndex(self.context))?,
                returned_wh: if self.fields.read_flag(Flag::HasReturnedWh)? {
                    self.fields.read_number(Number::ReturnedWh)?
                } else {
                    0
                },
                duration_minutes: self.fields.read_number(Number::DurationMinutes)?,
            },
            Kind::TransferOut => {
                let (account, destination) =
                    (self.read_account(kind)?, ChargerId(self.fields.read_number(Number::Charger)?));
                let amount_wh = self.read_energy(Energy::Moved)?;
                let limit_wh = if self.fields.read_flag(Flag::HasOwnLimit)? {
                    self.read_energy(Energy::Moved)?
                } else {
                    amount_wh
                };
                Operation::TransferOut {
                    account,
                    destination,
                    amount_wh,
                    limit_wh,
                    nonce: self.fields.read_number(Number::Nonce)?,
                }
            }
            Kind::TransferIn => Operation::TransferIn {
                account: self.read_account(kind)?,
                source: ChargerId(self.fields.read_number(Number::Charger)?),
                sequence: self.fields.read_number(Number::Sequence)?,
            },
            Kind::SelectEpoch => Operation::SelectEpoch(self.read_epoch()?),
            Kind::SelectRate => Operation::SelectRate(self.read_rate_selection()?),
            Kind::SelectSigning => Operation::SelectSigning {
                minute_offset: (self.fields.read_bits(1)? == 1).then(|| self.read_minute_offset()).transpose()?,
            },
            Kind::SwitchPlan => Operation::SwitchPlan { record: self.read_record()? },
            Kind::FaultReport => Operation::FaultReport(self.read_fault_report()?.into()),
            Kind::RedeemVoucher => Operation::RedeemVoucher {
                account: self.read_account(kind)?,
                record: self.read_record()?,
                redemption: self.read_redemption()?.into(),
            },
            Kind::Report => Operation::Report(self.read_report(false)?),
            Kind::ExtendedReport => Operation::Report(self.read_report(true)?),
            Kind::ExpiringRequest => Operation::ExpiringRequest(self.read_order()?),
            Kind::TransferRequest => Operation::TransferRequest(Box::new(Signed {
                value: self.read_order()?,
                signature: Signature::from_bytes(self.read_array()?),
            })),
        })
    }
}

impl Entry {
    /// `format` is the one that the log has selected before this entry.
    pub fn encode(&self, format: LedgerFormat) -> Vec<u8> {
        self.encode_with_kind(format, None)
    }

    /// Like [`Self::encode`], and appends an operation without fields whose kind has the index `unknown_index`.
    pub(crate) fn encode_with_kind(&self, format: LedgerFormat, unknown_index: Option<u8>) -> Vec<u8> {
        match format >= LedgerFormat::VERSION_3 {
            true => EntryWriter::<format_3::Writer>::encode_entry(self, unknown_index),
            false => EntryWriter::<format_2::Writer>::encode_entry(self, unknown_index),
        }
    }

    /// Decodes into `self`, reusing its allocation. `Unsupported` means that a later release may have written the
    /// entry.
    pub fn decode_from(&mut self, bytes: &[u8], format: LedgerFormat) -> Result<(), DecodeError> {
        self.decode_with_kind(bytes, format, None)
    }

    /// The inverse of [`Self::encode_with_kind`].
    pub(crate) fn decode_with_kind(
        &mut self,
        bytes: &[u8],
        format: LedgerFormat,
        unknown_index: Option<u8>,
    ) -> Result<(), DecodeError> {
        match format >= LedgerFormat::VERSION_3 {
            true => EntryReader::<format_3::Reader>::decode_entry(self, bytes, unknown_index),
            false => EntryReader::<format_2::Reader>::decode_entry(self, bytes, unknown_index),
        }
    }
}
