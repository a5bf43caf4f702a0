//! Opens, feeds, flushes and closes connections, and sends pings.

use std::time::Duration;

use bucketlog_proof::ProviderId;
use bucketlog_proof::authenticator::SessionBinding;
use bucketlog_protocol::device::{MAX_RETRY_AFTER_MS, Overload, OverloadCause, Request, Response};

use super::connection_backoff::RefusedConnections;
use super::operation::{Phase, to_operation_id, to_request_id};
use super::throttle::Throttle;
use super::{ClientCore, Timer, set_timer};
use crate::connection::{Connection, Ping};
use crate::health::{Fault, Health, RequestClass};
use crate::timing::{IDLE_CONNECTION_TIMEOUT, SILENCE_TIMEOUT, SPARE_CONNECTION_TIMEOUT};
use crate::{Answer, ConnectionId, Event, Failure, Now, OperationError, OperationId, Output, ProviderHealth};

pub(super) struct Provider {
    pub id: ProviderId,
    pub health: Health,
    /// By [`crate::health::RequestClass`].
    pub throttles: [Throttle; 2],
    pub connection: Option<Box<Connection>>,
    pub refused_connections: RefusedConnections,
    /// The earliest time of the next lookup of its address.
    pub address_lookup_at: Duration,
}

impl Provider {
    pub fn is_connected(&self) -> bool {
        self.connection.as_ref().is_some_and(|connection| connection.is_open())
    }
}

impl ClientCore {
    /// Reports that TCP has connected, which shows how long the rest of the handshake may take. It is optional.
    pub fn handle_handshake_progress(&mut self, connection: ConnectionId, now: Now) {
        let Some(provider_index) = self.find_connection(connection, now) else { return };
        let now = self.now;
        let connection = self.edit_connection(provider_index);
        connection.first_packet_delay = now - connection.started_at;
    }

    /// Reports that the handshake of `connection` has succeeded.
    pub fn handle_opened(&mut self, connection: ConnectionId, session_binding: SessionBinding, now: Now) {
        let Some(provider_index) = self.find_connection(connection, now) else { return };
        let now = self.now;
        let connection = self.edit_connection(provider_index);
        connection.session_binding = session_binding;
        // TCP and TLS take one round trip each.
        connection.round_trip = Some((now - connection.started_at) / 2);
        if let Some(ping) = &mut connection.ping {
            ping.sent_at = now;
            let request_id = ping.request_id;
            connection.push_request(request_id, Request::Ping, now);
        }
        let (started_at, mut rival_indexes) = (connection.started_at, Vec::new());
        for request_id in connection.request_ids.clone() {
            self.update_operation(to_operation_id(request_id), |core, operation| {
                let attempt = operation.attempts.remove(operation.find_request(request_id)?);
                let is_sent = operation.attempts.iter().any(|other| other.phase != Phase::Connecting);
                let rivals = operation.attempts.iter().filter(|other| other.phase == Phase::Connecting);
                rival_indexes.extend(rivals.map(|other| other.provider_index));
                core.cancel_attempts(operation, |_, other| other.phase == Phase::Connecting);
                // A late transfer may have resumed during the handshake.
                let has_resumed = is_sent && core.get_retry_time(operation) > now;
                operation.attempts.push(attempt);
                if has_resumed {
                    core.cancel_attempts(operation, |_, attempt| attempt.request_id == request_id);
                    operation.retries.attempt_count -= 1;
                } else {
                    core.send_attempt(operation, request_id);
                }
                None
            });
        }
        self.resume_subscriptions(provider_index);
        rival_indexes.into_iter().for_each(|index| self.end_handshake_race(index, started_at));
    }

    /// Handles a handshake that has lost against one that started at `winner_started_at`.
    fn end_handshake_race(&mut self, provider_index: usize, winner_started_at: Duration) {
        let provider = &mut self.providers[provider_index];
        match &provider.connection {
            Some(connection) if connection.started_at < winner_started_at => {
                provider.health.record_fault(Fault::Unreachable, self.now);
            }
            Some(connection) if connection.is_idle() => self.remove_connection(provider_index),
            _ => {}
        }
    }

