//! Prints the unit costs of `journal/write-roofline.md`: µs of CPU time per operation, as the mean of all threads.
//!
//! Usage: `unit-costs THREAD_COUNT DIRECTORY`. `DIRECTORY` must be on a disk, and briefly holds up to 64 MiB per thread.

use std::hint::black_box;
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::sync::{Arc, Barrier, mpsc};
use std::time::{Duration, Instant};

use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use bucketlog_proof::keys::is_batch_valid;
use bucketlog_proof::mmr::{hash_leaf, hash_node};
use bucketlog_proof::{SignedDigest, SigningKey};
use rustix::time::{ClockId, clock_gettime};
use rustls::{ClientConfig, ClientConnection, Connection, HandshakeKind, ServerConfig, ServerConnection};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const MEASUREMENT_DURATION: Duration = Duration::from_millis(300);
const COLD_BUFFER_BYTES: usize = 128 << 20;
const FILE_BYTES: usize = 64 << 20;

fn get_thread_cpu_us() -> f64 {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.tv_sec as f64 * 1e6 + time.tv_nsec as f64 / 1e3
}

/// The results of one thread. `barrier` makes all threads run the same operation at the same time.
struct Recorder<'a> {
    barrier: &'a Barrier,
    rows: Vec<(String, f64)>,
}

impl Recorder<'_> {
    /// Records the CPU time per item of `operation`, which handles `item_count` items. Returns the wall µs per item.
    fn measure_cost(&mut self, name: &str, item_count: usize, mut operation: impl FnMut()) -> f64 {
        self.barrier.wait();
        let (start_time, start_cpu_us, mut total_count) = (Instant::now(), get_thread_cpu_us(), 0);
        while start_time.elapsed() < MEASUREMENT_DURATION {
            (0..16).for_each(|_| operation());
            total_count += 16 * item_count;
        }
        self.rows.push((name.to_owned(), (get_thread_cpu_us() - start_cpu_us) / total_count as f64));
        start_time.elapsed().as_secs_f64() * 1e6 / total_count as f64
    }
}

fn measure_signatures(recorder: &mut Recorder) {
    let key = SigningKey::generate();
    let sign_index = |key: &SigningKey, index: usize| {
        let digest = hash_leaf(&index.to_le_bytes());
        SignedDigest { signer: key.public_key(), digest, signature: key.sign_digest(&digest) }
    };
    let signatures: Vec<_> = (0..248).map(|index| sign_index(&SigningKey::generate(), index)).collect();
    for count in [1, 2, 4, 8, 13, 31, 248] {
        recorder.measure_cost(&format!("verify, batch of {count}"), count, || {
            assert!(is_batch_valid(&signatures[..count]));
        });
    }
    let signatures: Vec<_> = (0..31).map(|index| sign_index(&key, index)).collect();
    recorder.measure_cost("verify, 31 of one key", 31, || assert!(is_batch_valid(&signatures)));
    recorder.measure_cost("sign", 1, || _ = black_box(key.sign_digest(&signatures[0].digest)));
}

fn measure_hashes(recorder: &mut Recorder) {
    let (mut bytes, digest) = (vec![1; 64 << 10], hash_leaf(b""));
    for length in [1 << 10, 2 << 10, 4 << 10, 4136, 64 << 10] {
        recorder.measure_cost(&format!("BLAKE3 {length} B"), 1, || {
            black_box(blake3::hash(black_box(&bytes[..length])));
        });
    }
    recorder.measure_cost("keyed BLAKE3 64 B", 1, || {
        black_box(blake3::keyed_hash(&digest.0, black_box(&bytes[..64])));
    });
    recorder.measure_cost("SHA-256 node", 16, || {
        black_box((0..16).fold(digest, |hash, _| hash_node(&hash, &digest)));
    });
    recorder.measure_cost("CRC-32 4096 B", 1, || _ = black_box(crc32fast::hash(black_box(&bytes[..4096]))));
    let key = LessSafeKey::new(UnboundKey::new(&AES_128_GCM, &[1; 16]).unwrap());
    recorder.measure_cost("AES-GCM per 4096 B", 4, || {
        let nonce = Nonce::assume_unique_for_key([0; 12]);
        _ = black_box(key.seal_in_place_separate_tag(nonce, Aad::empty(), &mut bytes[..16 << 10]).unwrap());
    });
}

