//! `serve webdav`. `tests/webdav/check_clients.py` runs real clients against it.

use std::collections::BTreeSet;
use std::fs::Permissions;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{Shutdown, TcpStream};
use std::os::unix::fs::PermissionsExt;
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
    let token = server.create_lock("/file", "");
    owner.get_json(&["export", "archive"]);
    owner.get_json(&["import", "archive"]);
    assert_eq!(server.send_request("PUT /file", "", b"refused").status, 503);
    for _ in 0..50 {
        TcpStream::connect(&server.address).unwrap();
        std::thread::sleep(std::time::Duration::from_millis(1));
    }
    assert_eq!(read_address(&mut server.process), server.address);
    assert_eq!(server.send_request("PUT /file", "", b"refused").status, 423);
    assert_eq!(server.send_request("PUT /file", &token, b"second").status, 204);
    owner.get_json(&["revoke", &key]);
    assert_eq!(server.send_request("PUT /file", &token, b"refused").status, 403);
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

const LOCK_BODY: &[u8] =
    b"<lockinfo xmlns=\"DAV:\"><lockscope><exclusive/></lockscope><locktype><write/></locktype></lockinfo>";

impl Server {
    fn get_status(&self, request: &str, headers: &str) -> u16 {
        self.send_request(request, headers, b"").status
    }

    /// Returns the `If` header that submits the new lock's token.
    fn create_lock(&self, path: &str, headers: &str) -> String {
        let response = self.send_request(&format!("LOCK {path}"), headers, LOCK_BODY);
        format!("If: <{path}> ({})\r\n", response.get_header("lock-token"))
    }

    /// Starts a `PUT` of 4 bytes, and returns once the server has checked its headers and waits for the body.
    fn start_upload(&self, path: &str, headers: &str) -> TcpStream {
        let mut stream = TcpStream::connect(&self.address).unwrap();
        let headers =
            format!("Host: localhost\r\n{AUTHORIZATION}Content-Length: 4\r\nExpect: 100-continue\r\n{headers}");
        stream.write_all(format!("PUT {path} HTTP/1.1\r\n{headers}\r\n").as_bytes()).unwrap();
        let mut line = [0; 25];
        stream.read_exact(&mut line).unwrap();
        assert_eq!(&line, b"HTTP/1.1 100 Continue\r\n\r\n");
        stream
    }
}

impl Response {
    fn get_header(&self, name: &str) -> &str {
        self.head.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(": ")).expect(&self.head)
    }
}

/// Sends the body of [`Server::start_upload`], and returns the status.
fn finish_upload(mut stream: TcpStream) -> u16 {
    stream.write_all(b"late").unwrap();
    let mut line = String::new();
    BufReader::new(stream).read_line(&mut line).unwrap();
    line[9..12].parse().unwrap()
}

#[test]
fn refused_request_changes_no_file() {
    let cluster = TestCluster::start_minimal();
    let (user, other) = (cluster.create_owner().user, cluster.create_owner().user);
    for path in ["parent/own/file", "private/child/file"] {
        user.put_text(path, path);
    }
    other.put_text("readable/file", "readable");
    other.share_folder("readable", &user, "readable", &["--read-only"]);
    user.share_folder("parent/own", &other, "accepted", &[]);
    let (server, history) = (Server::start(&user, &[]), user.get_json(&["history"]));
    let requests = [
        ("MOVE /readable/file", "Destination: /private/child/file\r\n", 403),
        ("MOVE /private", "Destination: /parent/own\r\n", 403),
        ("COPY /private", "Destination: /parent\r\n", 403),
        ("COPY /parent", "Destination: /private\r\nDepth: 0\r\n", 403),
        ("DELETE /parent/own", "", 403),
        ("DELETE /parent", "", 403),
        ("MOVE /private/child", "Destination: http://localhost/private\\\r\n", 400),
        ("MOVE /private/child", "Destination: http://localhost/copy#1\r\n", 400),
        ("MOVE /private/child", "Destination: /missing/child\r\n", 409),
        ("DELETE /private/child/file", "If: (<urn:unterminated\r\n", 400),
        ("DELETE /private/child/file", "If: </private/child/file> ([\"other\"])\r\n", 412),
        ("DELETE /private/child/file", "If-Match: \"\r\n", 400),
        ("DELETE /private/child/file", "If-Unmodified-Since: Thu, 01 Jan 1970 00:00:01 GMT\r\n", 412),
    ];
    let statuses = requests.map(|(request, headers, _)| server.get_status(request, headers));
    let headers = format!("{AUTHORIZATION}Transfer-Encoding: chunked\r\nX-Expected-Entity-Length: 1\r\n");
    let response = server.send_raw("PUT /private/child/file", &headers, b"1\r\nx\r\n1\r\ny\r\n0\r\n\r\n", false);
    assert_eq!(user.get_json(&["history"]), history);
    assert_eq!(statuses, requests.map(|(.., expected_status)| expected_status));
    assert!(response.starts_with(b"HTTP/1.1 400"));
}

