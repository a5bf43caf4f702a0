//! The model's steps for shared folders. The user shares its own with a peer, and is a member of the peer's.

use bucketlog_proof::policy::KeyAccess;
use bucketlog_vault::files::{FileError, Mount, Namespace, StoredEntry, VaultPath};

use super::*;

const OWN_FOLDERS: [&str; 2] = ["first", "second"];
const PEER_FOLDER: &str = "peer";

/// The second user, and what the model knows about the folders.
pub struct Sharing {
    peer: Device,
    /// The shared folders, each with whether the user who does not own it is a member. Both attach it at the same path.
    folders: BTreeMap<&'static str, bool>,
    /// The keys of a revoked device in the peer's folder and in the user's own, and the size of each log at its revocation.
    revoked: Vec<(Keys, Keys, BTreeMap<&'static str, u64>)>,
    /// The member keys that each device could have loaded before the current step, by name.
    member_keys: BTreeMap<String, Keys>,
}

impl Sharing {
    pub fn start(genesis: &Genesis) -> Self {
        let peer = Device::new("peer".into(), Keys::derive(&RecoveryPhrase::generate()), genesis);
        block_on(async { peer.create_client().create_bucket(peer.keys.signing_key(), 0, None).await.unwrap() });
        Self { peer, folders: BTreeMap::new(), revoked: Vec::new(), member_keys: BTreeMap::new() }
    }
}

impl Device {
    pub async fn open_namespace(&self) -> Result<Namespace> {
        let (bucket, access) = self.open_bucket().await?;
        let options = VaultOptions { store: Some(self.store.clone()), ..VaultOptions::default() };
        let vault = Vault::open(bucket.clone(), &self.keys, &access, options).await?;
        Ok(Namespace::new(vault, bucket.client().clone(), self.keys.clone()))
    }

    /// Returns the current bucket of `folder`, its access, and all its entries.
    async fn read_folder_log(&self, folder: &str) -> (BucketId, BucketAccess, Vec<StoredEntry>) {
        let (namespace, path) = (self.open_namespace().await.unwrap(), folder.parse().unwrap());
        namespace.refresh_path(&path).await.unwrap();
        let Mount { bucket, attachment, .. } = namespace.route(&path, None, futures::future::ok).await.unwrap();
        let bucket = bucket.unwrap();
        let entries =
            EntryLog::read_entries(&bucket, 0..bucket.fetch_size().await.unwrap()).try_collect().await.unwrap();
        (bucket.id(), attachment.unwrap().share.access, entries)
    }
}

impl Model {
    /// Returns the directory of the next edit, with a trailing slash.
    pub fn select_directory(&mut self) -> String {
        let folders = [OWN_FOLDERS[0], OWN_FOLDERS[1], PEER_FOLDER];
        let folder = folders.get(self.random.random_range(0..=folders.len()));
        let folder = folder.filter(|folder| **folder != PEER_FOLDER || self.sharing.folders.contains_key(PEER_FOLDER));
        folder.map_or_else(String::new, |folder| format!("{folder}/"))
    }

    pub fn load_member_keys(&mut self) {
        for device in &self.devices {
            let keys =
                block_on(async { devices::load_member_keys(&device.create_client(), &device.keys).await.unwrap() });
            self.sharing.member_keys.insert(device.name.clone(), keys);
        }
    }

    pub fn run_sharing_step(&mut self) {
        let folder = [OWN_FOLDERS[0], OWN_FOLDERS[1], PEER_FOLDER][self.random.random_range(0..3)];
        let (device, peer) = (self.devices[0].clone(), self.sharing.peer.clone());
        let (owner, member) = if folder == PEER_FOLDER { (&peer, &device) } else { (&device, &peer) };
        if self.sharing.folders.get(folder) == Some(&true) && self.random.random_bool(0.5) {
            self.unshare_folder(folder, owner, member);
            // The user's devices may have queued edits there.
            if folder != PEER_FOLDER {
                return;
            }
        }
        self.write_file(owner, folder, "owner");
        let path: VaultPath = folder.parse().unwrap();
        let invitation = self.run_operation(&format!("{} shares {folder}", owner.name), async || {
            Ok(owner.open_namespace().await?.share_folder(&path, member.keys.owner_key(), KeyAccess::Write).await?)
        });
        self.run_operation(&format!("{} accepts {folder}", member.name), async || {
            Ok(member.open_namespace().await?.accept_share(&invitation, &path, None).await?)
        });
        self.sharing.folders.insert(folder, true);
        self.write_file(member, folder, "member");
        self.assert_peer_files();
    }

