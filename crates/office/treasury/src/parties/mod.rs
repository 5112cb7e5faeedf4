//! Members and their phones, sites, and the office's staff.

pub(crate) mod audit_log;
pub(crate) mod import;
pub(crate) mod invitations;
pub(crate) mod languages;
pub(crate) mod members;
pub(crate) mod phone_links;
pub(crate) mod retirement;
pub(crate) mod staff;
