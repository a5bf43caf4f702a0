use std::collections::{BTreeSet, VecDeque};

use super::refused_sources::{GENERATION_INTERVAL_US, MAX_GENERATION_LENGTH};
use super::work_limit::{INITIAL_LIMIT, STALL_INTERVAL_US};
use super::*;

const STEP_US: u64 = 10_000;
const BULK_STREAM: usize = LIGHT_STREAM_APPEND_COUNT;

/// A provider that completes its work in the order of arrival.
struct Server {
    controller: AdmissionController<u32>,
    queue: VecDeque<Ticket<u32>>,
    /// The work that needs no more CPU time, and the time at which it completes.
    in_transit: VecDeque<(u64, Ticket<u32>)>,
    now_us: u64,
    /// The time that work spends in transit.
    min_latency_us: u64,
    /// Also the source of the latest device.
    device_count: u32,
}

impl Server {
    fn new() -> Self {
        Self {
            controller: AdmissionController::new(1, 0),
            queue: VecDeque::new(),
            in_transit: VecDeque::new(),
            now_us: 0,
            min_latency_us: 0,
            device_count: 0,
        }
    }

    /// Returns true if a device of a new source is admitted.
    fn connect_new_device(&mut self) -> bool {
        self.device_count += 1;
        self.controller.try_admit_device(self.device_count, self.now_us).is_some()
    }

    /// Offers up to `max_count` appends, and returns how many are admitted.
    fn add_appends(&mut self, work: Work<u32>, max_count: usize) -> usize {
        let tickets = std::iter::from_fn(|| self.controller.try_admit_append(work, self.now_us));
        tickets.take(max_count).map(|ticket| self.queue.push_back(ticket)).count()
    }

    /// Completes the work of one step at `rate` a second, and returns its count.
    fn run_step(&mut self, rate: usize) -> usize {
        self.now_us += STEP_US;
        // An append takes five steps.
        self.controller.record_step((200_000 * self.queue.len() / rate.max(1)) as u64);
        let processed = self.queue.drain(..self.queue.len().min(rate / 100));
        self.in_transit.extend(processed.map(|ticket| (self.now_us + self.min_latency_us, ticket)));
        let finished = std::iter::from_fn(|| self.in_transit.pop_front_if(|(end_us, _)| *end_us <= self.now_us));
        finished.map(|(_, ticket)| self.controller.finish_work(ticket, Some(self.now_us))).count()
    }

    /// Offers `device_rate` devices a second. Each makes 8 appends, 50 ms after its admission.
    ///
    /// Returns the devices admitted, the appends saved, and the longest queue.
    fn run_devices(&mut self, device_rate: usize, capacity: usize, second_count: usize) -> [usize; 3] {
        let (mut handshakes, [mut device_count, mut saved_count, mut max_length]) = (VecDeque::from([0; 5]), [0; 3]);
        for _ in 0..100 * second_count {
            let count = (0..device_rate / 100).filter(|_| self.connect_new_device()).count();
            handshakes.push_back(count);
            self.add_appends(Work::from_append(0, 1, 0), 8 * handshakes.pop_front().unwrap());
            (device_count, max_length) = (device_count + count, max_length.max(self.queue.len()));
            saved_count += self.run_step(capacity);
        }
        [device_count, saved_count, max_length]
    }
}

#[test]
fn excess_devices_are_refused_and_the_others_fill_the_capacity() {
    for min_latency_us in [0, 200_000] {
        let mut server = Server { min_latency_us, ..Server::new() };
        assert_eq!(server.run_devices(100, 1000, 5)[0], 500);
        server.run_devices(1200, 1000, 5);
        let [_, saved_count, max_length] = server.run_devices(1200, 1000, 60);
        assert!(saved_count >= 57_000, "min_latency_us {min_latency_us}: {saved_count} appends are saved");
        assert!(max_length <= 400, "{max_length} appends wait");
        server.run_devices(100, 1000, 3);
        assert_eq!(server.run_devices(100, 1000, 5)[0], 500);
    }
}

