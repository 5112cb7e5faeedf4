//! Which host plays which party.

use cowbridge_protocol::ChargerId;
use cowbridge_scenario::Scenario;
use rayon::prelude::*;

use crate::world::index_valleys;

/// It holds the first charger and the office, and collects the journals.
pub(super) const FIRST_HOST: usize = 0;
/// The most phones on one host, relative to the mean. It bounds the host's memory.
const MAX_PHONE_COUNT_PERCENT: usize = 130;
/// The most work on one host, relative to the mean.
const MAX_LOAD_PERCENT: usize = 102;
/// From this many hosts on, the office, the heartbeats and the journals are work enough for the first host.
const MIN_HOST_COUNT_WITH_DEDICATED_OFFICE: usize = 64;

/// Returns the host of each party, numbered as in [`crate::Schedule::list_parties`].
pub(super) fn assign_hosts(scenario: &Scenario, host_count: usize) -> Vec<usize> {
    let mut contact_counts = vec![0; scenario.chargers.len()];
    scenario.contacts.iter().for_each(|contact| contact_counts[contact.charger] += 1);
    let mut hosts = assign_chargers(scenario, &contact_counts, host_count);
    hosts.extend(assign_phones(scenario, &contact_counts, &hosts, host_count));
    hosts.push(FIRST_HOST);
    hosts
}

fn is_dedicated(host: usize, host_count: usize) -> bool {
    host == FIRST_HOST && host_count >= MIN_HOST_COUNT_WITH_DEDICATED_OFFICE
}

/// Sorts the chargers by valley, and cuts them into runs of equal weight. Half of the weight is the same for each, because
/// a charger's memory and disk follow the ledger and not its contacts.
fn assign_chargers(scenario: &Scenario, contact_counts: &[usize], host_count: usize) -> Vec<usize> {
    let fixed_weight = scenario.contacts.len() / contact_counts.len() + 1;
    let get_weight = |charger: usize| fixed_weight + contact_counts[charger];
    let (valleys, _) = index_valleys(scenario);
    let mut order = Vec::from_iter(0..contact_counts.len());
    order.sort_by_key(|&charger| valleys[charger]);
    let mut hosts = vec![FIRST_HOST; order.len()];
    let (mut host, mut host_weight, mut remaining_weight) =
        (FIRST_HOST, 0, (0..order.len()).map(get_weight).sum::<usize>());
    for charger in order {
        let is_full = host_weight + get_weight(charger) / 2 > remaining_weight / (host_count - host);
        if host_weight > 0 && (is_full || is_dedicated(host, host_count)) {
            (host, host_weight, remaining_weight) = (host + 1, 0, remaining_weight - host_weight);
        }
        hosts[charger] = host;
        host_weight += get_weight(charger);
    }
    hosts
}

/// Puts each phone where it plugs in most, or on the nearest host with room, so that all hosts get equal loads.
///
/// A contact is two units of load for the phone's host, and one for the charger's, which has one more per mean contact. The
/// contacts of a tampered charger run one at a time, so they are on the longest chain of events. Those of the busiest one
/// on each host count four more, which leaves that host idle cores.
fn assign_phones(
    scenario: &Scenario,
    contact_counts: &[usize],
    charger_hosts: &[usize],
    host_count: usize,
) -> Vec<usize> {
    let (mut loads, mut longest_chains) = (vec![0; host_count], vec![0; host_count]);
    for (&host, &contact_count) in charger_hosts.iter().zip(contact_counts) {
        loads[host] += contact_count + scenario.contacts.len() / contact_counts.len();
    }
    for fault in scenario.faults.iter().filter(|fault| fault.kind.is_tampering()) {
        let charger = ChargerId(fault.target);
        let longest_chain = &mut longest_chains[charger_hosts[charger]];
        *longest_chain = contact_counts[charger].max(*longest_chain);
    }
    loads.iter_mut().zip(longest_chains).for_each(|(load, length)| *load += 4 * length);

    let mut visited_hosts = vec![Vec::new(); scenario.driver_ids.len()];
    for contact in &scenario.contacts {
        visited_hosts[contact.driver as usize].push(charger_hosts[contact.charger] as u32);
    }
    let describe_phone = |mut visited: Vec<u32>| {
        visited.sort_unstable();
        let most_visits = visited.chunk_by(PartialEq::eq).max_by_key(|visits| visits.len());
        (most_visits.map_or(FIRST_HOST, |visits| visits[0] as usize), 2 * visited.len())
    };
    let phones: Vec<_> = visited_hosts.into_par_iter().map(describe_phone).collect();
    let open_hosts = Vec::from_iter((0..host_count).filter(|&host| !is_dedicated(host, host_count)));
    let total_load = open_hosts.iter().map(|&host| loads[host]).sum::<usize>() + 2 * scenario.contacts.len();
    let compute_limit = |total: usize, percent: usize| (total * percent).div_ceil(100 * open_hosts.len());
    let (max_load, max_phone_count) =
        (compute_limit(total_load, MAX_LOAD_PERCENT), compute_limit(phones.len(), MAX_PHONE_COUNT_PERCENT));
    let mut phone_counts = vec![0; host_count];
    let place_phone = |(preferred, load): (usize, usize)| {
        let candidates = open_hosts.iter().copied().filter(|&host| phone_counts[host] < max_phone_count);
        let rank_host = |&host: &usize| ((loads[host] + load).saturating_sub(max_load), host.abs_diff(preferred));
        let host = candidates.min_by_key(rank_host).expect("max_phone_count is at least the mean");
        phone_counts[host] += 1;
        loads[host] += load;
        host
    };
    phones.into_iter().map(place_phone).collect()
}

#[cfg(test)]
mod tests {
    use cowbridge_scenario::{GeneratorOptions, generate_scenario};

    use super::*;

    #[test]
    fn hosts_get_equal_work_although_valleys_differ_in_traffic() {
        let options =
            GeneratorOptions { charger_count: 80, valley_count: 8, driver_count: 800, ..GeneratorOptions::default() };
        let mut scenario = generate_scenario(&options).unwrap();
        scenario.faults.clear();
        let is_busy = Vec::from_iter(scenario.chargers.iter().map(|it| it.valley == scenario.chargers[0].valley));
        scenario.contacts.retain(|contact| is_busy[contact.charger] || contact.time % 2 == 0);
        let (hosts, mut loads) = (assign_hosts(&scenario, 4), [0; 4]);
        for contact in &scenario.contacts {
            loads[hosts[contact.charger]] += 1;
            loads[hosts[80 + contact.driver as usize]] += 2;
        }
        hosts[..80].iter().for_each(|&host| loads[host] += scenario.contacts.len() / 80);
        let max_load = loads.iter().sum::<usize>() * 103 / 400;
        assert!(loads.iter().all(|&load| load <= max_load), "loads={loads:?} exceed max_load={max_load}");
    }
}
