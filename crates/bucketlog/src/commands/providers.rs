//! `providers`.

use anyhow::Result;
use bucketlog_proof::ProviderStatus;
use futures::{StreamExt, stream};
use serde_json::json;

use crate::context::Context;
use crate::output::format_table;

const MAX_CONCURRENT_PROBES: usize = 64;

pub async fn list_providers(context: &Context) -> Result<()> {
    let client = context.create_transient_client()?;
    let infos = client.list_providers().await?;
    let probes = infos.iter().map(|info| client.measure_latency(&info.record.provider));
    let latencies: Vec<_> = stream::iter(probes).buffered(MAX_CONCURRENT_PROBES).collect().await;
    let (mut providers, mut rows) = (Vec::new(), Vec::new());
    for (info, latency) in infos.iter().zip(latencies) {
        let record = &info.record;
        let latency_ms = latency.ok().map(|latency| latency.as_secs_f64() * 1000.0);
        providers.push(json!({
            "id": record.provider,
            "operator": record.operator,
            "address": record.address,
            "status": record.status,
            "incarnation": record.incarnation,
            "latency_ms": latency_ms,
        }));
        let status = match record.status {
            ProviderStatus::Active => "active",
            ProviderStatus::Offline => "offline",
            ProviderStatus::Exiting => "exiting",
            ProviderStatus::Suspended => "suspended",
            ProviderStatus::Evicted => "evicted",
        };
        rows.push([
            record.provider.to_string(),
            format!("{:.12}", record.operator),
            status.into(),
            latency_ms.map_or("no answer".into(), |latency_ms| format!("{latency_ms:.1} ms")),
            record.address.clone(),
        ]);
    }
    let table = format_table(["ID", "OPERATOR", "STATUS", "LATENCY", "ADDRESS"], rows);
    context.print_result(json!({ "providers": providers }), &table)
}
