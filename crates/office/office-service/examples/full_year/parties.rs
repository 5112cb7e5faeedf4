//! The keys and validators of the generated cooperative. The member API's example `open_apps` uses them too.

use cowbridge_fba::QuorumSet;
use cowbridge_node::Node;
use cowbridge_protocol::{ChargerId, Claim, LogClaims, RESERVE, SecretKey, SectionDraft, Statement, StatementDraft};

const VALIDATOR_COUNT: u32 = 4;
/// The claims on this many valleys fit into one statement, which must cover each of its valleys entirely.
const STATEMENT_VALLEY_COUNT: usize = 90;

/// Returns the ID of the charger at `index`. The roster's row `RESERVE` is vacant.
pub fn get_charger_id(index: u32) -> ChargerId {
    ChargerId(index + u32::from(index >= RESERVE.0))
}

pub fn derive_key(purpose: &str, index: u32) -> SecretKey {
    SecretKey::from(SecretKey::from([1; 32]).derive::<32>(purpose, &index))
}

pub fn build_quorum_set() -> QuorumSet {
    QuorumSet::new_flat(3, ChargerId::range(0..VALIDATOR_COUNT))
}

/// Gives `node` statements of `time` in which every validator accepts `claims`, which are indexed by log. Each
/// further statement of a validator is dated a minute later.
pub fn accept_claims(node: &mut Node, claims: &[Option<Claim>], time: i64) -> anyhow::Result<()> {
    let (directory, quorum_set) = (node.get_replica().get_directory().clone(), build_quorum_set());
    let counter = directory.get_roster().count_minutes(time);
    let chargers = Vec::from_iter(directory.list_chargers());
    let valleys = Vec::from_iter(chargers.chunk_by(|left, right| left.1.valley == right.1.valley));
    let describe_log = |&(log, _): &(ChargerId, _)| {
        let claim = claims[log.to_index()];
        LogClaims { log, claims: [claim, claim, None, None], ..LogClaims::default() }
    };
    for (counter, valleys) in (counter..).zip(valleys.chunks(STATEMENT_VALLEY_COUNT)) {
        for signer in ChargerId::range(0..VALIDATOR_COUNT) {
            let sections = vec![SectionDraft {
                quorum_set: &quorum_set,
                logs: valleys.concat().iter().map(describe_log).collect(),
            }];
            let draft = StatementDraft { signer, counter, sections, ..StatementDraft::default() };
            node.receive_statement(
                Statement::sign(&directory, &derive_key("charger", signer.0), &draft).as_bytes(),
                time,
            )?;
        }
    }
    Ok(())
}