/// Each refused device returns after 5 to 10 s, until it is admitted.
#[test]
fn backlog_of_a_peak_keeps_no_later_device_out_and_gets_the_remaining_capacity() {
    let (mut server, mut backlog, mut late_refusal_count) = (Server::new(), BTreeSet::new(), 0);
    for step in 0..6000 {
        let (now_us, first_source) = (server.now_us, server.device_count + 1);
        server.device_count += if step < 1000 { 6 } else { 1 };
        let due = backlog.extract_if(..(now_us, 0), |_| true);
        for source in Vec::from_iter(due.map(|(_, source)| source).chain(first_source..=server.device_count)) {
            if server.controller.try_admit_device(source, now_us).is_some() {
                server.add_appends(Work::from_append(source, 1, 0), 8);
            } else {
                backlog.insert((now_us + 5_000_000 + 50_000 * u64::from(source % 100), source));
                late_refusal_count += usize::from(step >= 1200 && source >= first_source);
            }
        }
        assert!(step != 1200 || backlog.len() > 3000, "the peak has left only {} devices", backlog.len());
        server.run_step(1600);
    }
    assert_eq!((late_refusal_count, backlog.len()), (0, 0));
}

#[test]
fn refused_sources_are_bounded_in_count_and_age() {
    let (mut sources, last_source) = (RefusedSources::default(), MAX_GENERATION_LENGTH);
    (0..=last_source).for_each(|source| sources.insert_source(source));
    sources.remove_source(&1);
    assert_eq!([0, 1, last_source].map(|source| sources.contains_source(&source, 0)), [true, false, false]);
    assert_eq!([1, 0, 2].map(|index| sources.contains_source(&0, index * GENERATION_INTERVAL_US)), [true, true, false]);
}

#[test]
fn neither_latency_without_load_nor_one_long_step_refuses_a_device() {
    let mut server = Server { min_latency_us: 400_000, ..Server::new() };
    assert_eq!(server.run_devices(500, 100_000, 10)[0], 5000);
    server.controller.record_step(10_000_000);
    assert_eq!(server.run_devices(500, 100_000, 1)[0], 500);
}

#[test]
fn refusal_of_a_light_stream_restricts_new_devices_although_steps_are_short() {
    for (stream_append_count, expected_count) in [(BULK_STREAM, 100), (0, 2)] {
        let mut server = Server::new();
        server.add_appends(Work::from_append(0, 1, stream_append_count), usize::MAX);
        assert_eq!((0..100).filter(|_| server.connect_new_device()).count(), expected_count);
    }
}

#[test]
fn burst_of_devices_waits_for_the_handshake_rate() {
    let mut controller = AdmissionController::<u32>::new(2, 0);
    let waits_us = Vec::from_iter(std::iter::from_fn(|| controller.try_admit_device(0, 0)));
    assert_eq!((waits_us.len(), waits_us[599], waits_us[6599]), (6600, 0, MAX_HANDSHAKE_WAIT_US));
    controller.cancel_device();
    assert_eq!([(); 2].map(|()| controller.try_admit_device(0, 0)), [Some(MAX_HANDSHAKE_WAIT_US), None]);
}

#[test]
fn bulk_writer_restricts_reads_to_their_share_and_keeps_no_device_or_light_reader_out() {
    let (mut server, mut read_count) = (Server::new(), 0);
    for step in 0..2000 {
        server.add_appends(Work::from_append(0, 1, BULK_STREAM), usize::MAX);
        server.run_step(10_000);
        let Server { controller, now_us, .. } = &mut server;
        let count = (0..300).filter(|_| controller.try_admit_read(Work::from_read(0, false), *now_us)).count();
        read_count += if step >= 1000 { count } else { 0 };
        assert!(controller.try_admit_read(Work::from_read(1 + step % 10, false), *now_us));
        assert_eq!(controller.try_admit_device(0, *now_us), Some(0));
    }
    assert!((27_000..33_000).contains(&read_count), "{read_count} reads in 10 s");
}

#[test]
fn reads_of_an_idle_provider_have_no_limit() {
    let mut controller = AdmissionController::new(1, 0);
    assert!((0..1_000_000).all(|_| controller.try_admit_read(Work::from_read(0, false), 0)));
}

#[test]
fn disk_reads_of_one_source_follow_the_disk_and_do_not_refuse_another() {
    for rate in [0, 100] {
        let (mut server, read) = (Server::new(), Work::from_read(0, true));
        for _ in 0..6000 {
            if server.controller.try_admit_read(read, server.now_us) && server.controller.try_admit_read(read, 0) {
                server.queue.extend([(); 2].map(|()| server.controller.start_work(read, server.now_us)));
            }
            server.run_step(rate);
        }
        assert!(server.queue.len() <= if rate == 0 { 1024 } else { 258 }, "{} reads wait", server.queue.len());
        assert!(server.controller.try_admit_read(Work::from_read(1, true), server.now_us));
        assert!(server.controller.try_admit_read(Work::from_read(0, false), server.now_us));
    }
}

