//! The contract of `bucketlog_protocol::storage`, checked against each implementation.
//!
//! A new store gets a [`Subject`](subjects::Subject), and a line at the end of this file.

mod cases;
mod log;
mod subjects;

macro_rules! define_tests {
    ($module:ident, $subject:ty) => {
        define_tests!(
            $module, $subject:
            unknown_bucket_has_no_state
            staged_entries_join_the_log_with_their_checkpoint
            read_stops_once_its_blobs_reach_the_limit
            copied_entries_precede_their_checkpoint
            delete_entry_releases_only_earlier_blobs
            only_a_later_write_time_is_newer_than_the_log
            run_replaces_entries_and_keeps_the_proofs_of_the_others
            run_extends_a_log_that_ends_inside_it
            deleted_log_is_empty_and_can_be_filled_again
            power_loss_keeps_a_prefix_of_all_buckets_with_every_durable_record
            staged_entries_outlast_a_power_loss_while_a_vote_refers_to_them
            full_disk_has_no_capacity
        );
    };
    ($module:ident, $subject:ty: $($case:ident)*) => {
        mod $module {
            $(#[test]
            fn $case() {
                crate::cases::$case::<$subject>();
            })*
        }
    };
}

define_tests!(memory, bucketlog_sim::disk::SharedDisk);
define_tests!(simulated_disk, crate::subjects::SimulatedStore);
define_tests!(native_files, crate::subjects::NativeStore);
