//! `serve webdav`. `tests/webdav/check_clients.py` runs real clients against it.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{Shutdown, TcpStream};
use std::process::Stdio;

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use crate::files::RunningCommand;
use crate::harness::{TestCluster, User, generate_bytes, wait_until};

/// `bucketlog:secret`.
const AUTHORIZATION: &str = "Authorization: Basic YnVja2V0bG9nOnNlY3JldA==\r\n";

struct Server {
    process: RunningCommand,
    address: String,
}

struct Response {
    status: u16,
    /// In lowercase.
    head: String,
    body: Vec<u8>,
}

impl Server {
    fn start(user: &User, options: &[&str]) -> Self {
        std::fs::write(user.get_path("password"), "\u{feff}secret\r\n").unwrap();
        let arguments = ["--json", "serve", "webdav", "--listen", "127.0.0.1:0", "--password-file", "password"];
        let mut command = user.build_command(&[&arguments, options].concat());
        let mut process = RunningCommand(command.stderr(Stdio::inherit()).spawn().unwrap());
        let address = read_address(&mut process);
        Self { process, address }
    }

    /// Sends `headers` as they are. With `ends_early`, it then closes its direction of the connection.
    fn send_raw(&self, request: &str, headers: &str, body: &[u8], ends_early: bool) -> Vec<u8> {
        let mut stream = TcpStream::connect(&self.address).unwrap();
        let head = format!("{request} HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n{headers}\r\n");
        // The server may answer and close before it has read the body.
        stream.write_all(&[head.as_bytes(), body].concat()).ok();
        if ends_early {
            stream.shutdown(Shutdown::Write).ok();
        }
        let mut bytes = Vec::new();
        stream.read_to_end(&mut bytes).ok();
        bytes
    }

    fn send_request(&self, request: &str, headers: &str, body: &[u8]) -> Response {
        let headers = format!("{AUTHORIZATION}Content-Length: {}\r\n{headers}", body.len());
        let bytes = self.send_raw(request, &headers, body, false);
        let index = bytes.windows(4).position(|window| window == b"\r\n\r\n").unwrap();
        let head = String::from_utf8_lossy(&bytes[..index]).to_lowercase();
        Response { status: head[9..12].parse().unwrap(), head, body: bytes[index + 4..].to_vec() }
    }
}

fn read_address(process: &mut RunningCommand) -> String {
    let mut line = String::new();
    BufReader::new(process.0.stdout.as_mut().unwrap()).read_line(&mut line).unwrap();
    let result: Value = serde_json::from_str(&line).unwrap();
    result["url"].as_str().unwrap().trim_start_matches("http://").trim_end_matches('/').to_owned()
}

#[test]
fn server_needs_a_loopback_address_and_the_password() {
    let cluster = TestCluster::start_minimal();
    let user = cluster.create_owner().user;
    std::fs::write(user.get_path("empty"), "\n").unwrap();
    for (address, code, message) in [("0.0.0.0:0", 2, "loopback"), ("127.0.0.1:0", 1, "one line")] {
        user.assert_failure(&["serve", "webdav", "--listen", address, "--password-file", "empty"], b"", code, message);
    }
    let mut server = Server::start(&user, &[]);
    // None, `bucketlog:wrong`, `other:secret`, and invalid Base64.
    for credentials in ["", "Basic YnVja2V0bG9nOndyb25n", "Basic b3RoZXI6c2VjcmV0", "Basic ?"] {
        let response = server.send_raw("MKCOL /directory", &format!("Authorization: {credentials}\r\n"), b"", false);
        assert!(response.starts_with(b"HTTP/1.1 401"), "{credentials}");
    }
    assert_eq!(server.send_request("MKCOL /directory", "", b"").status, 201);
    kill_process(Pid::from_child(&server.process.0), Signal::TERM).unwrap();
    assert!(server.process.0.wait().unwrap().success());
}

