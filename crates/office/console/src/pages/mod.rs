//! Everything that the console shows.

mod bank;
mod books;
mod charger_health;
mod chargers;
mod invitations;
mod member;
mod network;
mod office;
mod phones;
mod plots;
mod policies;
pub mod receipt;
mod restore;
mod search;
mod service;
mod today;
mod vouchers;

use axum::response::Response;

use crate::layout::Page;
use crate::view::View;

type Route<T> = (&'static str, fn(&View) -> anyhow::Result<T>);

pub const PAGES: &[Route<Page>] = &[
    ("/", today::render_today),
    ("/allowances", policies::render_allowances),
    ("/audit", office::render_audit_log),
    ("/books", books::render_books),
    ("/charger", chargers::render_charger),
    ("/chargers", chargers::render_chargers),
    ("/disputes", receipt::render_disputes),
    ("/invitations", invitations::render_invitations),
    ("/member", member::render_member),
    ("/members", search::render_members),
    ("/network", network::render_network),
    ("/payments", bank::render_payments),
    ("/payouts", bank::render_payouts),
    ("/payouts/transfers", bank::render_payment_file),
    ("/prices", books::render_prices),
    ("/proofs", chargers::render_proofs),
    ("/search", search::render_search),
    ("/service", service::render_service_list),
    ("/settings", office::render_settings),
    ("/staff", office::render_staff),
    ("/statements", books::render_statement_list),
    ("/transactions", bank::render_all_transactions),
    ("/validators", policies::render_validators),
    ("/vouchers", vouchers::render_batches),
    ("/vouchers/batch", vouchers::render_batch),
];

/// Responses without the console's frame.
pub const DOCUMENTS: &[Route<Response>] = &[
    ("/books/journal", books::download_journal),
    ("/payouts/file", bank::download_payment_file),
    ("/service/csv", service::download_csv),
    ("/service/gpx", service::download_gpx),
    ("/statements/print", books::print_statements),
];
