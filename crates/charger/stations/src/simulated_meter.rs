//! A meter that signs the first and the last reading of a transaction, for demonstrations and tests.

use base64::prelude::{BASE64_STANDARD, Engine};
use ring::rand::SystemRandom;
use ring::signature::{ECDSA_P256_SHA256_ASN1_SIGNING, EcdsaKeyPair, KeyPair};
use serde_json::{Value, json};

/// The DER of a `SubjectPublicKeyInfo` for the curve secp256r1, up to the point.
const PUBLIC_KEY_PREFIX: &str = "3059301306072A8648CE3D020106082A8648CE3D030107034200";

pub(crate) struct SimulatedMeter {
    key: EcdsaKeyPair,
    record_count: u64,
}

impl SimulatedMeter {
    /// It has a new key.
    pub fn new() -> Self {
        let (algorithm, random) = (&ECDSA_P256_SHA256_ASN1_SIGNING, SystemRandom::new());
        let document = EcdsaKeyPair::generate_pkcs8(algorithm, &random).expect("the system has random numbers");
        let key = EcdsaKeyPair::from_pkcs8(algorithm, document.as_ref(), &random).expect("the key is well formed");
        Self { key, record_count: 0 }
    }

    /// Returns an OCPP 1.6 sample with both `readings`, each a time and the register in Wh.
    pub fn sign_transaction(&mut self, readings: [(jiff::Timestamp, u64); 2]) -> Value {
        self.record_count += 1;
        let describe_reading = |((time, register_wh), reason): ((jiff::Timestamp, u64), &str)| {
            let time = time.strftime("%Y-%m-%dT%H:%M:%S,000+0000 S").to_string();
            json!({"TM": time, "TX": reason, "RV": register_wh, "RI": "1-b:1.8.0", "RU": "Wh", "EF": "", "ST": "G"})
        };
        let payload = json!({
            "FV": "1.0", "GI": "cowbridge", "PG": format!("T{}", self.record_count), "MS": "Simulated", "IS": false,
            "IT": "NONE", "RD": Vec::from_iter(readings.into_iter().zip(["B", "E"]).map(describe_reading)),
        });
        let signature = self.key.sign(&SystemRandom::new(), payload.to_string().as_bytes());
        let signature = json!({"SD": hex::encode_upper(signature.expect("the system has random numbers"))});
        let public_key = format!("oca:base16:asn1:{PUBLIC_KEY_PREFIX}{}", hex::encode_upper(self.key.public_key()));
        let value = json!({
            "signedMeterData": BASE64_STANDARD.encode(format!("OCMF|{payload}|{signature}")),
            "encodingMethod": "OCMF",
            "publicKey": BASE64_STANDARD.encode(public_key),
        });
        json!({"context": "Transaction.End", "format": "SignedData", "value": value.to_string()})
    }
}
