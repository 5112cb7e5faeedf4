//! The second factor of a wallet's own change of key. A lost phone and a backup hold only the key.

use cowbridge_office_service::accounts::{ReplacePhone, RotateKey};
use cowbridge_office_service::audit_view::ListAuditRecords;
use cowbridge_office_service::invitations::{CreateInvitation, RedeemInvitation, hash_code};
use cowbridge_office_service::{Actor, Execute};
use cowbridge_protocol::{ChargerId, PublicKey, SecretKey};
use cowbridge_treasury::{Invitations, Treasury};

use crate::cooperative::Cooperative;

const RECOVERY_CODE: &str = "ABCD-EFGH-JKMN-0123";

fn create_key(seed: u8) -> PublicKey {
    SecretKey::from([seed; 32]).get_public_key()
}

fn build_rotation(old_key: PublicKey, new_key: PublicKey, recovery_code: &str) -> RotateKey {
    RotateKey { old_key, new_key, recovery_code_hash: hash_code(recovery_code) }
}

/// Gives `old_key` a recovery code, as an invitation does, and returns a request with that code.
pub fn authorize_rotation(cooperative: &Cooperative, old_key: PublicKey, new_key: PublicKey) -> RotateKey {
    let treasury = Treasury::open(&cooperative.get_directory().get_database_path()).unwrap();
    Invitations::new(&treasury).insert_recovery_code(old_key, &hash_code(RECOVERY_CODE)).unwrap();
    build_rotation(old_key, new_key, RECOVERY_CODE)
}

/// Returns the request with which the wallet of `key` takes over the account of `member`.
fn invite_member(cooperative: &Cooperative, member: &str, key: PublicKey, recovery_code: &str) -> RedeemInvitation {
    let config = "url = \"http://127.0.0.1\"\nlisten = \"127.0.0.1:0\"\napp_directory = \"app\"";
    std::fs::write(cooperative.get_path("office/app.toml"), config).unwrap();
    let invitation = cooperative.call(CreateInvitation { member: member.into(), replaces_phone: true });
    RedeemInvitation::new(&invitation.code, key).with_recovery_code(Some(recovery_code))
}

#[test]
fn invitation_of_another_member_sets_no_code_for_the_key_of_a_backup() {
    let (mut cooperative, other_code) = (Cooperative::new(2), "0000-0000-0000-0000");
    cooperative.buy_credit(0, ChargerId(0), "A", "4.00");
    cooperative.buy_credit(1, ChargerId(0), "B", "4.00");
    cooperative.call(invite_member(&cooperative, "M0", create_key(101), RECOVERY_CODE));
    cooperative.assert_refusal(invite_member(&cooperative, "M1", create_key(101), other_code), "key");
    cooperative.assert_refusal(build_rotation(create_key(101), create_key(102), other_code), "recovery code");
    cooperative.call(build_rotation(create_key(101), create_key(102), RECOVERY_CODE));
}

#[test]
fn audit_log_names_the_member_who_redeems_an_invitation() {
    let mut cooperative = Cooperative::new(1);
    cooperative.buy_credit(0, ChargerId(0), "A", "4.00");
    let request = invite_member(&cooperative, "M0", create_key(101), RECOVERY_CODE);
    cooperative.service.as_ref().unwrap().call(Actor::Wallet(create_key(101)), request).unwrap();
    let entry = &cooperative.call(ListAuditRecords { text: String::new(), page_index: 0 }).rows[0];
    assert_eq!((&*entry.title, &*entry.parameters_text), ("Redeem invitation", "member: Member 0 (M0)"));
}

#[test]
fn holder_of_a_backup_cannot_lock_the_owner_out() {
    for has_recovery_code in [false, true] {
        let mut cooperative = Cooperative::new(1);
        cooperative.buy_credit(0, ChargerId(0), "A", "4.00");
        let old_key = cooperative.phones[0].get_public_key();
        if has_recovery_code {
            authorize_rotation(&cooperative, old_key, create_key(1));
        }
        for guess in ["", "ABCD-EFGH-JKMN-0124"] {
            cooperative.assert_refusal(build_rotation(old_key, create_key(99), guess), "recovery code");
        }
        cooperative.spread_updates();
        assert!(cooperative.plug_in(0, 0, 1_000).is_some(), "has_recovery_code={has_recovery_code}");
    }
}

#[test]
fn recovery_code_of_an_invitation_lasts_until_a_clerk_replaces_the_phone() {
    let mut cooperative = Cooperative::new(1);
    cooperative.buy_credit(0, ChargerId(0), "A", "4.00");
    cooperative.call(invite_member(&cooperative, "M0", create_key(101), RECOVERY_CODE));
    cooperative.call(build_rotation(create_key(101), create_key(102), RECOVERY_CODE));
    cooperative.call(build_rotation(create_key(102), create_key(103), "abcd efgh jkmn ol23"));
    let request = cooperative.build_request(1, &[(ChargerId(0), 1)]);
    cooperative.call(ReplacePhone { member: "M0".into(), request });
    let old_key = cooperative.phones[1].get_public_key();
    cooperative.assert_refusal(build_rotation(old_key, create_key(104), RECOVERY_CODE), "recovery code");
}
