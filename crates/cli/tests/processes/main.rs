//! The office, charger, phone and proof commands, on real processes, sockets and disks.

mod allowances;
mod certified_transfers;
mod configuration;
mod cooperative;
mod getting_started;
mod incomplete_exports;
mod installation;
mod membership;
mod pruning;
mod recovery;
mod release_files;
mod releases;
mod rollout;
mod sales;
mod stations;
mod update_trials;
mod updates;
mod validators;
mod valley_states;
mod wallet;
mod watermarks;
