//! `serve webdav`. The library `dav-server` answers the reads and formats the locks, on a [`VaultFileSystem`] for each
//! request. It would split a change into several commits, so this module's own handlers run the other requests.

mod commit_queue;
mod contents;
mod error;
mod file_system;
mod locks;
mod preconditions;
mod request;
mod trees;
mod upload;

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

use anyhow::{Context as _, Result, ensure};
use axum::body::Body;
use axum::extract::{Request, State};
use axum::http::header::{CONTENT_SECURITY_POLICY, RANGE, RETRY_AFTER, WWW_AUTHENTICATE, X_CONTENT_TYPE_OPTIONS};
use axum::http::request::Parts;
use axum::http::{HeaderValue, StatusCode};
use axum::response::{IntoResponse, Response};
use axum::serve::ListenerExt;
use bucketlog::files::read_text_file;
use bucketlog_client::{Error, UnavailableCause};
use bucketlog_vault::files::{FileError, Namespace};
use bytes::Bytes;
use clap::Args;
use dav_server::DavHandler;
use futures::FutureExt;
use headers::authorization::Basic;
use headers::{Authorization, HeaderMapExt};
use serde_json::json;
use tokio::net::TcpListener;
use tokio::sync::mpsc;

use self::commit_queue::CommitQueue;
use self::error::{RequestError, refuse_request, select_status};
use self::file_system::VaultFileSystem;
use self::locks::LockTable;
use self::request::VaultRequest;
use super::convert_error;
use crate::context::Context;
use crate::output::print_diagnostic;

const USER_NAME: &str = "bucketlog";
/// The limit on the body of a request other than `PUT`.
const MAX_XML_BYTES: usize = 64 << 10;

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
    /// The locks and the running requests also outlast that.
    #[arg(skip)]
    locks: LockTable,
    #[arg(skip)]
    commit_queue: CommitQueue,
}

struct Server {
    namespace: Namespace,
    /// Comparing hashes takes constant time.
    password_hash: blake3::Hash,
    locks: LockTable,
    commit_queue: CommitQueue,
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
    let WebDavOptions { locks, commit_queue, .. } = options;
    let server = Arc::new(Server { namespace: namespace.clone(), password_hash, locks, commit_queue, replacement });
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
    // A disconnect drops this future, which must not end a request between its commit and the update of the locks.
    let task = tokio::spawn(answer_request(server, request));
    let mut response = task.await.unwrap_or_else(|_| StatusCode::INTERNAL_SERVER_ERROR.into_response());
    // A browser would otherwise run a stored page with the user's password.
    response.headers_mut().insert(CONTENT_SECURITY_POLICY, HeaderValue::from_static("sandbox"));
    response.headers_mut().insert(X_CONTENT_TYPE_OPTIONS, HeaderValue::from_static("nosniff"));
    response
}

async fn answer_request(server: Arc<Server>, request: Request) -> Response {
    let description = format!("{} {}", request.method(), request.uri());
    match run_request(&server, request).await {
        Ok(response) => response,
        Err(RequestError::Refused { status, message }) => (status, message + "\n").into_response(),
        Err(RequestError::Vault(error)) => {
            let status = select_status(&error);
            if matches!(error, FileError::BucketReplaced { .. }) {
                server.replacement.try_send(error.clone()).ok();
            } else if matches!(error, FileError::Client(Error::Unavailable(UnavailableCause::Application(_)))) {
                // That is the error of a write that an import has interrupted.
                tokio::spawn(async move {
                    if let Err(error @ FileError::BucketReplaced { .. }) = server.namespace.vault().refresh().await {
                        server.replacement.try_send(error).ok();
                    }
                });
            }
            let message = format!("{:#}", anyhow::Error::from(error));
            print_diagnostic(&format!("warning: {description} failed: {message}"));
            let retry_delay = (status == StatusCode::SERVICE_UNAVAILABLE).then_some([(RETRY_AFTER, "1")]);
            (status, retry_delay, message + "\n").into_response()
        }
    }
}