#[test]
fn disk_that_serves_no_read_refuses_further_sources() {
    let mut server = Server::new();
    for source in 0..6000 {
        let read = Work::from_read(source, true);
        if server.controller.try_admit_read(read, server.now_us) {
            server.queue.push_back(server.controller.start_work(read, server.now_us));
        }
        server.run_step(0);
    }
    assert!(server.queue.len() <= 2048, "{} reads wait", server.queue.len());
    assert!(!server.controller.try_admit_read(Work::from_read(6000, true), server.now_us));
}

#[test]
fn light_streams_of_one_source_leave_a_share_for_another() {
    for blob_length in [0, 1 << 20] {
        let mut server = Server::new();
        let first_count = server.add_appends(Work::from_append(1, blob_length, 0), usize::MAX);
        assert!(server.controller.check_upload(2, blob_length, 0));
        let second_count = server.add_appends(Work::from_append(2, blob_length, 0), usize::MAX);
        assert!((first_count / 5..first_count / 3).contains(&second_count), "{second_count}");
        server.run_step(usize::MAX);
        assert!(server.controller.limits.iter().all(|limit| limit.source_counts.is_empty()));
        assert_eq!(server.add_appends(Work::from_append(1, blob_length, 0), usize::MAX), first_count);
    }
}

#[test]
fn queue_follows_the_rate_at_which_appends_are_saved() {
    let mut server = Server::new();
    for rate in [1_000, 40_000, 2_000] {
        for _ in 0..2000 {
            server.add_appends(Work::from_append(0, 0, BULK_STREAM), usize::MAX);
            server.run_step(rate);
        }
        let length = server.queue.len();
        assert!((rate / 5..=rate * 3 / 5).contains(&length), "{length} appends wait at {rate} a second");
        server.queue.drain(..).for_each(|ticket| server.controller.finish_work(ticket, None));
    }
}

#[test]
fn light_stream_is_admitted_while_a_bulk_writer_is_refused() {
    let mut server = Server::new();
    assert_eq!(server.add_appends(Work::from_append(0, 0, BULK_STREAM), usize::MAX), INITIAL_LIMIT);
    assert_eq!(server.add_appends(Work::from_append(0, 0, 0), 1), 1);
}

#[test]
fn append_with_a_receipt_has_a_margin_only_on_a_light_stream() {
    let mut server = Server::new();
    server.add_appends(Work::from_append(0, 0, 0), usize::MAX);
    assert_eq!(server.add_appends(Work::from_append(0, 0, BULK_STREAM).with_receipt(true), 1), 0);
    assert_eq!(server.add_appends(Work::from_append(0, 0, 0).with_receipt(true), usize::MAX), INITIAL_LIMIT / 2);
}

#[test]
fn uploads_are_limited_by_their_bytes_and_apart_from_small_writes() {
    let (mut server, upload) = (Server::new(), Work::from_append(0, 1 << 20, 0));
    while server.controller.check_upload(0, 1 << 20, 0) {
        assert_eq!(server.add_appends(upload, 1), 1);
    }
    assert_eq!((server.queue.len(), server.add_appends(upload, 1)), (128, 1));
    assert_eq!(server.add_appends(Work::from_append(0, MAX_SMALL_BLOB_BYTES, BULK_STREAM), 1), 1);
}

/// A quarter of 2,000 appends a second join a queue that saves 50 a second. The others are saved at once.
#[test]
fn appends_that_wait_for_an_overloaded_ledger_block_neither_healthy_buckets_nor_devices() {
    for stream_append_count in [0, BULK_STREAM] {
        let (mut controller, mut waiting) = (AdmissionController::new(1, 0), VecDeque::new());
        for index in 0..120_000 {
            let now_us = 500 * index;
            let ticket = controller.try_admit_append(Work::from_append(0, 0, stream_append_count), now_us).unwrap();
            if index % 4 == 0 {
                waiting.push_back(ticket)
            } else {
                controller.finish_work(ticket, Some(now_us))
            }
            if index % 40 == 0 {
                controller.finish_work(waiting.pop_front().unwrap(), Some(now_us));
                assert_eq!(controller.try_admit_device(0, now_us), Some(0));
            }
        }
    }
}

#[test]
fn appends_that_never_finish_do_not_block_others() {
    let (mut server, work) = (Server::new(), Work::from_append(0, 0, BULK_STREAM));
    server.add_appends(work, usize::MAX);
    server.now_us += STALL_INTERVAL_US;
    assert_eq!(server.add_appends(work, 1), 1);
}
