//! `serve webdav`. The library `dav-server` implements the protocol, on a [`VaultFileSystem`] for each request.

mod contents;
mod file_system;

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use anyhow::{Context as _, Result, ensure};
use axum::body::Body;
use axum::extract::{Request, State};
use axum::http::header::{CONTENT_RANGE, CONTENT_SECURITY_POLICY, RANGE, WWW_AUTHENTICATE, X_CONTENT_TYPE_OPTIONS};
use axum::http::{HeaderValue, StatusCode, Uri};
use axum::response::{IntoResponse, Response};
use axum::serve::ListenerExt;
use bucketlog::files::read_text_file;
use bucketlog_client::{Error as ClientError, ErrorKind, Refusal};
use bucketlog_vault::files::{FileError, Namespace, Timestamp, VaultPath};
use clap::Args;
use dav_server::DavHandler;
use dav_server::davpath::DavPath;
use dav_server::memls::MemLs;
use headers::authorization::Basic;
use headers::{Authorization, HeaderMapExt};
use serde_json::json;
use tokio::net::TcpListener;
use tokio::sync::mpsc;

use self::file_system::{VaultFileSystem, parse_path};
use super::convert_error;
use crate::context::Context;
use crate::output::print_diagnostic;

const USER_NAME: &str = "bucketlog";

#[derive(Args, Clone)]
pub struct WebDavOptions {
    /// A loopback address, such as 127.0.0.1:4918
    #[arg(long, value_name = "IP:PORT", value_parser = parse_loopback_address)]
    listen: SocketAddr,
    /// The file with the password of the user `bucketlog`
    #[arg(long, value_name = "FILE")]
    password_file: PathBuf,
    /// The server starts again after an import. Connections wait here meanwhile.
    #[arg(skip)]
    listener: Arc<OnceLock<std::net::TcpListener>>,
}

struct Server {
    namespace: Namespace,
    /// Comparing hashes takes constant time.
    password_hash: blake3::Hash,
    locks: Box<MemLs>,
    /// Ends the server, so that the command starts it again on the bucket that an import has created.
    replacement: mpsc::Sender<FileError>,
}

fn parse_loopback_address(text: &str) -> Result<SocketAddr> {
    let address: SocketAddr = text.parse()?;
    ensure!(address.ip().is_loopback(), "the server has no TLS, so it needs a loopback address such as 127.0.0.1");
    Ok(address)
}

pub async fn serve_webdav(context: &Context, namespace: &Namespace, options: WebDavOptions) -> Result<()> {
    let password_hash = blake3::hash(read_password(&options.password_file)?.as_bytes());
    if options.listener.get().is_none() {
        let listener = TcpListener::bind(options.listen).await;
        _ = options.listener.set(listener.with_context(|| format!("cannot listen on {}", options.listen))?.into_std()?);
    }
    let listener = TcpListener::from_std(options.listener.wait().try_clone()?)?;
    let url = format!("http://{}/", listener.local_addr()?);
    let text = format!("Serving the files at {url} for the user {USER_NAME}. Ctrl-C stops the server.");
    context.print_result(json!({ "url": url }), &text)?;
    let (replacement, mut replacements) = mpsc::channel(1);
    let server = Arc::new(Server { namespace: namespace.clone(), password_hash, locks: MemLs::new(), replacement });
    let router = axum::Router::new().fallback(handle_request).with_state(server);
    // Dropping the sender also closes the idle connections.
    let (_stop_sender, stop_receiver) = tokio::sync::oneshot::channel::<()>();
    let service = axum::serve(listener.tap_io(|stream| drop(stream.set_nodelay(true))), router);
    tokio::select! {
        result = service.with_graceful_shutdown(async { drop(stop_receiver.await) }) => Ok(result?),
        Some(error) = replacements.recv() => Err(convert_error(error)),
    }
}

fn read_password(path: &Path) -> Result<String> {
    let text = read_text_file(path)?;
    let password = text.trim();
    ensure!(password.lines().count() == 1, "{} must have one line, with the password", path.display());
    Ok(password.to_owned())
}

