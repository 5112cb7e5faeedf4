//! `cluster` and `demo`, as real processes on loopback.
#![cfg(feature = "testbed")]

mod fixture;
mod many_hosts;
mod one_host;
mod run_record;
