//! Invitations to the driver's app.

use std::fs::OpenOptions;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use anyhow::Context;
use cowbridge_office_service::invitations::{
    CreateInvitation, Invitation, InviteNewMembers, ListInvitations, RevokeInvitation,
};
use cowbridge_runtime::check_output_path;
use cowbridge_storage::sync_parent_directory;
use cowbridge_tables::TableWriter;
use serde_json::json;

use super::Client;
use super::account::MemberArgument;
use super::output::{Output, Table};
use crate::units::format_time;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Print a single-use code with which a member sets up the app. It replaces their earlier code
    Invite {
        #[command(flatten)]
        account: MemberArgument,
        /// Let the code move an existing account to a new phone, which revokes the old one
        #[arg(long)]
        replace_phone: bool,
    },
    /// Invite every member who has neither a phone nor a valid code
    InviteAll {
        /// A new CSV file for the codes, for a mail merge
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
    },
    /// List the members with an unused invitation
    Invitations,
    /// Make a member's unused invitation code invalid
    RevokeInvitation(MemberArgument),
}

/// Codes cannot be shown again, so the file is created first and never overwritten.
fn invite_all(client: &Client, path: &Path) -> anyhow::Result<usize> {
    check_output_path(path)?;
    let file = OpenOptions::new().write(true).create_new(true).mode(0o600).open(path);
    let file = file.with_context(|| format!("cannot create {}", path.display()))?;
    let invitations = client.call(InviteNewMembers).inspect_err(|_| _ = std::fs::remove_file(path))?;
    let mut writer = TableWriter::new(file, &["member_id", "name", "code", "url", "expires"])?;
    for row in &invitations {
        writer.write_row(&[&row.member_id, &row.name, &row.code, &row.url, &format_time(row.expiry_time)])?;
    }
    writer.finish()?.sync_all()?;
    sync_parent_directory(path)?;
    Ok(invitations.len())
}

pub fn describe_invitation(invitation: &Invitation) -> Output {
    let (name, expiry) = (&invitation.name, format_time(invitation.expiry_time));
    Output::new(
        invitation,
        format!("Code for {name}, valid once until {expiry}: {}\n{}", invitation.code, invitation.url),
    )
}

pub fn run_command(client: &Client, command: Command) -> anyhow::Result<Output> {
    Ok(match command {
        Command::Invite { account: MemberArgument { member }, replace_phone } => {
            describe_invitation(&client.call(CreateInvitation { member, replaces_phone: replace_phone })?)
        }
        Command::InviteAll { output } => {
            let count = invite_all(client, &output)?;
            Output::new(
                &json!({ "invitation_count": count }),
                format!("Wrote {count} invitations to {}", output.display()),
            )
        }
        Command::Invitations => {
            let invitations = client.call(ListInvitations { member_id: None })?;
            let rows = invitations.iter().map(|row| {
                let kind = if row.replaced_enrolment.is_some() { "replacement" } else { "first" };
                vec![row.member_id.clone(), kind.into(), format_time(row.expiry_time)]
            });
            let table = Table { columns: &["member_id", "phone", "expires"], rows: rows.collect() };
            Output::new(&invitations, table.format_text())
        }
        Command::RevokeInvitation(MemberArgument { member }) => {
            client.call(RevokeInvitation { member: member.clone() })?;
            Output::new(&json!({ "member": member }), format!("Revoked the invitation of member {member}"))
        }
    })
}