    /// Passes in the next bytes of `connection`.
    pub fn handle_bytes(&mut self, connection: ConnectionId, mut bytes: &[u8], now: Now) {
        let Some(provider_index) = self.find_connection(connection, now) else { return };
        let now = self.now;
        loop {
            let connection = self.edit_connection(provider_index);
            let ping_id = connection.ping.as_ref().map(|ping| ping.request_id);
            match connection.decode_response(&mut bytes, now) {
                Ok(None) => return self.wake_receiving_subscriptions(provider_index),
                Ok(Some((id, Response::Pong))) if Some(id) == ping_id => self.handle_pong(provider_index),
                Ok(Some((0, Response::Overloaded(overload)))) => {
                    return self.fail_connection(provider_index, Failure::Overloaded(overload));
                }
                Ok(Some((id, response))) if connection.request_ids.contains(&id) => self.responses.push((id, response)),
                Ok(Some(_)) => {}
                Err(error) => return self.fail_connection(provider_index, error.into()),
            }
        }
    }

    /// Reports that `connection` could not be opened or has ended.
    pub fn handle_closed(&mut self, connection: ConnectionId, reason: String, now: Now) {
        if let Some(provider_index) = self.find_connection(connection, now) {
            self.fail_connection(provider_index, Failure::Unreachable(reason));
        }
    }

    /// Reports that the provider has refused the handshake of `connection` because of overload.
    pub fn handle_refused(&mut self, connection: ConnectionId, now: Now) {
        if let Some(provider_index) = self.find_connection(connection, now) {
            let overload = Overload { cause: OverloadCause::NewDevices, retry_after_ms: MAX_RETRY_AFTER_MS };
            self.fail_connection(provider_index, Failure::Overloaded(overload));
        }
    }

    /// Measures one round trip to `provider` on an open connection. The operation ends with [`Answer::RoundTrip`] or
    /// with the connection, and has no timeout of its own.
    pub fn start_ping(&mut self, id: OperationId, provider: ProviderId, now: Now) {
        self.set_time(now);
        let provider_index = self.get_provider_index(provider);
        self.send_ping(provider_index).operations.push(id);
    }

    /// Reports whether a current record of the ledger lets `provider` lead. If not, other primaries are preferred.
    pub fn set_provider_status(&mut self, provider: ProviderId, is_serving: bool, now: Now) {
        self.set_time(now);
        if !is_serving || self.provider_indexes.contains_key(&provider) {
            let provider_index = self.get_provider_index(provider);
            self.providers[provider_index].health.set_serving(is_serving, self.now);
        }
    }

    /// Returns the measurements of every provider that was considered for a request, and probes the avoided ones.
    pub fn check_providers(&mut self, now: Now) -> Vec<(ProviderId, ProviderHealth)> {
        self.set_time(now);
        (0..self.providers.len()).for_each(|index| self.probe_provider(index));
        self.providers.iter().map(|provider| (provider.id, provider.health.to_report())).collect()
    }

    pub(super) fn get_provider_index(&mut self, id: ProviderId) -> usize {
        *self.provider_indexes.entry(id).or_insert_with(|| {
            let (health, address_lookup_at) = (Health::default(), Duration::ZERO);
            self.providers.push(Provider {
                id,
                health,
                throttles: Default::default(),
                connection: None,
                refused_connections: RefusedConnections::default(),
                address_lookup_at,
            });
            self.providers.len() - 1
        })
    }

    pub(super) fn get_connection(&self, provider_index: usize) -> &Connection {
        self.providers[provider_index].connection.as_ref().expect("a provider with a request has a connection")
    }

    /// Returns the provider's connection, and has its bytes written and its timer updated by the next flush.
    pub(super) fn edit_connection(&mut self, provider_index: usize) -> &mut Connection {
        let connection = self.providers[provider_index].connection.as_mut();
        let connection = connection.expect("a provider with a request has a connection");
        if !std::mem::replace(&mut connection.is_flush_queued, true) {
            self.flush_queue.push(provider_index);
        }
        connection
    }