fn measure_memory(recorder: &mut Recorder) {
    let word_count = COLD_BUFFER_BYTES / 4;
    // A full-period linear congruential generator, so that the chain of loads visits every word.
    let get_successor = |index: usize| (index * 1_664_525 + 1_013_904_223) % word_count;
    let mut words: Vec<u32> = (0..word_count).map(|index| get_successor(index) as u32).collect();
    let mut index = 0;
    recorder.measure_cost("dependent load", 16, || {
        index = black_box((0..16).fold(index, |index, _| words[index] as usize));
    });
    recorder.measure_cost("warm copy 4096 B", 1, || black_box(&mut words).copy_within(..1024, 2048));
    recorder.measure_cost("cold copy 4096 B", 1, || {
        index = get_successor(index);
        let source = index / 1024 * 1024;
        black_box(&mut words).copy_within(source..source + 1024, (source + word_count / 2) % word_count);
    });
}

/// Passes `sender`'s pending TLS records to `receiver` through `buffer`, and discards their plaintext.
/// Returns the µs of wall time that `receiver` took.
fn transfer_records(sender: &mut Connection, receiver: &mut Connection, buffer: &mut Vec<u8>) -> f64 {
    buffer.clear();
    while sender.wants_write() {
        sender.write_tls(buffer).unwrap();
    }
    let (start_time, mut ciphertext) = (Instant::now(), &buffer[..]);
    while !ciphertext.is_empty() {
        receiver.read_tls(&mut ciphertext).unwrap();
        let length = receiver.process_new_packets().unwrap().plaintext_bytes_to_read();
        std::io::copy(&mut receiver.reader().take(length as u64), &mut std::io::sink()).unwrap();
    }
    start_time.elapsed().as_secs_f64() * 1e6
}

fn measure_tls(recorder: &mut Recorder) {
    let key = rcgen::KeyPair::generate_for(&rcgen::PKCS_ED25519).unwrap();
    let certificate = rcgen::CertificateParams::new(["localhost".to_owned()]).unwrap().self_signed(&key).unwrap();
    let mut provider = rustls::crypto::aws_lc_rs::default_provider();
    provider.cipher_suites.retain(|suite| suite.suite() == rustls::CipherSuite::TLS13_AES_128_GCM_SHA256);
    let private_key = rustls::pki_types::PrivatePkcs8KeyDer::from(key.serialize_der());
    let builder =
        ServerConfig::builder_with_provider(provider.clone().into()).with_safe_default_protocol_versions().unwrap();
    let mut server_config =
        builder.with_no_client_auth().with_single_cert(vec![certificate.der().clone()], private_key.into()).unwrap();
    (server_config.ticketer, server_config.send_tls13_tickets) =
        (rustls::crypto::aws_lc_rs::Ticketer::new().unwrap(), 1);
    let mut roots = rustls::RootCertStore::empty();
    roots.add(certificate.der().clone()).unwrap();
    let builder = ClientConfig::builder_with_provider(provider.into()).with_safe_default_protocol_versions().unwrap();
    let resuming_config = builder.with_root_certificates(roots).with_no_client_auth();
    let mut full_config = resuming_config.clone();
    full_config.resumption = rustls::client::Resumption::disabled();
    let (server_config, mut buffer) = (Arc::new(server_config), Vec::new());
    let connect_pair = |config: &Arc<ClientConfig>, buffer: &mut Vec<u8>| {
        let mut client: Connection =
            ClientConnection::new(config.clone(), "localhost".try_into().unwrap()).unwrap().into();
        let (mut server, mut server_us) = (ServerConnection::new(server_config.clone()).unwrap().into(), 0.0);
        while client.wants_write() {
            server_us += transfer_records(&mut client, &mut server, buffer);
            transfer_records(&mut server, &mut client, buffer);
        }
        (client, server, server_us)
    };
    let configs = [(HandshakeKind::Full, Arc::new(full_config)), (HandshakeKind::Resumed, Arc::new(resuming_config))];
    for (kind, config) in &configs {
        connect_pair(config, &mut buffer);
        recorder.barrier.wait();
        let measure_handshake = |_| {
            let (_, server, server_us) = connect_pair(config, &mut buffer);
            assert_eq!(server.handshake_kind(), Some(*kind));
            server_us
        };
        let mut samples: Vec<f64> = (0..501).map(measure_handshake).collect();
        samples.sort_by(f64::total_cmp);
        recorder.rows.push((format!("{kind:?} handshake, server's median wall time"), samples[250]));
    }
    let (mut client, mut server, _) = connect_pair(&configs[0].1, &mut buffer);
    for length in [256, 4096, 48 << 10] {
        let plaintext = vec![1; length];
        recorder.measure_cost(&format!("rustls, both ends, {length} B"), 1, || {
            client.writer().write_all(&plaintext).unwrap();
            transfer_records(&mut client, &mut server, &mut buffer);
        });
    }
}

