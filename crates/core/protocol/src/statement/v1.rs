//! Statements of version 1, which proofs and history bundles of release 0.1.0 contain. They cover every log, with one
//! quorum set and one pair of digests per 32 consecutive logs, so each such group translates to a section.

use serde::Serialize;

use super::draft::write_section;
use super::header::read_quorum_set;
use super::{LogClaims, Preamble, SIGNATURE_BYTES};
use crate::codec::{Reader, encode, require_range};
use crate::{ChargerId, Claim, DecodeError, MAX_FORMAT_3_CHARGER_COUNT, Signable};

const GROUP_SIZE: usize = 32;
const MAX_LENGTH: usize = i32::MAX as usize / 2;

#[derive(Serialize)]
pub(super) struct Body<'a>(#[serde(with = "serde_bytes")] pub &'a [u8]);

impl Signable for Body<'_> {
    const DOMAIN: &'static str = "cowbridge statement v1";
}

/// Returns the version 2 encoding of the same claims, followed by the signature of `bytes`.
pub(super) fn translate(bytes: &[u8]) -> Result<Vec<u8>, DecodeError> {
    let mut reader = Reader::new(bytes);
    let (signer, counter, salt) = reader.read_value()?;
    let (quorum_set, mut logs) = (read_quorum_set(&mut reader)?, Vec::new());
    for log in ChargerId::range(0..reader.read_bounded("log_count", MAX_FORMAT_3_CHARGER_COUNT)?) {
        let accepted = reader.read_bounded("accepted_length", MAX_LENGTH)?;
        let lead = reader.read_bounded("voted_lead", MAX_LENGTH)?;
        let lengths = [if lead == 0 { 0 } else { accepted + lead }, accepted, 0, 0];
        let claims = lengths.map(|length| (length > 0).then_some(Claim { length, hash: [0; 32] }));
        logs.push(LogClaims { log, claims, ..LogClaims::default() });
    }
    for _ in 0..reader.read_bounded("explicit_claim_count", logs.len())? {
        let field = reader.read_varint()?;
        let index = field as usize >> 1;
        require_range(logs.get(index).is_some_and(|log| !log.is_explicit), "explicit_claim_log", index)?;
        (logs[index].is_explicit, logs[index].is_stopped) = (true, field & 1 == 1);
        for claim in logs[index].claims.iter_mut().flatten() {
            claim.hash = reader.read_array()?;
        }
    }
    let (flags, extensions) = Default::default();
    let section_count = logs.len().div_ceil(GROUP_SIZE) as u32;
    let mut output = encode(&Preamble { signer, counter, salt, flags, extensions, section_count });
    for group in logs.chunks(GROUP_SIZE) {
        // Input that ends within a digest also lacks its signature, which is reported below.
        write_section(&mut output, &quorum_set, group, false, 0, |_, _| reader.read_array().unwrap_or_default());
    }
    output.extend(reader.read_bytes(SIGNATURE_BYTES)?);
    reader.finish().map(|()| output)
}
