//! Applies [`SctpLimits`] between DTLS and SCTP, the only point at which `str0m` exposes the plaintext packets.

use std::sync::{Arc, LazyLock};
use std::time::Instant;

use str0m::crypto::dtls::{
    DtlsCert, DtlsImplError, DtlsInstance, DtlsOutput, DtlsProvider, DtlsVersion, ProtocolVersion,
};
use str0m::crypto::{CryptoError, CryptoProvider, from_feature_flags};

use crate::sctp_limits::{SctpLimits, Violation};

pub(crate) static CRYPTO_PROVIDER: LazyLock<Arc<CryptoProvider>> =
    LazyLock::new(|| Arc::new(CryptoProvider { dtls_provider: &LimitedDtlsProvider, ..from_feature_flags() }));

#[derive(Debug)]
struct LimitedDtlsProvider;

impl DtlsProvider for LimitedDtlsProvider {
    fn generate_certificate(&self) -> Option<DtlsCert> {
        from_feature_flags().dtls_provider.generate_certificate()
    }

    fn new_dtls(
        &self,
        certificate: &DtlsCert,
        time: Instant,
        version: DtlsVersion,
        mtu: Option<usize>,
    ) -> Result<Box<dyn DtlsInstance>, CryptoError> {
        let inner = from_feature_flags().dtls_provider.new_dtls(certificate, time, version, mtu)?;
        Ok(Box::new(LimitedDtls { inner, limits: Some(SctpLimits::default()) }))
    }
}

#[derive(Debug)]
struct LimitedDtls {
    inner: Box<dyn DtlsInstance>,
    /// `None` after a violation. No further packet then reaches SCTP.
    limits: Option<SctpLimits>,
}

impl LimitedDtls {
    fn check_limits(&mut self, check: impl FnOnce(&mut SctpLimits) -> Result<(), Violation>) -> bool {
        if let Some(Err(violation)) = self.limits.as_mut().map(check) {
            tracing::debug!(violation, "closing a WebRTC connection");
            self.limits = None;
        }
        self.limits.is_some()
    }
}

impl DtlsInstance for LimitedDtls {
    fn poll_output<'a>(&mut self, buffer: &'a mut [u8]) -> DtlsOutput<'a> {
        match self.inner.poll_output(buffer) {
            DtlsOutput::ApplicationData(packet) if !self.check_limits(|it| it.check_received_packet(packet)) => {
                DtlsOutput::CloseNotify
            }
            output => output,
        }
    }

    fn send_application_data(&mut self, packet: &[u8]) -> Result<usize, DtlsImplError> {
        self.check_limits(|limits| limits.check_sent_packet(packet));
        self.inner.send_application_data(packet)
    }

    fn set_active(&mut self, is_active: bool) {
        self.inner.set_active(is_active);
    }

    fn handle_packet(&mut self, packet: &[u8]) -> Result<(), DtlsImplError> {
        self.inner.handle_packet(packet)
    }

    fn handle_timeout(&mut self, time: Instant) -> Result<(), DtlsImplError> {
        self.inner.handle_timeout(time)
    }

    fn is_active(&self) -> bool {
        self.inner.is_active()
    }

    fn protocol_version(&self) -> Option<ProtocolVersion> {
        self.inner.protocol_version()
    }

    fn is_closing(&self) -> bool {
        self.inner.is_closing()
    }

    fn is_closed(&self) -> bool {
        self.inner.is_closed()
    }

    fn close(&mut self) -> Result<(), DtlsImplError> {
        self.inner.close()
    }
}
