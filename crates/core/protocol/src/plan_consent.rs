//! The field in which a statement declares the plans that its signer's owner follows.

use cowbridge_fba::PlanConsent;

use crate::Extensions;

const PLAN_CONSENT_TAG: u32 = 2;

impl Extensions {
    /// The default consent takes no field.
    pub fn from_plan_consent(consent: PlanConsent) -> Self {
        match consent == PlanConsent::default() {
            true => Self::default(),
            false => Self::default().with_field(PLAN_CONSENT_TAG, &consent).expect("a consent has at most 6 bytes"),
        }
    }

    pub fn read_plan_consent(&self) -> PlanConsent {
        self.read_field(PLAN_CONSENT_TAG).unwrap_or_default()
    }
}