fn measure_sockets(recorder: &mut Recorder) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let connect_pair = || (TcpStream::connect(listener.local_addr().unwrap()).unwrap(), listener.accept().unwrap().0);
    let (mut sender, mut receiver) = connect_pair();
    sender.set_nodelay(true).unwrap();
    for length in [256, 4096, 48 << 10] {
        let mut bytes = vec![1; length];
        recorder.measure_cost(&format!("TCP, both ends, {length} B"), 1, || {
            sender.write_all(&bytes).unwrap();
            receiver.read_exact(&mut bytes).unwrap();
        });
    }
    let ((request_sender, request_receiver), (reply_sender, reply_receiver)) = (mpsc::channel(), mpsc::channel());
    let echo_thread = std::thread::spawn(move || {
        for () in request_receiver {
            // The delay ensures that the other thread has blocked.
            std::thread::sleep(Duration::from_micros(100));
            reply_sender.send(()).unwrap();
        }
    });
    recorder.measure_cost("wake a thread, and block", 1, || {
        request_sender.send(()).unwrap();
        reply_receiver.recv().unwrap();
    });
    drop(request_sender);
    echo_thread.join().unwrap();
}

fn measure_syncs(recorder: &mut Recorder, directory: &Path) {
    let storage = vec![1; (1 << 20) + 4096];
    let aligned_bytes = &storage[storage.as_ptr().align_offset(4096)..];
    let (output_directory, flags) = (tempfile::tempdir_in(directory).unwrap(), rustix::fs::OFlags::DIRECT.bits());
    let path = output_directory.path().join("journal");
    let file = std::fs::File::options().write(true).create_new(true).custom_flags(flags as i32).open(path).unwrap();
    for offset in (0..FILE_BYTES).step_by(1 << 20) {
        file.write_all_at(&aligned_bytes[..1 << 20], offset as u64).unwrap();
    }
    file.sync_all().unwrap();
    for length in [4096, 64 << 10, 1 << 20] {
        let mut offset = 0;
        let wall_us = recorder.measure_cost(&format!("overwrite and sync {length} B"), 1, || {
            file.write_all_at(&aligned_bytes[..length], offset as u64).unwrap();
            file.sync_data().unwrap();
            offset = (offset + length) % FILE_BYTES;
        });
        recorder.rows.push(("  its wall time".to_owned(), wall_us));
    }
}

fn main() {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [thread_count, directory] = &arguments[..] else { panic!("usage: unit-costs THREAD_COUNT DIRECTORY") };
    let thread_count: usize = thread_count.parse().ok().filter(|count| *count > 0).expect("THREAD_COUNT is positive");
    let barrier = Barrier::new(thread_count);
    let measure_costs = || {
        let mut recorder = Recorder { barrier: &barrier, rows: Vec::new() };
        measure_signatures(&mut recorder);
        measure_hashes(&mut recorder);
        measure_memory(&mut recorder);
        measure_tls(&mut recorder);
        measure_sockets(&mut recorder);
        measure_syncs(&mut recorder, Path::new(directory));
        recorder.rows
    };
    let results: Vec<_> = std::thread::scope(|scope| {
        let threads: Vec<_> = (0..thread_count).map(|_| scope.spawn(measure_costs)).collect();
        threads.into_iter().map(|thread| thread.join().unwrap()).collect()
    });
    for (index, (name, _)) in results[0].iter().enumerate() {
        println!("{name}: {:.2}", results.iter().map(|rows| rows[index].1).sum::<f64>() / thread_count as f64);
    }
}
