//! The comparison that `migrate --cheapest` and `--fastest` show before they act.

use bucketlog_client::{MigrationPlan, ProviderSet};
use serde_json::{Value, json};

use super::providers::{format_latency, to_milliseconds};
use crate::output::format_table;

pub fn describe_plan(MigrationPlan { current, proposed }: &MigrationPlan) -> String {
    let build_row = |name: &str, set: &ProviderSet| {
        let providers = set.primaries.0.map(|provider| format!("{provider:.12}")).join(" ");
        [name.to_owned(), providers, set.monthly_cost.round().to_string(), format_latency(set.latency)]
    };
    let rows = [build_row("current", current), build_row("proposed", proposed)];
    let table = format_table(["", "PROVIDERS", "CREDITS/MONTH", "LATENCY"], rows);
    if current == proposed {
        return format!("{table}\nNo other set is better.");
    }
    let mut text = match current.monthly_cost.checked_sub(proposed.monthly_cost) {
        Some(saving) => format!("{table}\nSaving: {} credits per month, which extends the paid term.", saving.round()),
        None => {
            let increase = (proposed.monthly_cost - current.monthly_cost).round();
            format!("{table}\nExtra cost: {increase} credits per month, which shortens the paid term.")
        }
    };
    if let Some(gain) = current.latency.zip(proposed.latency).and_then(|(old, new)| old.checked_sub(new)) {
        text += &format!(" Latency falls by {}.", format_latency(Some(gain)));
    }
    text
}

pub fn plan_to_json(plan: &MigrationPlan) -> Value {
    let set_to_json = |set: &ProviderSet| json!({ "providers": set.primaries, "monthly_cost": set.monthly_cost, "latency_ms": set.latency.map(to_milliseconds) });
    json!({ "current": set_to_json(&plan.current), "proposed": set_to_json(&plan.proposed) })
}
