//! The faults that an operator injected into a running network, as `--external-faults` lists them.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bucketlog_proof::{Genesis, ProviderRecord};

use super::injector::InjectionResult;
use super::outages::Outages;
use super::schedule::{Action, Fault, NodeName, parse_action};
use crate::options::MAX_DURATION;
use crate::progress::report_progress;
use crate::table::{Columns, Row, read_table};

const COLUMNS: Columns = Columns { required: &["start_ms", "end_ms", "action", "address"], optional: &["argument"] };
const POLL_INTERVAL: Duration = Duration::from_secs(1);

struct ExternalFault {
    fault: Fault,
    node: NodeName,
    /// `None` if the fault is still active.
    end_ms: Option<u64>,
}

/// Waits until `path` holds a valid list. An invalid one does not end the run, whose history would be lost with it.
pub async fn wait_for_external_faults(path: &Path, genesis: &Genesis, providers: &[ProviderRecord]) -> InjectionResult {
    let ledger_nodes =
        genesis.ledger_nodes.iter().enumerate().map(|(index, node)| (&*node.address, NodeName::Ledger(index)));
    let providers = providers.iter().enumerate().map(|(index, record)| (&*record.address, NodeName::Provider(index)));
    let nodes: Vec<_> = ledger_nodes.chain(providers).collect();
    let mut reported_error = String::new();
    loop {
        match read_table(path, &COLUMNS, |row| parse_fault(row, &nodes)) {
            Ok(faults) => return summarize_faults(&faults, genesis.ledger_nodes.len()),
            Err(error) if format!("{error:#}") == reported_error => {}
            Err(error) => {
                reported_error = format!("{error:#}");
                report_progress!("waiting for --external-faults: {reported_error}");
            }
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

fn parse_fault(row: &Row, nodes: &[(&str, NodeName)]) -> Result<ExternalFault> {
    let (start_ms, end_ms): (u64, Option<u64>) = (row.parse_field("start_ms")?, row.parse_optional_field("end_ms")?);
    let (last_ms, max_ms) = (end_ms.unwrap_or(start_ms), MAX_DURATION.as_millis() as u64);
    ensure!(start_ms <= last_ms && last_ms <= max_ms, "expected start_ms <= end_ms <= {max_ms}");
    let address = row.get_text("address");
    let node = nodes.iter().find(|(other, _)| other.eq_ignore_ascii_case(address));
    let node = node.with_context(|| format!("no node of the run has the address {address:?}"))?.1;
    Ok(ExternalFault { fault: Fault::new(start_ms, parse_action(row)?, node), node, end_ms })
}

fn summarize_faults(faults: &[ExternalFault], ledger_node_count: usize) -> InjectionResult {
    let mut result = InjectionResult { outages: Outages::new(ledger_node_count), ..InjectionResult::default() };
    for ExternalFault { fault, node, end_ms } in faults {
        result.faults.push(*fault);
        if !matches!(fault.action, Action::ClockOffset { .. }) {
            result.outages.add_interval(*node, fault.time_ms * 1000..end_ms.map_or(u64::MAX, |end_ms| end_ms * 1000));
        }
    }
    result
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::table::parse_table;

    fn parse_faults(rows: &str) -> Result<InjectionResult> {
        let nodes = [("a:1", NodeName::Ledger(0)), ("b:1", NodeName::Provider(0)), ("c:1", NodeName::Provider(1))];
        Ok(summarize_faults(&parse_table(rows, &COLUMNS, |row| parse_fault(row, &nodes))?, 1))
    }

    #[test]
    fn only_the_listed_intervals_excuse_a_bucket() {
        let rows = "10,,withhold,b:1\n20,30,isolate,C:1\n25,40,kill,c:1\n50,60,kill,a:1\n70,80,clock_offset,c:1,5";
        let outages = parse_faults(rows).unwrap().outages;
        let has_quorum = |time_ms: u64| outages.has_quorum([0, 1, 2], time_ms * 1000..time_ms * 1000 + 1);
        assert_eq!([15, 22, 35, 45, 55, 75].map(has_quorum), [true, false, false, true, false, true]);
        assert_eq!([0, 1].map(|index| outages.is_still_faulty(index)), [true, false]);
    }

    #[test]
    fn invalid_rows_name_the_cause() {
        for (rows, expected) in [("2,1,kill,b:1", "expected start_ms <= end_ms"), ("1,2,kill,d:1", "no node")] {
            let error = format!("{:#}", parse_faults(rows).err().unwrap());
            assert!(error.contains(expected), "{error}");
        }
    }
}
