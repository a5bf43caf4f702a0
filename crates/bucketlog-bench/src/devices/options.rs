//! The options of `run` that describe real devices.

use std::time::Duration;

use clap::{ArgGroup, Args, value_parser};

use super::link::LinkShape;
use crate::options::{parse_duration, parse_fraction};

#[derive(Args, Clone, Debug)]
#[command(group(ArgGroup::new("has_devices").multiple(true)))]
pub struct DeviceOptions {
    /// New editing sessions per second. Each is a real device that reads a fresh head, writes, and exits
    #[arg(long, value_name = "N", groups = ["load", "has_devices"], value_parser = value_parser!(u32).range(1..=1_000_000))]
    pub sessions: Option<u32>,
    /// Operations of one session, 0.5 to 1.5 s apart. They are writes, apart from --read-fraction
    #[arg(long, value_name = "N", default_value_t = 8, value_parser = value_parser!(u32).range(1..=10_000))]
    pub session_length: u32,
    /// Give each device of --rate or --trace its own client, connections, signature cache and stored state
    #[arg(long, group = "has_devices", conflicts_with = "concurrency")]
    pub real_devices: bool,
    /// Fraction of the real devices that start with no stored state
    #[arg(long, value_name = "F", default_value_t = 0.1, value_parser = parse_fraction)]
    pub new_device_fraction: f64,
    /// Further real devices that only subscribe, each to a random bucket
    #[arg(long, value_name = "N", requires = "has_devices", value_parser = value_parser!(u32).range(..=1_000_000))]
    pub subscribers: Option<u32>,
    /// Each real device's link, such as 1Mbit,100ms,200ms
    #[arg(long, value_name = "RATE,ROUND_TRIP[,QUEUE]", requires = "has_devices")]
    pub link: Option<LinkShape>,
    /// Break every device's connections at this time after the start of the load
    #[arg(long, value_name = "DURATION", requires = "has_devices", value_parser = parse_duration)]
    pub reconnect_at: Option<Duration>,
}