#[test]
fn copy_and_move_replace_their_destination_in_one_record() {
    let cluster = TestCluster::start_minimal();
    let user = cluster.create_owner().user;
    std::fs::create_dir(user.get_path("tree")).unwrap();
    std::fs::write(user.get_path("tree/secret"), "old").unwrap();
    std::fs::set_permissions(user.get_path("tree/secret"), Permissions::from_mode(0o600)).unwrap();
    std::os::unix::fs::symlink("secret", user.get_path("tree/link")).unwrap();
    user.get_json(&["put", "tree"]);
    user.put_text("copy/replaced", "replaced");
    let server = Server::start(&user, &[]);
    assert_eq!(server.send_request("PUT /temporary", "", b"new").status, 201);
    let count_records = || {
        let history = user.get_json(&["history"]);
        BTreeSet::from_iter(history["versions"].as_array().unwrap().iter().map(|item| item["version"].as_u64())).len()
    };
    let record_count = count_records();
    assert_eq!(server.get_status("MOVE /temporary", "Destination: /tree/secret\r\n"), 204);
    assert_eq!(server.get_status("COPY /tree", "Destination: /copy\r\n"), 204);
    assert_eq!(count_records(), record_count + 2);
    user.get_json(&["get", "copy", "restored"]);
    assert_eq!(std::fs::read_dir(user.get_path("restored")).unwrap().count(), 2);
    assert_eq!(std::fs::read(user.get_path("restored/link")).unwrap(), b"new");
    assert_eq!(std::fs::metadata(user.get_path("restored/secret")).unwrap().permissions().mode() & 0o777, 0o600);
}

#[test]
fn only_one_of_the_requests_with_the_same_precondition_succeeds() {
    let cluster = TestCluster::start_minimal();
    let owner = cluster.create_owner();
    let (server, other) = (&Server::start(&owner.user, &[]), cluster.recover_user(&owner.phrase));
    let create_file = || format!("If-Match: {}\r\n", server.send_request("PUT /file", "", b"old").get_header("etag"));
    for _ in 0..10 {
        let condition = &create_file();
        let requests = [("PUT", "", "new"), ("DELETE", "", ""), ("MOVE", "Destination: /moved\r\n", "")];
        let statuses = std::thread::scope(|scope| {
            let threads = requests.map(|(method, headers, body)| {
                let (request, headers) = (format!("{method} /file"), format!("{condition}{headers}"));
                scope.spawn(move || server.send_request(&request, &headers, body.as_bytes()).status)
            });
            threads.map(|thread| thread.join().unwrap())
        });
        assert_eq!(statuses.iter().filter(|status| **status < 300).count(), 1, "{statuses:?}");
        assert!(statuses.iter().all(|status| [201, 204, 404, 412].contains(status)), "{statuses:?}");
    }

    let uploads = [server.start_upload("/file", &create_file()), server.start_upload("/file", "")];
    other.put_text("file", "other device");
    assert_eq!(uploads.map(finish_upload), [412, 204]);
    let listing = other.get_json(&["ls"]);
    let paths = listing["files"].as_array().unwrap().iter().map(|item| item["path"].as_str().unwrap());
    let copies = paths.filter(|path| path.contains("conflict")).map(|path| other.get_text(path));
    assert_eq!((other.get_text("file"), Vec::from_iter(copies)), ("late".into(), vec!["other device".to_owned()]));
}

#[test]
fn upload_fails_if_another_device_has_made_its_precondition_false() {
    let cluster = TestCluster::start_minimal();
    let owner = cluster.create_owner();
    let (server, other) = (&Server::start(&owner.user, &[]), cluster.recover_user(&owner.phrase));
    let tag = server.send_request("PUT /file", "", b"excluded").get_header("etag").to_owned();
    for header in [format!("If-None-Match: {tag}"), format!("If: (Not [{tag}])")] {
        assert_eq!(server.send_request("PUT /file", "", b"old").status, 204);
        let upload = server.start_upload("/file", &format!("{header}\r\n"));
        other.put_text("file", "excluded");
        assert_eq!(finish_upload(upload), 412, "{header}");
    }
    let upload = server.start_upload("/file", "If-Match: *\r\n");
    other.get_json(&["rm", "--keep-history", "file"]);
    assert_eq!((finish_upload(upload), server.get_status("GET /file", "")), (412, 404));
}

#[test]
fn lock_binds_running_uploads_and_ends_with_its_token() {
    let cluster = TestCluster::start_minimal();
    let user = cluster.create_owner().user;
    user.put_text("d/file", "old");
    let server = Server::start(&user, &[]);
    let upload = server.start_upload("/d/file", "");
    let token = server.create_lock("/d/file", "");
    assert_eq!(finish_upload(upload), 423);
    assert_eq!(user.get_text("d/file"), "old");

    // A save through a temporary file keeps the lock.
    assert_eq!(server.send_request("PUT /d/temporary", "", b"new").status, 201);
    assert_eq!(server.get_status("MOVE /d/temporary", "Destination: /d/file\r\n"), 423);
    assert_eq!(server.get_status("MOVE /d/temporary", &format!("Destination: /d/file\r\n{token}")), 204);
    assert_eq!(server.get_status("DELETE /d", ""), 423);

    let upload = server.start_upload("/d/file", &token);
    assert_eq!(server.get_status("LOCK /d/file", &format!("{token}Timeout: Second-1\r\n")), 200);
    wait_until("the lock has expired", || {
        (server.send_request("PUT /d/file", "", b"next").status == 204).then_some(())
    });
    assert_eq!([finish_upload(upload), server.get_status("PUT /d/file", &token)], [412; 2]);
    assert_eq!(user.get_text("d/file"), "next");

    // A lock of only a directory protects its list of names.
    let token = server.create_lock("/d", "Depth: 0\r\n");
    let requests = ["PUT /d/new", "MKCOL /d/new", "DELETE /d/file", "PUT /d/file"];
    assert_eq!(requests.map(|request| server.get_status(request, "")), [423, 423, 423, 204]);
    assert_eq!([server.get_status("DELETE /d", &token), server.get_status("MKCOL /d", "")], [204, 201]);
}