#[test]
fn requests_see_other_devices_and_a_failed_one_changes_nothing() {
    let cluster = TestCluster::start_minimal();
    let owner = cluster.create_owner();
    let (server, other) = (Server::start(&owner.user, &[]), cluster.recover_user(&owner.phrase));
    let contents = generate_bytes(3 << 20);
    other.get_stdout(&["put", "-", "d/page.html"], &contents);
    let range = server.send_request("GET /d/page.html", "Range: bytes=1000000-2999999\r\n", b"");
    assert!(range.status == 206 && range.body == contents[1_000_000..3_000_000]);
    let ranges = server.send_request("GET /d/page.html", "Range: bytes=0-1,5-6\r\n", b"");
    assert!(ranges.status == 200 && ranges.body == contents);
    assert!(range.head.contains("content-security-policy: sandbox"), "{}", range.head);

    let truncated_body = generate_bytes(2 << 20);
    server.send_raw("PUT /d/page.html", &format!("{AUTHORIZATION}Content-Length: 9000000\r\n"), &truncated_body, true);
    let headers = format!("{AUTHORIZATION}Transfer-Encoding: chunked\r\n");
    server.send_raw("PUT /d/page.html", &headers, b"4\r\npart\r\n", true);
    server.send_raw("PUT /d/page.html", &(headers + "X-Expected-Entity-Length: 9\r\n"), b"1\r\nx\r\n0\r\n\r\n", false);
    for (request, headers, body, expected_status) in [
        ("PUT /d/page.html", "If-Match: \"other\"\r\n", "text", 412),
        ("PUT /d/page.html", "If-None-Match: *\r\n", "text", 412),
        ("PUT /d/page.html", "Content-Range: bytes 0-3/*\r\n", "text", 501),
        ("PUT /missing/file", "", "text", 409),
        ("PUT /d", "", "text", 403),
        ("MOVE /d/page.html", "Destination: /d\r\n", "", 403),
        ("MOVE /d", "Destination: /d/page.html\r\n", "", 403),
        ("COPY /d/page.html", "Destination: http://localhost/d/\r\n", "", 403),
        ("DELETE /", "", "", 403),
    ] {
        assert_eq!(
            server.send_request(request, headers, body.as_bytes()).status,
            expected_status,
            "{request} {headers}"
        );
    }
    assert_eq!(other.get_json(&["history"])["versions"].as_array().unwrap().len(), 2);

    assert_eq!(server.send_request("PUT /d/page.html", "X-OC-Mtime: 86400\r\n", b"new").status, 204);
    assert_eq!(server.send_request("MOVE /d", "Destination: /e\r\n", b"").status, 201);
    assert_eq!(other.get_stdout(&["get", "e/page.html", "-"], b""), b"new");
    let history = other.get_json(&["history", "e/page.html"]);
    assert_eq!(history["versions"][0]["size"], contents.len());
    assert_eq!(history["versions"][2]["modified"], "1970-01-02T00:00:00Z");
}

#[test]
fn encoded_paths_and_unusual_headers_have_their_standard_meaning() {
    let cluster = TestCluster::start_minimal();
    let (user, member) = (cluster.create_owner().user, cluster.create_owner().user);
    for path in ["Family Trip/plan", "d(1)/first", "d(1)/second"] {
        user.put_text(path, path);
    }
    user.share_folder("Family Trip", &member, "Trip", &[]);
    let server = Server::start(&user, &[]);
    let requests = [
        ("GET /Family%20Trip/plan", "", 200),
        ("PUT /d(1)/first", "Content-Range: bytes */10\r\n", 501),
        ("MOVE /d(1)/first", "Destination: /d(1)/second\r\nOverwrite: f\r\n", 412),
        ("COPY /d(1)/first", "Destination: /d(1)/second\r\nOverwrite: no\r\n", 400),
        ("DELETE /d(1)", "Depth: 0\r\n", 400),
        ("MOVE /d%281%29/first", "Destination: /d(1)\r\n", 403),
    ];
    let statuses = requests.map(|(request, headers, _)| server.send_request(request, headers, b"").status);
    assert_eq!(statuses, requests.map(|(.., expected_status)| expected_status));
    assert_eq!([user.get_text("d(1)/first"), user.get_text("d(1)/second")], ["d(1)/first", "d(1)/second"]);
    assert!(String::from_utf8_lossy(&server.send_request("PROPFIND /d(1)/first", "", b"").body).contains("/first<"));
    assert_eq!(server.send_request("DELETE /d(1)/first", "Depth: 0\r\n", b"").status, 204);
}