async fn handle_request(State(server): State<Arc<Server>>, request: Request) -> Response {
    let is_authorized = request.headers().typed_get::<Authorization<Basic>>().is_some_and(|credentials| {
        credentials.username() == USER_NAME && blake3::hash(credentials.password().as_bytes()) == server.password_hash
    });
    if !is_authorized {
        let challenge = [(WWW_AUTHENTICATE, r#"Basic realm="bucketlog", charset="UTF-8""#)];
        return (StatusCode::UNAUTHORIZED, challenge).into_response();
    }
    let description = format!("{} {}", request.method(), request.uri());
    let mut response = run_request(&server, request).await.unwrap_or_else(|error| {
        let status = select_status(&error);
        if matches!(error, FileError::BucketReplaced { .. }) {
            server.replacement.try_send(error.clone()).ok();
        }
        let message = format!("{:#}", anyhow::Error::from(error));
        print_diagnostic(&format!("warning: {description} failed: {message}"));
        (status, message + "\n").into_response()
    });
    // A browser would otherwise run a stored page with the user's password.
    response.headers_mut().insert(CONTENT_SECURITY_POLICY, HeaderValue::from_static("sandbox"));
    response.headers_mut().insert(X_CONTENT_TYPE_OPTIONS, HeaderValue::from_static("nosniff"));
    response
}

/// Starts from a fresh checkpoint, so the response reflects every write that any device saw saved.
async fn run_request(server: &Server, mut request: Request) -> Result<Response, FileError> {
    if let Err(refusal) = normalize_headers(&mut request) {
        return Ok(refusal.into_response());
    }
    let destination = parse_destination(&request)?;
    let path = parse_uri(request.uri()).unwrap_or_default();
    server.namespace.refresh_path(&path).await?;
    let has_depth_zero = request.headers().get("depth").is_some_and(|depth| depth == "0");
    // The library leaves this check to `remove_dir`, which removes a whole tree here.
    if request.method() == "DELETE" && has_depth_zero && !server.namespace.list_children(&path).is_empty() {
        return Ok((StatusCode::BAD_REQUEST, "a directory with files needs Depth: infinity\n").into_response());
    }
    let is_shallow = request.headers().get("depth").is_some_and(|depth| depth == "0" || depth == "1");
    let is_recursive = !is_shallow && (request.method() == "COPY" || request.method() == "PROPFIND");
    let shares = if is_recursive { server.namespace.list_attachments(&path) } else { Vec::new() };
    for path in shares.into_iter().map(|attachment| attachment.path).chain(destination) {
        if server.namespace.find_attachment(&path).is_some() {
            server.namespace.refresh_path(&path).await?;
        }
    }
    let seconds = request.headers().get("x-oc-mtime").and_then(|value| value.to_str().ok()?.parse().ok());
    let modified = seconds.map(|seconds| Timestamp { seconds, nanoseconds: 0 });
    let file_system = VaultFileSystem::new(server.namespace.clone(), request.method().clone(), modified);
    let config = DavHandler::builder().filesystem(Box::new(file_system.clone())).locksystem(server.locks.clone());
    // Without a limit, the library asks for each range whole, and so shows where the download should end.
    let handler = config.read_buf_size(usize::MAX).hide_symlinks(true).autoindex(false).build_handler();
    let response = handler.handle(request).await;
    file_system.take_error().map_or(Ok(response.map(Body::new)), Err)
}

/// Corrects or refuses the headers that the library misreads. It takes one that it cannot parse for absent.
fn normalize_headers(request: &mut Request) -> Result<(), (StatusCode, &'static str)> {
    let (method, headers) = (request.method().clone(), request.headers_mut());
    // The library's multipart bodies have the wrong line ends, and HTTP allows the whole file in their place.
    if headers.get(RANGE).is_some_and(|ranges| ranges.as_bytes().contains(&b',')) {
        headers.remove(RANGE);
    }
    if method == "PUT" && headers.contains_key(CONTENT_RANGE) {
        return Err((StatusCode::NOT_IMPLEMENTED, "a PUT with Content-Range is not supported\n"));
    }
    if let Some(overwrite) = headers.get_mut("overwrite") {
        *overwrite = match overwrite.as_bytes() {
            b"T" | b"t" => HeaderValue::from_static("T"),
            b"F" | b"f" => HeaderValue::from_static("F"),
            _ => return Err((StatusCode::BAD_REQUEST, "Overwrite must be T or F\n")),
        };
    }
    if method == "PROPFIND" {
        // The library's default lists the children without their directory.
        headers.entry("depth").or_insert(HeaderValue::from_static("1"));
    }
    Ok(())
}

/// Fails if a copy or move is between a tree and a part of it. The library would first remove the destination.
fn parse_destination(request: &Request) -> Result<Option<VaultPath>, FileError> {
    let Some(destination) = request.headers().get("destination") else { return Ok(None) };
    let destination = Uri::try_from(destination.as_bytes()).ok();
    match parse_uri(request.uri()).zip(destination.as_ref().and_then(parse_uri)) {
        Some((source, destination)) if !source.is_within(&destination) && !destination.is_within(&source) => {
            Ok(Some(destination))
        }
        _ => {
            Err(FileError::InvalidInput("Destination must be a valid path outside the source and not above it".into()))
        }
    }
}

/// Decodes and normalizes the path as the library does. `DavPath::from_uri` does neither.
fn parse_uri(uri: &Uri) -> Option<VaultPath> {
    parse_path(&DavPath::new(uri.path()).ok()?).ok()
}

fn select_status(error: &FileError) -> StatusCode {
    match error {
        FileError::NotFound { .. } => StatusCode::NOT_FOUND,
        FileError::ContentDeleted { .. } => StatusCode::GONE,
        FileError::ExceedsFreeSpace { .. }
        | FileError::Client(ClientError::Refused { refusal: Refusal::Limit(_), .. }) => {
            StatusCode::INSUFFICIENT_STORAGE
        }
        FileError::InvalidInput(_)
        | FileError::MissingKey { .. }
        | FileError::ShareEnded { .. }
        | FileError::ReadOnlyShare { .. }
        | FileError::Client(ClientError::Refused { .. }) => StatusCode::FORBIDDEN,
        FileError::BucketReplaced { .. }
        | FileError::ConcurrentCollection
        | FileError::Attached { .. }
        | FileError::ShareReplaced { .. } => StatusCode::SERVICE_UNAVAILABLE,
        FileError::Client(error) if error.kind() == ErrorKind::Unavailable => StatusCode::SERVICE_UNAVAILABLE,
        _ => StatusCode::INTERNAL_SERVER_ERROR,
    }
}