    /// Like [`Self::edit_connection`], but starts a connection if the provider has none.
    pub(super) fn open_connection(&mut self, provider_index: usize, has_receipt: bool) -> &mut Connection {
        if self.providers[provider_index].connection.is_none() {
            let connection = ConnectionId { provider_index, generation: self.allocate_internal_id().0 };
            let provider = &mut self.providers[provider_index];
            provider.connection = Some(Box::new(Connection::new(connection, self.now)));
            self.outputs.push_back(Output::Connect { connection, provider: provider.id, has_receipt });
        }
        self.edit_connection(provider_index)
    }

    /// Pings an avoided provider if that is due. Only requests cause probes, so an idle client sends none.
    pub(super) fn probe_provider(&mut self, provider_index: usize) {
        let provider = &mut self.providers[provider_index];
        if !provider.refused_connections.is_recent(self.now) && provider.health.take_probe(self.now) {
            self.send_ping(provider_index);
        }
    }

    pub(super) fn flush_connections(&mut self) {
        while let Some(provider_index) = self.flush_queue.pop() {
            let Provider { connection: Some(connection), health, .. } = &mut self.providers[provider_index] else {
                continue;
            };
            connection.is_flush_queued = false;
            let append_latency = health.get_recent_latency(RequestClass::Append, self.now);
            while let Some(bytes) = connection.poll_bytes(append_latency, self.now) {
                self.outputs.push_back(Output::Transmit { connection: connection.id, bytes });
            }
            let write_at = connection.get_delayed_write_time();
            let times = [write_at, self.get_silence_deadline(provider_index), self.get_idle_deadline(provider_index)];
            let Some(connection) = &mut self.providers[provider_index].connection else { continue };
            let time = times.into_iter().flatten().chain(connection.timer_at).min();
            if time != connection.timer_at {
                set_timer(&mut self.timers, Timer::Connection { provider_index }, &mut connection.timer_at, time);
            }
        }
    }

    pub(super) fn handle_connection_timeout(&mut self, provider_index: usize) {
        let now = self.now;
        self.edit_connection(provider_index).timer_at = None;
        if self.get_silence_deadline(provider_index).is_some_and(|deadline| now >= deadline) {
            if self.get_connection(provider_index).ping.is_some() {
                let Provider { id, connection, .. } = &self.providers[provider_index];
                for request_id in connection.iter().flat_map(|connection| &connection.request_ids) {
                    let operation = self.operations.get_mut(&to_operation_id(*request_id)).into_iter();
                    operation
                        .for_each(|operation| operation.retries.failures.unanswered.record_abandoned_connection(id));
                }
                let failure = Failure::Unreachable("it has not answered a ping".to_owned());
                return self.fail_connection(provider_index, failure);
            }
            self.edit_connection(provider_index).silent_since = None;
            self.send_ping(provider_index);
        }
        let connection = self.get_connection(provider_index);
        let mut others = self.providers.iter().filter_map(|provider| provider.connection.as_ref());
        let mut is_spare = || others.any(|other| !other.is_idle() || other.last_used_at > connection.last_used_at);
        let idle_time = if connection.is_idle() { now - connection.last_used_at } else { Duration::ZERO };
        if idle_time >= IDLE_CONNECTION_TIMEOUT || (idle_time >= SPARE_CONNECTION_TIMEOUT && is_spare()) {
            self.remove_connection(provider_index);
        }
    }

    fn get_silence_deadline(&self, provider_index: usize) -> Option<Duration> {
        let connection = self.get_connection(provider_index);
        Some(connection.silent_since? + SILENCE_TIMEOUT + self.config.min_failover_timeout + 4 * connection.round_trip?)
    }

