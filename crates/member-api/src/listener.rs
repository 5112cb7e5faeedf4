//! Accepts a bounded number of connections, each for a bounded time, and terminates TLS.

use std::convert::Infallible;
use std::io;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use axum::{Extension, Router};
use cowbridge_office_service::OfficeService;
use cowbridge_office_service::app_config::AppConfig;
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::ServerConfig;
use tokio_rustls::rustls::crypto::aws_lc_rs;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};

use crate::routes::{Api, ClientNetwork, build_router};

/// With the file that each may be sending, this stays below the usual limit of 1,024 open files.
const MAX_CONNECTION_COUNT: usize = 384;
const MAX_CLIENT_CONNECTION_COUNT: usize = 64;
const MAX_HEADER_BYTES: usize = 16 * 1_024;
const MAX_THREAD_COUNT: usize = 32;
/// For the TLS handshake, and for the wait for each request.
const HEADER_TIMEOUT: Duration = Duration::from_secs(10);
/// Enough to download the app at 5 kB/s.
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(180);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
const CLEANUP_INTERVAL: Duration = Duration::from_secs(60);

pub struct MemberServer {
    listener: std::net::TcpListener,
    tls: Option<TlsAcceptor>,
    config: AppConfig,
}

fn load_certificate(certificate_file: &Path, key_file: &Path) -> anyhow::Result<TlsAcceptor> {
    let chain = CertificateDer::pem_file_iter(certificate_file).and_then(Iterator::collect);
    let chain = chain.with_context(|| format!("cannot read certificate_file={}", certificate_file.display()))?;
    let key = PrivateKeyDer::from_pem_file(key_file);
    let key = key.with_context(|| format!("cannot read key_file={}", key_file.display()))?;
    let builder = ServerConfig::builder_with_provider(aws_lc_rs::default_provider().into());
    let config = builder.with_safe_default_protocol_versions()?.with_no_client_auth().with_single_cert(chain, key);
    Ok(Arc::new(config.context("certificate_file and key_file do not form a usable pair")?).into())
}

impl MemberServer {
    pub fn bind(config: AppConfig) -> anyhow::Result<Self> {
        ensure!(
            config.app_directory.join("index.html").is_file(),
            "app_directory={} holds no app; install the package cowbridge-office, or run scripts/build-app",
            config.app_directory.display()
        );
        let files = config.certificate_file.as_deref().zip(config.key_file.as_deref());
        let tls = files.map(|(certificate_file, key_file)| load_certificate(certificate_file, key_file)).transpose()?;
        let listener = std::net::TcpListener::bind(config.listen)
            .with_context(|| format!("cannot serve the app on listen={}", config.listen))?;
        listener.set_nonblocking(true)?;
        Ok(Self { listener, tls, config })
    }

    pub fn get_url(&self) -> &str {
        &self.config.url
    }

    pub fn get_local_address(&self) -> io::Result<SocketAddr> {
        self.listener.local_addr()
    }

    pub fn run(self, service: Arc<OfficeService>) -> anyhow::Result<Infallible> {
        let mut builder = tokio::runtime::Builder::new_current_thread();
        builder.enable_all().max_blocking_threads(MAX_THREAD_COUNT).build()?.block_on(self.accept_connections(service))
    }

    async fn accept_connections(self, service: Arc<OfficeService>) -> anyhow::Result<Infallible> {
        let (listener, api) = (TcpListener::from_std(self.listener)?, Arc::new(Api::new(service, self.config)?));
        let router = build_router(api.clone());
        tokio::spawn(async move {
            loop {
                sleep(CLEANUP_INTERVAL).await;
                api.forget_idle_clients();
            }
        });
        // A connection counts for as long as anything holds a clone of its entry.
        let mut connections: Vec<Arc<ClientNetwork>> = Vec::new();
        loop {
            let (stream, client) = match listener.accept().await {
                Ok((stream, address)) => (stream, Arc::new(ClientNetwork::from(address.ip()))),
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a member's connection");
                    sleep(ACCEPT_RETRY_DELAY).await;
                    continue;
                }
            };
            connections.retain(|connection| Arc::strong_count(connection) > 1);
            let client_connection_count = connections.iter().filter(|&other| *other == client).count();
            if connections.len() < MAX_CONNECTION_COUNT && client_connection_count < MAX_CLIENT_CONNECTION_COUNT {
                connections.push(client.clone());
                let router = router.clone().layer(Extension(client));
                tokio::spawn(timeout(CONNECTION_TIMEOUT, serve_connection(stream, self.tls.clone(), router)));
            }
        }
    }
}

async fn serve_connection(stream: TcpStream, tls: Option<TlsAcceptor>, router: Router) -> anyhow::Result<()> {
    stream.set_nodelay(true)?;
    match tls {
        Some(tls) => serve_http(timeout(HEADER_TIMEOUT, tls.accept(stream)).await??, router).await,
        None => serve_http(stream, router).await,
    }
}

async fn serve_http(
    stream: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
    router: Router,
) -> anyhow::Result<()> {
    let mut builder = http1::Builder::new();
    builder.timer(TokioTimer::new()).header_read_timeout(HEADER_TIMEOUT).max_buf_size(MAX_HEADER_BYTES);
    Ok(builder.serve_connection(TokioIo::new(stream), TowerToHyperService::new(router)).with_upgrades().await?)
}
