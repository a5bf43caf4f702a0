//! All three primaries run on empty disks for a while, and then get their volumes back.

use bucketlog_protocol::ShardConfig;
use bucketlog_sim::Cluster;
use bucketlog_sim::client::WriteOptions;
use bucketlog_sim::disk::Image;
use bucketlog_sim::random::Random;
use bucketlog_sim::topology::Topology;

use crate::script::*;

/// Restarts all primaries at once with `images`, lets them run, and returns the disks that they had.
fn swap_all_disks(cluster: &mut Cluster, mut images: [Image; 3]) -> [Image; 3] {
    let previous = [X, A, B].map(|index| cluster.swap_disk(index, std::mem::take(&mut images[index])));
    [X, A, B].into_iter().for_each(|index| cluster.power_on(index));
    cluster.run_for(5 * SECOND_US);
    previous
}

fn assert_halted(script: &mut Script) {
    for index in [X, A, B] {
        assert!(!script.run_recovery(index), "provider {index} votes again");
    }
}

#[test]
fn returned_volumes_finish_the_rounds_that_were_open() {
    for seed in 0..40 {
        let topology = Topology::new(3, &[[X, A, B]], Default::default());
        let mut cluster = Cluster::start(topology, ShardConfig::default(), Random::from_seed(seed));
        let bucket = cluster.env.topology.buckets[0].id;
        for _ in 0..2 {
            for _ in 0..6 {
                let (entry, first_provider) = (cluster.create_entry(bucket), Some(cluster.env.random.draw_index(3)));
                cluster.start_write(entry, WriteOptions { first_provider, ..Default::default() });
                let duration_us = cluster.env.random.draw_below(3_000);
                cluster.run_for(duration_us);
            }
            let volumes = swap_all_disks(&mut cluster, Default::default());
            swap_all_disks(&mut cluster, volumes);
            cluster.check_progress(&[bucket]);
        }
    }
}

#[test]
fn one_returned_volume_suffices() {
    let mut script = Script::start_honest();
    script.save_entry_at(A);
    let [_, volume, _] = swap_all_disks(&mut script, Default::default());
    swap_all_disks(&mut script, [Image::default(), volume, Image::default()]);
    script.check_progress();
}

#[test]
fn volumes_wait_for_the_disks_that_have_recovered_the_bucket_since() {
    let mut script = Script::start_honest();
    script.save_entry_at(A);
    let volumes = [X, A, B].map(|index| {
        let volume = script.swap_disk(index, Image::default());
        script.power_on(index);
        assert!(script.run_recovery(index));
        volume
    });
    script.save_entry_at(A);
    let later_disks = swap_all_disks(&mut script, volumes);
    assert_halted(&mut script);
    swap_all_disks(&mut script, later_disks);
    script.check_progress();
}

#[test]
fn backups_do_not_pass_for_returned_volumes() {
    let mut script = Script::start_honest();
    script.save_entry_at(A);
    let backups = [X, A, B].map(|index| script.providers[index].create_backup());
    script.save_entry_at(A);
    swap_all_disks(&mut script, Default::default());
    swap_all_disks(&mut script, backups);
    assert_halted(&mut script);
}

#[test]
fn copies_of_disks_that_have_continued_do_not_pass_for_returned_volumes() {
    let mut script = Script::start_honest();
    script.save_entry_at(A);
    let copies = [X, A, B].map(|index| script.swap_disk(index, Image::default()));
    // No other disk has run, so these incarnations vote without a claim.
    swap_all_disks(&mut script, copies.clone());
    script.save_entry_at(A);
    swap_all_disks(&mut script, copies);
    assert_halted(&mut script);
}

#[test]
fn volumes_resume_after_a_start_that_ended_before_its_first_heartbeat() {
    let mut script = Script::start_honest();
    script.save_entry_at(A);
    let volumes = swap_all_disks(&mut script, Default::default());
    let later_disks = [X, A, B].map(|index| script.swap_disk(index, volumes[index].clone()));
    for index in [X, A, B] {
        script.providers[index].skips_first_heartbeat = true;
        script.power_on(index);
        script.providers[index].skips_first_heartbeat = false;
    }
    let volumes = swap_all_disks(&mut script, later_disks);
    swap_all_disks(&mut script, volumes);
    script.check_progress();
}
