//! The production cores against tampered chargers, cheating drivers and broken machines, in the simulator.

mod accounts;
mod bursts;
mod certified_liars;
mod certified_valleys;
mod convergence;
mod final_ancestry;
mod forks;
mod garbage;
mod invariants;
mod lifecycle;
mod office;
mod online;
mod proofs;
mod pruning;
mod regions;
mod replay;
mod short_contacts;
mod swarm;
mod tariffs;
mod traces;
mod twins;
mod vouchers;
