//! What the node tells a phone, and what it gives it.

mod download;
mod download_plan;
mod summary;