async fn run_request(server: &Server, request: Request) -> Result<Response, RequestError> {
    let (head, body) = request.into_parts();
    let (locks, commit_queue) = (server.locks.clone(), server.commit_queue.clone());
    let request = VaultRequest::parse_head(server.namespace.clone(), locks, commit_queue, &head)?;
    match head.method.as_str() {
        "PUT" => return request.write_file(&head.headers, body).boxed().await,
        "PATCH" => return refuse_request(StatusCode::NOT_IMPLEMENTED, "partial writes are not supported"),
        _ => {}
    }
    let Ok(body) = axum::body::to_bytes(body, MAX_XML_BYTES).await else {
        let message = format!("the body is incomplete or has over {MAX_XML_BYTES} bytes");
        return refuse_request(StatusCode::PAYLOAD_TOO_LARGE, message);
    };
    match (head.method.as_str(), &request.destination) {
        (method @ ("MKCOL" | "DELETE" | "COPY" | "MOVE"), _) if !body.is_empty() => {
            refuse_request(StatusCode::UNSUPPORTED_MEDIA_TYPE, format!("{method} takes no body"))
        }
        ("MKCOL", _) => request.create_directory().boxed().await,
        ("DELETE", _) => request.remove_tree(&head.headers).boxed().await,
        (method, Some(destination)) => {
            request.transfer_tree(&head.headers, destination, method == "MOVE").boxed().await
        }
        ("LOCK", _) => lock_path(&request, head, body).boxed().await,
        _ => read_path(&request, head, body).boxed().await,
    }
}

/// Creates a lock, or without a `body` refreshes one.
async fn lock_path(request: &VaultRequest, mut head: Parts, body: Bytes) -> Result<Response, RequestError> {
    let (path, is_refresh) = (&request.path, body.is_empty());
    let _guard = if is_refresh { None } else { Some(request.commit_queue.acquire_trees(&[path]).await) };
    let files = request.refresh_paths().await?;
    request.check_preconditions(&files)?;
    head.headers.remove("if");
    if is_refresh {
        let token =
            request.preconditions.list_tokens().into_iter().find(|token| request.locks.covers_path(token, path));
        let Some(value) = token.and_then(|token| HeaderValue::try_from(format!("(<{token}>)")).ok()) else {
            return refuse_request(StatusCode::PRECONDITION_FAILED, format!("If names no lock of {path}"));
        };
        head.headers.insert("if", value);
    } else {
        request.locks.check_capacity()?;
        if files.find_item(path).is_none() {
            request.check_target(&files, path)?;
        }
    }
    run_library(request, files, head, body).await
}

/// Runs a request that changes no file and creates no lock.
async fn read_path(request: &VaultRequest, mut head: Parts, body: Bytes) -> Result<Response, RequestError> {
    let (files, headers) = (request.refresh_paths().await?, &mut head.headers);
    request.check_if_header(&files)?;
    headers.remove("if");
    // The library's multipart bodies have the wrong line ends, and HTTP allows the whole file in their place.
    if headers.get(RANGE).is_some_and(|ranges| ranges.as_bytes().contains(&b',')) {
        headers.remove(RANGE);
    }
    if head.method == "PROPFIND" {
        // The library's default lists the children without their directory.
        let depth = headers.entry("depth").or_insert(HeaderValue::from_static("1"));
        if *depth != "0" && *depth != "1" {
            for attachment in request.namespace.list_attachments(&request.path) {
                request.namespace.refresh_path(&attachment.path).await?;
            }
        }
    }
    run_library(request, files, head, body).await
}

async fn run_library(
    request: &VaultRequest,
    files: VaultFileSystem,
    head: Parts,
    body: Bytes,
) -> Result<Response, RequestError> {
    let config = DavHandler::builder().filesystem(Box::new(files.clone())).locksystem(Box::new(request.locks.clone()));
    // Without a limit, the library asks for each range whole, and so shows where the download should end.
    let handler = config.read_buf_size(usize::MAX).hide_symlinks(true).autoindex(false).build_handler();
    let response = handler.handle(Request::from_parts(head, Body::from(body))).await;
    files.take_error().map_or(Ok(response.map(Body::new)), |error| Err(error.into()))
}