#[test]
fn write_is_confirmed_only_while_it_can_be_saved() {
    let cluster = TestCluster::start_minimal();
    let owner = cluster.create_owner();
    let server = Server::start(&owner.user, &["--timeout", "2s"]);
    let store_file = |text: &str| (server.send_request("PUT /file", "", text.as_bytes()).status < 300).then_some(());
    wait_until("the first write is saved", || store_file("first"));
    owner.primaries[1..].iter().for_each(|primary| cluster.kill_node(primary));
    for (request, body) in [("PUT /file", "second"), ("GET /missing", ""), ("PROPFIND /", "")] {
        assert_eq!(server.send_request(request, "", body.as_bytes()).status, 503, "{request}");
    }
    cluster.start_all();
    wait_until("the server has reconnected", || store_file("third"));
    drop(server);
    assert_eq!(cluster.recover_user(&owner.phrase).get_stdout(&["get", "file", "-"], b""), b"third");
}

#[test]
fn server_follows_an_import_and_ends_writes_with_a_revocation() {
    let cluster = TestCluster::start_minimal();
    let (owner, guest) = (cluster.create_owner().user, cluster.create_user());
    let key = guest.join_bucket(&owner, &[]);
    let mut server = Server::start(&guest, &[]);
    assert_eq!(server.send_request("PUT /file", "", b"first").status, 201);
    owner.get_json(&["export", "archive"]);
    owner.get_json(&["import", "archive"]);
    assert_eq!(server.send_request("PUT /file", "", b"refused").status, 503);
    for _ in 0..50 {
        TcpStream::connect(&server.address).unwrap();
        std::thread::sleep(std::time::Duration::from_millis(1));
    }
    assert_eq!(read_address(&mut server.process), server.address);
    assert_eq!(server.send_request("PUT /file", "", b"second").status, 204);
    owner.get_json(&["revoke", &key]);
    assert_eq!(server.send_request("PUT /file", "", b"refused").status, 403);
    assert_eq!(owner.get_stdout(&["get", "file", "-"], b""), b"second");
}

#[test]
fn server_reads_writes_and_moves_through_shared_folders() {
    let cluster = TestCluster::start_minimal();
    let (owner, member) = (cluster.create_owner().user, cluster.create_owner().user);
    for (path, options) in [("Writable", &[][..]), ("Readable", &["--read-only"])] {
        owner.put_text(&format!("{path}/a.md"), "owner");
        owner.share_folder(path, &member, path, options);
    }
    let server = Server::start(&member, &[]);
    assert_eq!(server.send_request("GET /Readable/a.md", "Range: bytes=1-2\r\n", b"").body, b"wn");
    let listing = server.send_request("PROPFIND /Writable/", "Depth: 1\r\n", b"").body;
    assert!(String::from_utf8(listing).unwrap().contains("/Writable/a.md"));
    assert_eq!(server.send_request("PUT /Readable/b.md", "", b"member").status, 403);
    assert_eq!(server.send_request("PUT /Writable/b.md", "", b"member").status, 201);
    assert_eq!(server.send_request("MOVE /Writable/b.md", "Destination: /Writable/c.md\r\n", b"").status, 201);
    assert_eq!(owner.get_text("Writable/c.md"), "member");
    assert_eq!(server.send_request("MOVE /Writable/c.md", "Destination: /private.md\r\n", b"").status, 201);
    assert_eq!(member.get_text("private.md"), "member");
    assert_eq!(server.send_request("GET /Writable/c.md", "", b"").status, 404);
}