    fn unshare_folder(&mut self, folder: &'static str, owner: &Device, member: &Device) {
        let path: VaultPath = folder.parse().unwrap();
        self.run_operation(&format!("{} unshares {folder}", owner.name), async || {
            Ok(owner.open_namespace().await?.unshare_folder(&path, member.keys.owner_key()).await?)
        });
        self.sharing.folders.insert(folder, false);
        let size = block_on(owner.read_folder_log(folder)).2.len() as u64;
        self.write_file(owner, folder, "secret");
        block_on(async {
            let keys = devices::load_member_keys(&member.create_client(), &member.keys).await.unwrap();
            self.assert_excluded(folder, &keys, size).await;
            let result =
                member.open_namespace().await.unwrap().write_file(&path.join(b"late").unwrap(), "", None).await;
            assert!(matches!(result, Err(FileError::ShareEnded { .. })), "{result:?}");
        });
    }

    pub fn write_file(&mut self, device: &Device, folder: &str, name: &str) {
        let (path, contents) =
            (format!("{folder}/{name}-{}", self.step_number), self.random.random::<u64>().to_string());
        self.run_operation(&format!("{} writes {path}", device.name), async || {
            Ok(device.open_namespace().await?.write_file(&path.parse()?, contents.clone(), None).await?)
        });
        self.saved_files.insert(path, contents);
    }

    pub fn record_share_revocation(&mut self, device: &Device) {
        let get_size = |folder: &&'static str| (*folder, block_on(self.phrase.read_folder_log(folder)).2.len() as u64);
        let sizes = self.sharing.folders.keys().map(get_size).collect();
        self.sharing.revoked.push((self.sharing.member_keys[&device.name].clone(), device.keys.clone(), sizes));
    }

    /// The peer sees exactly the files of its own folder and of those in which it is a member.
    pub fn assert_peer_files(&self) {
        let is_visible = |path: &str| {
            path.split_once('/').is_some_and(|(folder, _)| self.sharing.folders.get(folder) == Some(&true))
        };
        let mut expected = self.saved_files.clone();
        expected.retain(|path, _| is_visible(path));
        assert_eq!(self.sharing.peer.read_all_files(), expected);
    }

    /// Covers the folders that were shared only after a revocation too.
    pub fn assert_shares_exclude_revoked_devices(&mut self) {
        for folder in Vec::from_iter(self.sharing.folders.keys().copied()) {
            self.write_file(&self.devices[0].clone(), folder, "last");
            for (member_keys, own_keys, sizes) in &self.sharing.revoked {
                for keys in [member_keys, own_keys] {
                    block_on(self.assert_excluded(folder, keys, sizes.get(folder).copied().unwrap_or(0)));
                }
            }
        }
    }

    /// The providers refuse `keys`, and those decrypt no entry from `size` on even with the whole log.
    async fn assert_excluded(&self, folder: &str, keys: &Keys, size: u64) {
        let owner = if folder == PEER_FOLDER { &self.sharing.peer } else { &self.phrase };
        let (bucket_id, access, entries) = owner.read_folder_log(folder).await;
        let client = Device::new("excluded".into(), keys.clone(), &owner.genesis).create_client();
        let bucket = client.open_bucket(bucket_id, keys.signing_key()).await.unwrap();
        assert!(matches!(tokio::join!(bucket.append(b"blob".to_vec()), bucket.read(0)), (Err(_), Err(_))), "{folder}");
        let mut keyring = Keyring::for_bucket(keys, &access, client.network_id(), bucket_id);
        entries.iter().for_each(|entry| keyring.apply_entry(entry));
        let has_contents = |entry: &&StoredEntry| {
            keyring.open_header(&entry.blob).is_some_and(|header| !matches!(header.body_kind, BodyKind::Keys))
        };
        let later = Vec::from_iter(entries[size as usize..].iter().filter(has_contents));
        assert!(!later.is_empty());
        for entry in later {
            assert!(keyring.decrypt_entry(entry.sequence, &entry.blob).is_err(), "{folder}: {}", entry.sequence);
        }
    }
}