    fn get_idle_deadline(&self, provider_index: usize) -> Option<Duration> {
        let connection = self.get_connection(provider_index);
        let spare_at = connection.last_used_at + SPARE_CONNECTION_TIMEOUT;
        let deadline = if self.now < spare_at { spare_at } else { connection.last_used_at + IDLE_CONNECTION_TIMEOUT };
        connection.is_idle().then_some(deadline)
    }

    /// Returns the provider index of `id`, or `None` if the core has closed that connection.
    fn find_connection(&mut self, id: ConnectionId, now: Now) -> Option<usize> {
        self.set_time(now);
        (self.providers.get(id.provider_index)?.connection.as_ref()?.id == id).then_some(id.provider_index)
    }

    fn send_ping(&mut self, provider_index: usize) -> &mut Ping {
        let (request_id, now) = (to_request_id(self.allocate_internal_id(), 0), self.now);
        let connection = self.open_connection(provider_index, false);
        if connection.ping.is_none() && connection.is_open() {
            connection.push_request(request_id, Request::Ping, now);
        }
        connection.ping.get_or_insert(Ping { request_id, sent_at: now, operations: Vec::new() })
    }

    fn handle_pong(&mut self, provider_index: usize) {
        let (now, min_timeout) = (self.now, self.config.min_failover_timeout);
        let connection = self.edit_connection(provider_index);
        let Some((ping, shortest)) = connection.ping.take().zip(connection.round_trip) else { return };
        let round_trip = now - ping.sent_at;
        (connection.round_trip, connection.last_used_at) = (Some(shortest.min(round_trip)), now);
        let health = &mut self.providers[provider_index].health;
        if round_trip <= min_timeout + shortest {
            health.record_timely_pong(now);
        }
        for id in ping.operations {
            self.providers[provider_index].health.record_answer(RequestClass::Read, round_trip, now);
            self.push_event(id, Event::Finished(Ok(Answer::RoundTrip(round_trip))), None);
        }
    }

    /// Fails every request of a connection, after handling the responses that it delivered.
    fn fail_connection(&mut self, provider_index: usize, failure: Failure) {
        self.process_responses();
        if matches!(failure, Failure::Overloaded(_)) {
            self.providers[provider_index].refused_connections.record_refusal(self.now);
        } else if !self.get_connection(provider_index).is_idle() {
            // A provider closes an idle connection without being at fault.
            let fault = if matches!(failure, Failure::Invalid(_)) { Fault::Degraded } else { Fault::Unreachable };
            self.providers[provider_index].health.record_fault(fault, self.now);
        }
        // Operations advance only once the connection is gone, so that their next attempts cannot use it.
        let mut failed = Vec::new();
        while let Some(&request_id) = self.get_connection(provider_index).request_ids.first() {
            let operation = self.operations.remove(&to_operation_id(request_id));
            let mut operation = operation.expect("a connection lists only the attempts of pending operations");
            let was_subscribed = operation.attempts.iter().any(|attempt| attempt.phase == Phase::Subscribed);
            let result = self.fail_attempt(&mut operation, request_id, failure.clone());
            if was_subscribed {
                self.delay_resubscription(&mut operation, provider_index);
            }
            failed.push((operation.id, result));
            self.operations.insert(operation.id, operation);
        }
        let provider = self.providers[provider_index].id;
        for id in self.edit_connection(provider_index).ping.take().into_iter().flat_map(|ping| ping.operations) {
            let error = OperationError::Attempt(provider, Box::new(failure.clone()));
            self.push_event(id, Event::Finished(Err(error)), None);
        }
        self.remove_connection(provider_index);
        for (id, result) in failed {
            self.update_operation(id, |_, _| result.err().map(Into::into));
        }
    }

    fn remove_connection(&mut self, provider_index: usize) {
        let mut connection = self.providers[provider_index].connection.take().expect("the connection exists");
        assert!(connection.is_idle(), "a connection is removed with pending requests");
        set_timer(&mut self.timers, Timer::Connection { provider_index }, &mut connection.timer_at, None);
        self.outputs.push_back(Output::Close { connection: connection.id });
    }
}
