//! Changes to the data directory of a node that is not running.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use anyhow::Result;
use bucketlog::cluster::Node;
use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use walkdir::WalkDir;

/// The most random positions that are examined for one flipped bit.
const MAX_FLIP_ATTEMPTS: usize = 100_000;

/// Lists the regular files under `directory` in a fixed order, without those that vanish meanwhile.
pub fn list_files(directory: &Path) -> impl Iterator<Item = (PathBuf, fs::Metadata)> {
    let entries = WalkDir::new(directory).sort_by_file_name().into_iter().flatten();
    let files = entries.filter(|entry| entry.file_type().is_file());
    files.filter_map(|entry| fs::metadata(entry.path()).ok().map(|metadata| (entry.into_path(), metadata)))
}

pub fn get_allocated_bytes(directory: &Path) -> u64 {
    list_files(directory).map(|(_, metadata)| metadata.blocks() * 512).sum()
}

/// Leaves `directory`, which may be a mount point, existing and empty.
pub fn clear_directory(directory: &Path) -> Result<()> {
    fs::create_dir_all(directory)?;
    for entry in fs::read_dir(directory)? {
        let path = entry?.path();
        if path.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) }?;
    }
    Ok(())
}

/// Empties the data directory of `node`, and its bulk disks.
pub fn wipe_disks(node: &Node) -> Result<()> {
    let mut config: toml::Table = fs::read_to_string(node.config_file())?.parse()?;
    let paths: Option<Vec<PathBuf>> = config.remove("extra_data_directories").map(toml::Value::try_into).transpose()?;
    paths.into_iter().flatten().try_for_each(|path| clear_directory(&node.directory.join(path)))?;
    clear_directory(&node.data_directory())
}

/// Makes `destination` a copy of `source`.
pub fn copy_directory(source: &Path, destination: &Path) -> Result<()> {
    clear_directory(destination)?;
    for entry in WalkDir::new(source).min_depth(1) {
        let entry = entry?;
        let path = destination.join(entry.path().strip_prefix(source)?);
        if entry.file_type().is_dir() {
            fs::create_dir(path)?;
        } else {
            fs::copy(entry.path(), path)?;
        }
    }
    Ok(())
}

/// Flips up to `bit_count` bits, each in a non-zero byte so that preallocated space is skipped. Every second flip
/// chooses among files equally instead of by size, which reaches small metadata files.
pub fn flip_bits(directory: &Path, bit_count: u32, random: &mut StdRng) -> Result<()> {
    let files: Vec<_> = list_files(directory).filter(|(_, metadata)| metadata.len() > 0).collect();
    for flip_index in 0..bit_count {
        for _ in 0..MAX_FLIP_ATTEMPTS {
            let get_weight = |(_, metadata): &(_, fs::Metadata)| if flip_index % 2 == 0 { metadata.len() } else { 1 };
            let Ok((path, metadata)) = files.choose_weighted(random, get_weight) else { return Ok(()) };
            let file = File::options().read(true).write(true).open(path)?;
            let offset = random.random_range(0..metadata.len());
            let mut byte = [0];
            file.read_exact_at(&mut byte, offset)?;
            if byte[0] != 0 {
                file.write_all_at(&[byte[0] ^ (1 << random.random_range(0..8))], offset)?;
                break;
            }
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn flip_changes_one_bit_of_data_and_a_copy_restores_it() {
        let root = tempfile::tempdir().unwrap();
        let (data, snapshot) = (root.path().join("data"), root.path().join("snapshot"));
        let path = data.join("journal/segment");
        let original = [vec![0xff; 100], vec![0; 10_000]].concat();
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(&path, &original).unwrap();
        copy_directory(&data, &snapshot).unwrap();

        flip_bits(&data, 1, &mut StdRng::seed_from_u64(1)).unwrap();
        assert_eq!(fs::read(&path).unwrap().iter().map(|byte| byte.count_ones()).sum::<u32>(), 799);

        fs::write(data.join("newer"), "x").unwrap();
        copy_directory(&snapshot, &data).unwrap();
        assert_eq!(fs::read(&path).unwrap(), original);
        assert!(!data.join("newer").exists());
    }
}
